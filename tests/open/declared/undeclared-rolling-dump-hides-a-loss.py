#!/usr/bin/python3
"""The set-up moves the old output folder aside, and each step removes the dump of the step before.
After a kill the saved steps' snapshots are missing, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('Path(f"out/{step}").write_text("x"); Path(f"dump-{step}").write_text("x"); Path(f"dump-{step - 1}").unlink(True)',
                              'os.path.exists("out") and os.rename("out", "../old"); os.mkdir("out")'), "8")
