/* A program's tests run one after another on every PE, with a barrier between them. */
#pragma once

#include <string.h>

#include "shmem/check.h"

extern int me, npes, left, right;

void add_test(const char* file, void (*test)(void));

#define TEST(name)                                                                        \
  static void name(void);                                                                 \
  __attribute__((constructor)) static void add_##name(void) { add_test(__FILE__, name); } \
  static void name(void)

/* Expands X(A, type, _name) for each type of a list, but only after the list itself: a type-generic name inside X needs
 * the list again, and a macro is not expanded within its own expansion. */
#define FOR_EACH(LIST, X, A) RESCAN(LIST(X LATER, A))
#define LATER(...) NOTHING()(__VA_ARGS__)
#define NOTHING()
#define RESCAN(...) __VA_ARGS__
