// The bodies of the bind(c) forms of halyard_grid_add_field and halyard_grid_bind, which the other forms lead to.
#pragma once

#include <ISO_Fortran_binding.h>
#include <halyard.h>

void halyard_fortran_grid_add_field(const halyard_grid* grid, const CFI_cdesc_t* array, const CFI_cdesc_t* ghost,
                                    const CFI_cdesc_t* name, const int* fill, const CFI_cdesc_t* lower_bounds,
                                    int* field, int* stat);
void halyard_fortran_grid_bind(const halyard_grid* grid, int field, const CFI_cdesc_t* array, int* stat);
