# What a program puts around a declared file lost bytes, or stopped its restart

**Found by** a model tester of the clients, testing 04cf411e. Each script is the test `fixed_bug.NAME`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `declared-gzip-stream-is-cut-in-silence` | In C, a zlib stream over a declared file was ruined by a restart, with status 0. | Only Python looked for compressors. | A save names a file that begins as one of bzip2, xz, zstd or lz4 does. So it does one of gzip that ends in a flush, and one that is empty or gzip's while the program holds a bare copy of its descriptor. |
| `wrapper-of-a-declared-file-loses-saved-steps` | In Python, a stream on a `dup` or on what `detach` gives lost the saved steps. So did `tarfile`'s streams, and a `codecs` writer repeated its byte order mark. | Wrappers were known by the descriptor's number and by the first object, and only if they were `io`'s. | They are known by the file's inode. An open tar stream or `ZipFile` counts as a compressor. |
| `fortran-dollar-line-gets-a-newline` | A file that a saved step had closed gained a newline. | The restart's unit stayed connected, and gfortran ended its line at the exit. | Such a descriptor now leads to `/dev/null`. |
| `fdopen-append-on-a-declared-file-never-restarts` | Every restart failed with "Invalid argument". | `fdopen` sets `O_APPEND` on the library's descriptor too, which `sendfile` refuses. | The flag is cleared for the copy. |
| `global-ofstream-leaves-a-hidden-copy` | A file that a destructor closed left a hidden copy. | Closing made it after the side files had been removed. | None is made once the work is done. |
| `savez-to-a-declared-file-fails` | `numpy.savez` failed in a calm run. | `zipfile` tries a seek to where it stands, and then goes back. NumPy makes the same seek for an empty array, so it cannot be refused to all. | It is refused to `zipfile`, which then writes from start to end. |

The same tester read that a Fortran module of 0.3.0 passed a stray argument to `halyard_private_file_release`, which had gained one. The new form has another name.

**Cost.** Outside Python a save reads a few bytes of each open file, and lists the descriptors if one is empty or gzip's. A C program that closes its bzip2, xz, zstd or lz4 stream before each call is named too, since those formats' ends are not looked for.

## Found in those fixes, and in the new rule for closed files

Another model tester found these. The first and the last were regressions.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `closed-declared-file-loses-another-ranks-writes` | Rank 1 wrote to a file that rank 0 had closed. A restart lost its bytes, with status 0. | A save noted the file in the middle of rank 1's step, and the restore put that version back. | If any member has opened another's file for writing, a closed file that has changed stays as it is, and the watch judges it. One that has changed only since the save's look is named. |
| `declared-layout-then-add-loses-saved-steps` | The set-up laid a file out through Halyard, and added it. A restart lost the saved steps. | Only the watch was asked whether it had been emptied, and that does not see the library's own opening. | It counts too, and the file is named. |
| `declared-bzip2-stream-loses-saved-steps` | libbz2 over a declared `FILE*` lost the saved steps. | It writes nothing for its first 900 kB, so the save saw an empty file. | A file that has gone back to nothing, and ends up compressed, is named. So is a right one that is opened before the loop and compressed after it: open it there. |
| `frames-saved-by-hand-end-with-65` | A restart from the first save of a trajectory ended with 65. | A frame's first line passed for [a repeated heading](saves-by-hand-and-added-files.md). | The doubt goes if later steps write that line too. |
