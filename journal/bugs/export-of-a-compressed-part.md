# An export gave wrong values from a compressed part

**Found by** a model, from reading, and then reproduced.

**How it showed.** Only one of two hosts had `--checkpoint-dir`. `halyard checkpoint export` called the other host's part missing or damaged, though it was whole.
Where the part also had a large state of functions, **it wrote wrong values, with status 0.** We had suspected only the first.

**Cause.** A host without a disk compresses its parts, and a host with one may hold their copies. The tools took every part on a disk to be plain, and whatever it had beyond the plain size for its tail.

**Fix.** The export takes the tail off by its own length, and expands what is then shorter than the state, with the library's own functions. So `tools/files` may now include from `checkpoint`. The listing reads such a part's inputs too.

| Option | Why not |
|---|---|
| Compress nothing if any host has a disk | A spare may bring one later, and such files exist already. |

**Test.** `test_parts_that_a_host_without_a_disk_has_compressed_are_exported` in `fields.Exports`. Without the fix it fails in both ways.
