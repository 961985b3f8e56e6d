#!/usr/bin/python3
"""Steps write a report under a name from mkstemp, and it is renamed at the end.
After a kill it lacks the saved steps' lines, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('print(step, file=file)', 'import tempfile; file = tempfile.NamedTemporaryFile("w", dir="..", delete=False)',
                              'file.close(); os.replace(file.name, "report")'), "8")
