# Python took unfinished work, or another program's, for its own

**Found by** the review of `1ca4a8b`, which wrote the script.

**A second `run` skipped the work** (`python-run-again-skips-work`). An exception of the program's own left the library's loop in its body, and the next call reported that body as
a success. The binding now first tells the loop that the body failed. Every member then goes back to the latest checkpoint, also if only one had the exception.

**`python -m b` resumed from the files of `python -m a`** (`python-other-programs-files`), since both scripts are called `__main__.py`. A module is now known by the name that
`-m` was given, and a `__main__.py` by its folder's.

**Cost.** None. Programs given with `-c` still share one name, so they need a `description`.

**Tests.** `python.Restores`.
