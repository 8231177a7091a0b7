"""The case `thin_view` in a network that trusts silence, where a thin view must not pass for a quiet one."""

import runpy
from pathlib import Path

import by_hand

by_hand.TRUSTS_SILENCE = True
runpy.run_path(str(Path(__file__).with_name("thin_view.py")))
