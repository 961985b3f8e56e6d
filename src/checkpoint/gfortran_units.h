// The units of GNU Fortran code in a program that need not use Halyard's module, such as a kernel under C or Python.
#pragma once

namespace halyard::checkpoint {

bool has_gfortran_runtime();
// Flushes the unit that has this file open, in each such runtime. It waits for the unit's lock, and returns 0 or an
// errno, as flush_unless_held expects.
int flush_gfortran_unit(int descriptor, bool do_others_rest);
// The same for a file that is open more than once, which takes a search.
int flush_gfortran_unit_of_shared_file(int descriptor, bool do_others_rest);

}  // namespace halyard::checkpoint
