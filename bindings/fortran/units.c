// Has the library flush the program's units at each save, for as long as this module is loaded.
#include "api/binding_calls.h"

// It is in Fortran.
void halyard_fortran_flush_units(const int* descriptors, size_t count);

__attribute__((constructor)) static void load(void) { halyard_private_add_flusher(halyard_fortran_flush_units); }
__attribute__((destructor)) static void unload(void) { halyard_private_remove_flusher(halyard_fortran_flush_units); }
