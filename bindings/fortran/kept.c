#include "kept.h"

#include <halyard.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

#include "api/binding_calls.h"
#include "errors.h"

typedef struct {
  const void* handle;
  uintptr_t address;
  int field;
  bool is_binding, is_freed;
} Kept;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;  // nothing is freed under it
static Kept* all_kept;
static size_t kept_count;

// These spare most calls the mutex. The program's own order of giving, freeing and using an array orders them.
enum { HINTS = 4093 };
static atomic_int hints[HINTS];  // how many kept addresses have each remainder
static atomic_int freed_count;

static void on_free(void* block) {
  const uintptr_t address = (uintptr_t)block;
  if (atomic_load_explicit(&hints[address % HINTS], memory_order_relaxed) == 0) return;
  pthread_mutex_lock(&mutex);
  for (Kept* each = all_kept; each < all_kept + kept_count; ++each)
    if (each->address == address && !each->is_freed) each->is_freed = true, ++freed_count;
  pthread_mutex_unlock(&mutex);
}

__attribute__((constructor)) static void watch_frees(void) { halyard_private_set_free_watcher(on_free); }
__attribute__((destructor)) static void stop_watching_frees(void) { halyard_private_set_free_watcher(NULL); }

static void forget(size_t index) {
  --hints[all_kept[index].address % HINTS];
  freed_count -= all_kept[index].is_freed;
  all_kept[index] = all_kept[--kept_count];
}

// With no memory, the array is only not watched.
static void keep(Kept kept) {
  pthread_mutex_lock(&mutex);
  for (size_t index = kept_count; kept.is_binding && index-- > 0;)
    if (all_kept[index].handle == kept.handle && all_kept[index].field == kept.field && all_kept[index].is_binding)
      forget(index);
  Kept* const more = kept.address ? realloc(all_kept, (kept_count + 1) * sizeof kept) : NULL;
  if (more) all_kept = more, all_kept[kept_count++] = kept, ++hints[kept.address % HINTS];
  pthread_mutex_unlock(&mutex);
}

void keep_array(const void* handle, int field, const void* address) {
  keep((Kept){.handle = handle, .address = (uintptr_t)address, .field = field});
}

void keep_binding(const void* handle, int field, const void* address) {
  keep((Kept){.handle = handle, .address = (uintptr_t)address, .field = field, .is_binding = true});
}

void forget_arrays(const void* handle) {
  pthread_mutex_lock(&mutex);
  for (size_t index = kept_count; index-- > 0;)
    if (all_kept[index].handle == handle) forget(index);
  pthread_mutex_unlock(&mutex);
}

int require_kept_arrays(const void* handle, const int* fields, size_t count) {
  if (atomic_load_explicit(&freed_count, memory_order_relaxed) == 0) return HALYARD_OK;
  bool is_freed = false;
  pthread_mutex_lock(&mutex);
  for (const Kept* each = all_kept; each < all_kept + kept_count; ++each) {
    if (each->handle != handle || !each->is_freed) continue;
    is_freed |= !fields;
    for (size_t index = 0; fields && index < count; ++index) is_freed |= fields[index] == each->field;
  }
  pthread_mutex_unlock(&mutex);
  if (!is_freed) return HALYARD_OK;
  return refuse(
      BAD_ARRAY,
      "an array has been freed since it was given; if it was the compiler's copy of a section such as "
      "cells%%p, give your procedure a pointer dummy, and if you have reallocated it, bind the field again or "
      "use halyard_checkpoint_add_pointer");
}
