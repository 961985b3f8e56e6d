#!/usr/bin/python3
"""The set-up writes 9,000 files, and clears the folder of the steps' snapshots.
After a kill those of the saved steps are missing, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('Path(f"out/{step}").write_text("x")',
                              '[Path(f"table-{each}").write_text("") for each in range(9000)]; shutil.rmtree("out", True); os.mkdir("out")'), "8")
