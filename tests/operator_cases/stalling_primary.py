"""A builder hangs with uploads in progress. Its standby, which has the same key, still gets every payload."""

import runpy
import sys

sys.argv[1:] = ["primary"]
runpy.run_path("tests/operator_cases/stalling_builder.py")
