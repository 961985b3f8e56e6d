// Each litmus test is the smallest program that tells whether one rule of docs/semantics.md holds. It runs as a job of
// three ranks, in symmetric memory that starts as zero.
#pragma once

#include <halyard.h>

#include <array>
#include <chrono>
#include <source_location>
#include <span>
#ifndef __cpp_lib_source_location  // clang 14 lacks it
#include <experimental/source_location>
#endif

namespace litmus {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
#ifdef __cpp_lib_source_location
using Place = std::source_location;
#else
using Place = std::experimental::source_location;
#endif

constexpr halyard_context kContext = nullptr;
extern int rank;

void require(bool holds, Place where = Place::current());
void must(halyard_status status, Place where = Place::current());
// The call failed because `culprit` did.
void must_blame(int culprit, halyard_status status, Place where = Place::current());

// Large enough to travel as several fragments.
using Strip = std::array<uint64_t, 40'000>;

// Collective.
template <typename T>
T& symmetric() {
  void* memory = nullptr;
  must(halyard_alloc(sizeof(T), 0, &memory));
  return *static_cast<T*>(memory);
}

// These two look at memory that a put may be writing, which is the point of some tests.
uint64_t peek(const uint64_t& word);
bool is_all(std::span<const uint64_t> words, uint64_t value);

void put(uint64_t& word, uint64_t value, int target);
uint64_t get(const uint64_t& word, int target);
void signal(uint64_t& word, uint64_t value, int target);
void await(const uint64_t& word, uint64_t at_least);
void barrier();

// Runs a program many times, from round 1. It says whether this rank saw the outcome in question.
using Program = bool (*)(uint64_t round);
void never(Program program, uint64_t rounds);
// For an outcome that the contract allows. Seeing it shows that the twin test, which forbids it, is able to fail.
void sometimes(Program program);

struct Registration {
  Registration(const char* name, void (*test)());
};
#define LITMUS(name)                                          \
  static void name();                                         \
  static const Registration name##_registration(#name, name); \
  static void name()

}  // namespace litmus
