// The Fortran module's own errors, and the message of each thread's latest failure.
#pragma once

enum { BAD_ARRAY = -1 };  // HALYARD_BAD_ARRAY in the module

// Records why the module itself refuses a call, and returns `status`.
__attribute__((format(printf, 2, 3), visibility("hidden"))) int refuse(int status, const char* format, ...);

// Ends a call: hands `status` to the caller, or stops the program if it has failed and `stat` is NULL. It is in
// Fortran.
void halyard_fortran_report(int status, int* stat);
