// How the library defines a call: under its profiling name, with the ordinary name as a weak alias that a tool
// replaces. No call is built on another's public name, so a tool sees only what the program called.
#pragma once

#include "halyard.h"
#include "pshmem.h"
#include "shmemx.h"

#define SHMEMI_CALL(result, name, parameters)                                \
  SHMEMI_API result name parameters __attribute__((weak, alias("p" #name))); \
  result p##name parameters

// A deprecated name for a call that the same file defines.
#define SHMEMI_OLD_NAME(old_name, name)                                           \
  extern "C" decltype(old_name) old_name __attribute__((weak, alias("p" #name))); \
  extern "C" decltype(old_name) p##old_name __attribute__((alias("p" #name)));

// For the tables in calls.h: shmem_long_put, say, runs generic_put<long>.
#define SHMEMI_DEFINE(T, result, name, generic_name, parameters, arguments) \
  SHMEMI_CALL(result, shmem##name, parameters) { return static_cast<result>(generic##generic_name<T> arguments); }
#define SHMEMI_DEFINE_ON_DEFAULT(T, result, name, generic_name, parameters, arguments) \
  SHMEMI_DEFINE(T, result, name, generic_name, parameters, (SHMEM_CTX_DEFAULT, SHMEMI_UNWRAP arguments))
#define SHMEMI_DEFINE_WITH_CTX(T, result, name, generic_name, parameters, arguments)              \
  SHMEMI_DEFINE_ON_DEFAULT(T, result, name, generic_name, parameters, arguments)                  \
  SHMEMI_DEFINE(T, result, _ctx##name, generic_name, (shmem_ctx_t ctx, SHMEMI_UNWRAP parameters), \
                (ctx, SHMEMI_UNWRAP arguments))
