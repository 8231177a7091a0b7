"""`--version` names a commit, and a running node's metrics name the same."""

import re

from fleet import lone_node
from harness import check, output, passed

version = output("--version").split()[-1]
check(re.fullmatch(r"\d+\.\d+\.\d+\+\w+", version), f"the version has a commit: {version}")
node = lone_node(0, 4)
node.start()
check(node.metric(f'build_info{{version="{version}"}}') == 1, "and the metrics have it")
passed()
