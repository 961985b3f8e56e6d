// Reads flang's description of a derived type, which follows the standard's descriptor.
#include "arrays.h"

#ifdef _CFI_CDESC_T_HEADER_MEMBERS  // which only flang's header has

// DerivedType of its module __fortran_type_info. Each array of words is the descriptor of a pointer.
typedef struct {
  uint64_t bindings[8], name[3];
  uint64_t bytes;
  uint64_t uninstantiated[5], kinds[6], kinds_of_lengths[6], components[8], procedures[8], special_bindings[8];
  uint32_t special_bits;
  bool has_parent, needs_no_initialization, needs_no_destruction;
} FlangType;

bool is_more_than_its_bytes(const CFI_cdesc_t* array) {
  const bool has_addendum = ((const unsigned char*)array)[offsetof(CFI_cdesc_t, attribute) + 1] & 1;
  if (array->type != CFI_type_struct || !has_addendum) return false;
  const FlangType* type = *(const FlangType* const*)&array->dim[array->rank];
  return type && type->bytes == array->elem_len && !type->needs_no_destruction;
}
#else
bool is_more_than_its_bytes(const CFI_cdesc_t* array) {
  (void)array;
  return false;
}
#endif
