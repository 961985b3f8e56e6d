// The functions that serve the `_bytes` calls. halyard_arrays_c.f90 and halyard_bytes.f90 declare them for Fortran.
#pragma once

#include <ISO_Fortran_binding.h>
#include <halyard.h>

void halyard_fortran_broadcast(const halyard_group* group, const CFI_cdesc_t* data, int root, int* stat,
                               const size_t* bytes);
void halyard_fortran_allgather(const halyard_group* group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all, int* stat,
                               const size_t* bytes);
void halyard_fortran_put(const CFI_cdesc_t* target, const CFI_cdesc_t* source, uint64_t* signal, uint64_t value, int op,
                         int rank, int* stat, const size_t* bytes);
void halyard_fortran_get(const CFI_cdesc_t* destination, const CFI_cdesc_t* target, int rank, int* stat,
                         const size_t* bytes);
void halyard_fortran_halo_pack(const halyard_halo* halo, int edge, const CFI_cdesc_t* data, int* stat,
                               const size_t* bytes);
void halyard_fortran_halo_unpack(const halyard_halo* halo, int edge, const CFI_cdesc_t* data, int* stat,
                                 const size_t* bytes);
void halyard_fortran_checkpoint_add_bytes(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name,
                                          const CFI_cdesc_t* data, const size_t* bytes, int* stat);
