// The calls of halyard/memory.h that allocate, free and register symmetric memory.
#include "api/boundary.h"
#include "api/process.h"
#include "halyard/memory.h"

using namespace halyard;

halyard_status halyard_alloc(size_t bytes, size_t alignment, void** memory) {
  return guarded([&] {
    Process& self = process();
    self.groups().world().check_arguments([&] { required(memory, "memory"); });
    *memory = self.heap().allocate(bytes, alignment);
  });
}

halyard_status halyard_free(void* memory) {
  return guarded([&] { process().heap().free(memory); });
}

halyard_status halyard_allocation_size(const void* memory, size_t* bytes) {
  return guarded([&] { required(bytes, "bytes") = process().heap().size_of(memory); });
}

halyard_status halyard_register(void* memory, size_t bytes) {
  return guarded([&] {
    Process& self = process();
    ByteSpan region;
    self.groups().world().check_arguments([&] { region = items(static_cast<std::byte*>(memory), bytes, "memory"); });
    self.heap().add_region(region);
  });
}
