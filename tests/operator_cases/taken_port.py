"""A node or a builder whose HTTP port is taken says so and exits."""

import socket

from fleet import lone_node
from harness import LARKSPURD, check, folder, passed, start, wait_for

node = lone_node(0, 4)
with socket.create_server(("127.0.0.1", node.port)):
    # Whether it hung depended on a race between its threads.
    for command in ["node", "builder"] * 5:
        process = start(node.name, command, "--config", f"{node.name}.toml", program=LARKSPURD)
        wait_for(f"the {command} exits", lambda process=process: process.poll() is not None, 20)
        line = (folder / f"{node.name}.log").read_text().splitlines()[-1]
        check(process.returncode == 2 and "http.listen" in line, f"with status 2 and: {line}")
passed()
