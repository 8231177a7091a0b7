"""A key fails over to an empty folder and back, and the standby's clock steps ahead. It tells one verdict."""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["forward"]
runpy.run_path(str(Path(__file__).with_name("failover_with_a_step.py")))
