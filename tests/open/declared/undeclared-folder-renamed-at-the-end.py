#!/usr/bin/python3
"""Steps write snapshots to a folder that the set-up clears, and that gets its final name after them.
After a kill the saved steps' snapshots are missing, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('Path(f"partial/{step}").write_text("x")', 'shutil.rmtree("partial", True); os.mkdir("partial")',
                              'os.rename("partial", "result")'), "8")
