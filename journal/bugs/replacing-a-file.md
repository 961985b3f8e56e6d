# Replacing a file lost its mode, its name at a power cut, or room on the disk

**Found by** a model tester of 3db911ab, whose part was `operator`, with `written-npy-file-is-lost-at-a-power-cut`, `export-opens-a-private-file-to-other-users` and `crash-in-write-npy-fills-the-disk`.

**Cause.** The library and the examples each had a routine. The library's did not sync the folder. Neither kept the mode, and nothing removed a killed writer's file.

**Fix.** Both use `NewFile` in `src/base`. It copies the owner, group, access list and mode. An unfinished file is locked, and is named after its target, so the next writer removes those that nobody holds.
A model tester of this fix saw a living writer's file removed where locks are not shared. So another machine's file goes only once it has lain idle for ten minutes, and keeps its room until then.

**Rejected.** One fixed temporary name: where locks are not seen between machines, a stale writer would rename its successor's half-written file into place.

**Tests.** `NewFileTest` in `base`, and `migration.ReplacedFiles`. The test of the folder sees only that it is opened; the script cuts the power of a disk image.

**Cost.** One listing and one sync of the folder for each file.
