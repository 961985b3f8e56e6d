#!/usr/bin/python3
"""Each step writes a whole snapshot, and points to it with `ln -f`. One kill gives 65, for a temporary name of ln's. CONTROL=1 kills nobody."""
from common import compare, stepping

compare(stepping('Path(f"u-{step}").write_text("x"); subprocess.run(["ln", "-f", f"u-{step}", "latest"], check=True)'), "8")
