// usage: litmus NAME
#include "litmus/litmus.h"

#include <unistd.h>

#include <cstdio>
#include <map>
#include <string_view>

namespace litmus {
namespace {

std::map<std::string_view, void (*)()>& tests() {
  static std::map<std::string_view, void (*)()> all;
  return all;
}

[[noreturn]] void fail(const char* why, Place where) {
  std::fprintf(stderr, "%s:%u: rank %d: VIOLATION: %s\n", where.file_name(), where.line(), rank, why);
  _exit(1);
}

}  // namespace

int rank = -1;

void require(bool holds, Place where) {
  if (!holds) fail("this does not hold", where);
}

void must(halyard_status status, Place where) {
  if (status != HALYARD_OK) fail(halyard_last_error()->message, where);
}

void must_blame(int culprit, halyard_status status, Place where) {
  if (status == HALYARD_OK) fail("the call succeeded", where);
  if (status != HALYARD_PEER_FAILED || halyard_last_error()->rank != culprit) must(status, where);
}

[[gnu::noinline, gnu::no_sanitize_thread]] uint64_t peek(const uint64_t& word) {
  return static_cast<const volatile uint64_t&>(word);
}

bool is_all(std::span<const uint64_t> words, uint64_t value) {
  // Backwards, since the end of a put is what most often comes last.
  for (size_t i = words.size(); i-- > 0;) {
    if (peek(words[i]) != value) return false;
  }
  return true;
}

void put(uint64_t& word, uint64_t value, int target) {
  must(halyard_put(kContext, &word, &value, sizeof word, target));
}

uint64_t get(const uint64_t& word, int target) {
  uint64_t value = 0;
  must(halyard_get(kContext, &value, &word, sizeof word, target));
  return value;
}

void signal(uint64_t& word, uint64_t value, int target) {
  must(halyard_put_signal(kContext, nullptr, nullptr, 0, &word, value, HALYARD_SIGNAL_SET, target));
}

void await(const uint64_t& word, uint64_t at_least) {
  must(halyard_wait(&word, HALYARD_GE, at_least, nullptr, nullptr));
}

void barrier() { must(halyard_barrier(HALYARD_WORLD)); }

void never(Program program, uint64_t rounds) {
  for (uint64_t round = 1; round <= rounds; ++round) {
    require(!program(round));
    barrier();
  }
}

void sometimes(Program program) {
  constexpr uint64_t kMostRounds = 3000;
  int32_t seen = 0;
  for (uint64_t round = 1; !seen; ++round) {
    require(round <= kMostRounds);
    seen = program(round);
    must(halyard_quiet(kContext));
    must(halyard_allreduce(HALYARD_WORLD, &seen, &seen, 1, HALYARD_INT32, HALYARD_MAX));
    if (seen && rank == 0) std::printf("seen in round %lu\n", round);
  }
}

Registration::Registration(const char* name, void (*test)()) { tests().emplace(name, test); }

}  // namespace litmus

int main(int argc, char** argv) {
  using namespace litmus;
  require(argc == 2 && tests().contains(argv[1]));
  const halyard_init_options options{.size = sizeof options, .will_rejoin = 1};
  must(halyard_init(&options));
  must(halyard_rank(&rank));
  tests().at(argv[1])();
  must(halyard_finalize());
}
