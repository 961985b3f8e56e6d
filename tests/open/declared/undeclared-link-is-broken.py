#!/usr/bin/python3
"""Step 0 gives a file a second name, and step 9 writes it in place, and so under both. The set-up removes the first name.
After a kill the second keeps step 0's bytes, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('step in (0, 9) and Path("now").write_text(str(step)); step or os.link("now", "result")', 'Path("now").unlink(True)'), "8")
