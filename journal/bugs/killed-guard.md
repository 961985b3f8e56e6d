# Wrapped ranks outlive a launcher that is killed with its guard

**Found by** a model tester of 3db911ab, whose part was the launcher. Scripts: `wrapped-ranks-outlive-a-launcher-killed-with-its-guard`.

**How it showed.** Both got `SIGKILL` together, and ranks inside a script stepped on.

**Cause.** The kernel's death signal reaches only the script.

**Open.** No fix has been tried. A rank could hold a pipe with `F_SETSIG` of `SIGKILL`, whose other end is the launcher's.

**Test.** `known_bug.killed_guard`, and `launch.Controls`.
