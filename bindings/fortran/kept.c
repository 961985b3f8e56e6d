#include "kept.h"

#include <halyard.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

#include "api/binding_calls.h"
#include "errors.h"

// A slot's word is an address with these flags, or 0 if the slot is unused. The address of an empty section may lie
// anywhere, so it counts only if a block begins there.
static const uint64_t FREED = 1ULL << 63, EMPTY = 1ULL << 62;

typedef struct {
  const void* handle;
  int field;
  bool is_binding;
} Owner;

enum { SLOTS = 16, PAGE_BYTES = 4096, HINTS = 4093 };

// Any thread that frees reads the words, with no lock. So no chunk ever goes, and no slot moves.
typedef struct Chunk {
  _Atomic uint64_t words[SLOTS];
  Owner owners[SLOTS];
  struct Chunk* next;
} Chunk;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;  // for the owners, and for taking and giving up slots
static Chunk* _Atomic chunks;

// These spare most calls the search. The program's own order of giving, freeing and using an array orders them.
static atomic_int hints[HINTS];  // how many kept addresses lie in the pages with each remainder
static atomic_int freed_count;

static atomic_int* hint_for(uint64_t word) { return &hints[(word & ~(FREED | EMPTY)) / PAGE_BYTES % HINTS]; }

static void on_free(void* block, size_t bytes) {
  const uint64_t first = (uintptr_t)block;
  if (bytes <= PAGE_BYTES && *hint_for(first) == 0 && *hint_for(first + bytes - 1) == 0) return;
  for (Chunk* chunk = chunks; chunk; chunk = chunk->next) {
    for (int slot = 0; slot < SLOTS; ++slot) {
      uint64_t word = chunk->words[slot];
      const bool is_in_block = word - first < bytes || word == (first | EMPTY);
      if (is_in_block && atomic_compare_exchange_strong(&chunk->words[slot], &word, word | FREED)) ++freed_count;
    }
  }
}

__attribute__((constructor)) static void watch_frees(void) { halyard_private_set_free_watcher(on_free); }
__attribute__((destructor)) static void stop_watching_frees(void) { halyard_private_set_free_watcher(NULL); }

// The next three are called under the mutex.
static void forget(Chunk* chunk, int slot) {
  const uint64_t word = atomic_exchange(&chunk->words[slot], 0);
  --*hint_for(word);
  freed_count -= (word & FREED) != 0;
  chunk->owners[slot] = (Owner){0};
}

static int keep_in(Chunk* chunk, int slot, Owner owner, uint64_t word) {
  chunk->owners[slot] = owner;
  ++*hint_for(word);
  freed_count += (word & FREED) != 0;
  chunk->words[slot] = word;
  return HALYARD_OK;
}

static int keep(Owner owner, uint64_t word) {
  for (Chunk* chunk = chunks; chunk; chunk = chunk->next)
    for (int slot = 0; slot < SLOTS; ++slot)
      if (!chunk->owners[slot].handle) return keep_in(chunk, slot, owner, word);
  Chunk* const chunk = calloc(1, sizeof *chunk);
  if (!chunk) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a note of an array");
  chunk->next = chunks;
  chunks = chunk;
  return keep_in(chunk, 0, owner, word);
}

int keep_array(const void* handle, int field, const void* address, bool is_empty) {
  if (!address) return HALYARD_OK;
  pthread_mutex_lock(&mutex);
  const int status = keep((Owner){handle, field, false}, (uintptr_t)address | (is_empty ? EMPTY : 0));
  pthread_mutex_unlock(&mutex);
  return status;
}

int keep_binding(const void* handle, int field, const void* address) {
  pthread_mutex_lock(&mutex);
  for (Chunk* chunk = chunks; chunk; chunk = chunk->next) {
    for (int slot = 0; slot < SLOTS; ++slot) {
      const Owner owner = chunk->owners[slot];
      if (owner.handle == handle && owner.field == field && owner.is_binding) forget(chunk, slot);
    }
  }
  const int status = keep((Owner){handle, field, true}, (uintptr_t)address);
  pthread_mutex_unlock(&mutex);
  return status;
}

int keep_arrays_of(const void* grid, const void* checkpoint) {
  int status = HALYARD_OK;
  pthread_mutex_lock(&mutex);
  for (Chunk* chunk = chunks; chunk; chunk = chunk->next)
    for (int slot = 0; slot < SLOTS && !status; ++slot)
      if (chunk->owners[slot].handle == grid) status = keep((Owner){.handle = checkpoint}, chunk->words[slot]);
  pthread_mutex_unlock(&mutex);
  return status;
}

void forget_arrays(const void* handle) {
  pthread_mutex_lock(&mutex);
  for (Chunk* chunk = chunks; chunk && handle; chunk = chunk->next)
    for (int slot = 0; slot < SLOTS; ++slot)
      if (chunk->owners[slot].handle == handle) forget(chunk, slot);
  pthread_mutex_unlock(&mutex);
}

static bool is_among(int field, const int* fields, size_t count) {
  for (size_t index = 0; fields && index < count; ++index)
    if (fields[index] == field) return true;
  return !fields;
}

int require_kept_arrays(const void* handle, const int* fields, size_t count) {
  if (freed_count == 0) return HALYARD_OK;
  bool is_freed = false;
  pthread_mutex_lock(&mutex);
  for (const Chunk* chunk = chunks; chunk; chunk = chunk->next) {
    for (int slot = 0; slot < SLOTS; ++slot) {
      const Owner owner = chunk->owners[slot];
      is_freed |= owner.handle == handle && (chunk->words[slot] & FREED) && is_among(owner.field, fields, count);
    }
  }
  pthread_mutex_unlock(&mutex);
  if (!is_freed) return HALYARD_OK;
  return refuse(BAD_ARRAY,
                "an array has been freed or reallocated since it was given; assign to it in place, as in u(:) = new, "
                "or bind the field again, or use halyard_checkpoint_add_pointer, or _add_functions if it grows; if it "
                "was the compiler's copy of a section such as cells%%p, give your procedure a pointer dummy");
}
