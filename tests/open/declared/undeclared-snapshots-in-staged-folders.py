#!/usr/bin/python3
"""Each step fills a folder, and renames it into one that the set-up clears.
After a kill the saved steps' snapshots are missing, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('os.mkdir("partial"); Path("partial/u").write_text("x"); os.rename("partial", f"out/{step}")',
                              'shutil.rmtree("out", True); os.mkdir("out")'), "8")
