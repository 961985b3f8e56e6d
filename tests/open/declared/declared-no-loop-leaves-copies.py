#!/usr/bin/python3
"""No fault. A job of two ranks with no checkpoint loop ends well three times. Each run leaves the earlier result as a hidden file, for good.
CONTROL=1 has one rank."""
from common import CONTROL, run, verdict

for _ in range(3):
    status, files, _ = run("job", '''
if rank == 0:
    with halyard.open_file("result") as file: file.write("x" * 1000000)
halyard.finalize()
''', ranks=1 if CONTROL else 2)
    if status:
        verdict(2)
print(list(files))
verdict(int(len(files) > 1))
