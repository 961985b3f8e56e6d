/* Output files that go back with the checkpoint. After any restarts, a *declared* file is that of a calm run:
 *
 *   FILE* report;
 *   if (rank == 0) halyard_file_open("report.txt", &report);   in place of fopen("report.txt", "w")
 *   ... fprintf(report, ...) in the set-up and in the steps ...
 *   if (rank == 0) fclose(report);
 *
 * A file belongs to the process, so every save of every checkpoint object flushes it, notes it and syncs it. None of
 * these calls needs another rank. No other thread may write to a declared file, or close it, during a checkpoint call.
 *
 * If a restart may have spoilt a file that was not declared, the job names it, works on, and ends with the status
 * HALYARD_EXIT_FILE_IN_DOUBT. docs/files.md is the guide. */
#ifndef HALYARD_FILE_H
#define HALYARD_FILE_H

#include <stdio.h>

#include "halyard/status.h"

HALYARD_BEGIN

enum { HALYARD_EXIT_FILE_IN_DOUBT = 65 };

/* Writes out what the program holds for a file. It returns 0, or an errno, which fails the save. It runs on the thread
 * that has made the checkpoint call. */
typedef int (*halyard_flush_function)(void* argument);

/* Opens a file that one rank writes from start to end. It is fopen(path, "w"), but when a restart comes to the call
 * that has saved, the file gets the bytes that it had then. Open it once, before the first step that writes it, and
 * close it with fclose. The stream cannot seek, and has no descriptor.
 *
 * What the set-up writes again after a restart is dropped, so a heading may have a date in it. What the file held
 * before waits in a hidden side file, until a job ends well. A restore reads and copies the whole file, and closing
 * reads and syncs it. After a failed write, every save and fclose fail, until the file has gone back.
 *
 * If neither it nor a side file has the bytes that a checkpoint has noted, the restore fails with HALYARD_MISMATCH, and
 * the file gets back what it held. */
HALYARD_API halyard_status halyard_file_open(const char* path, FILE** stream);
/* The same for a program that calls write, perhaps from a buffer of its own. `flush` may be NULL. The library moves the
 * descriptor, so the program must not. Flush before closing. */
HALYARD_API halyard_status halyard_file_open_descriptor(const char* path, halyard_flush_function flush, void* argument,
                                                        int* descriptor);
HALYARD_API halyard_status halyard_file_close_descriptor(int descriptor);

/* Declares a file that the program opens itself, and in which each step writes at a place of its own, as with pwrite,
 * MPI-IO or HDF5. Several ranks may share it. Each save calls `flush`, unless that is NULL, and syncs the file. A
 * restore leaves its bytes alone, so the repeated steps write them again, and a restart must not empty it. A file that
 * has become shorter is refused with HALYARD_MISMATCH. After a failed sync, every save fails until the next restore.
 * HDF5's lock on the file is dropped, or a paused rank would keep its successor out.
 *
 * With the path of a pipe, or "/dev/stdout", it only has `flush` called. */
HALYARD_API halyard_status halyard_file_add(const char* path, halyard_flush_function flush, void* argument);
/* Undoes that, and syncs the file. Call it when the file has been closed. */
HALYARD_API halyard_status halyard_file_remove(const char* path);

/* Says that these files do not matter, so that a restart may lose or repeat their output. `pattern` is a path or a
 * file's name, and may have a shell's wildcards. HALYARD_IGNORE_FILES has the same effect. */
HALYARD_API halyard_status halyard_file_ignore(const char* pattern);

HALYARD_END

#endif
