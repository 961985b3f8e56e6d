# A backup of a local disk was overwritten, or passed though it lacked files

**Found by** a model tester of 3db911ab, whose part was `operator`.

In `restored-backup-is-overwritten-by-the-damaged-file`, a launcher merged two folders by rename, and judged a file by its trailer alone. A file now gives way only to a copy of which every byte has been checked.

In `verify-passes-a-disk-that-lacks-parts`, nothing said which files a disk should have. A receipt now lists them. For format 3, only a lone holder's parts can be demanded, and some file of any other.

**Test.** `archive.later.Backups`. **Cost.** A file that is there twice is read at the launcher's start.
