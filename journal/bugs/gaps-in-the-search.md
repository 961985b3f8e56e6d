# Two gaps in the search of other machines for files

**Found by** a tester of operations.

## A damaged copy hid a whole one

**How it showed.** A group's files were damaged on another host's disk, and a spare had a whole backup. The group got `HALYARD_NO_CHECKPOINT` (P92).

**Cause.** The launcher listed one machine for each file's name, and preferred a host, since machines that share a disk all give the same names.

**Fix.** It lists one host and one spare, and the restore tries both.

**Test.** `checkpoint.BackupOnASpare`, which failed without the fix.

**Cost.** The list can be twice as long. A damaged copy still hides a whole one if both are on other hosts, or both on spares: remove the damaged files.

## Files of another kind are refused only on the group's own hosts

**Open until `d20d084`,** with `known_bug.checkpoint.other_kind_on_another_host`.

**How it showed.** Groups came back on each other's machines, with a state of another size. They began at step 0 with no warning, where in the same order they get `HALYARD_MISMATCH` (P90). The files stay, and nothing wrong is restored.

**Cause.** Of the files on other hosts, only those of another format are refused.

**An attempt that was undone.** Those of another kind were refused too, and the test passed. But groups on machines of their own may share a name, and one that began after the other had saved was then refused, though it runs today.
A file's name has only a digest of its group and memory together, so the two cases look alike.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. An object is looked up by name, and its layout is then compared. `archive.local.OtherKindOnAnotherHost` and `archive.local.BackupOnASpare` are the tests.
