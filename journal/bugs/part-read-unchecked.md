# A restore copied a part from the disk unchecked

**Found by** a model tester of 3db911ab, whose part was `store`. The script is `restore-reads-the-disk-unchecked`.

**How it showed.** A byte went bad between the store's check and the rank's copy, and the restore succeeded. A read error killed the rank with `SIGBUS`.

**Cause.** The rank mapped the store's file, so pages that were not cached were read a second time.

**Fix.** The rank reads the file once, and checks that copy against the checksum in the store's answer. If it differs, the rank asks again, and after four bad reads it fails.

**Test.** `PartOnADisk`, among the checkpoint's unit tests.

**Cost.** One more copy and digest of the part in a restore from a local disk. The copy is freed before the spare snapshot is made.
