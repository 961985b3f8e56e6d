// A process's record: lines of JSON, each in one write, so that a kill loses nothing. judge.py reads them.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace audit {

// Unix time, which is the only clock that separate machines share.
double now();
void sleep_for(double seconds);

enum class Promise : uint8_t {
  Arrival,
  Once,
  Scope,
  Fence,
  Release,
  Progress,
  Answer,
  Fencing,
  Halo,
  Collectives,
  Gets,
  Atomics,
  LargePut,
  Heap,
  Timeouts,
  Count
};

class Recorder {
 public:
  Recorder(const std::string& folder, int rank);
  Recorder(const Recorder&) = delete;
  ~Recorder();

  // `fields` is a printf format for the inside of a JSON object. Any thread may call this.
  void note(const char* event, const char* fields, ...) const __attribute__((format(printf, 3, 4)));

  // Over a whole team and phase, what was sent and what was got must have the same sum.
  void sent(Promise promise, uint64_t digest) { account(promise).sent += digest; }
  void got(Promise promise, uint64_t digest, uint64_t expected, const char* what);
  // A fault leaves a phase's sums open, so a difference that this process can see is also written down at once.
  void expect(Promise promise, uint64_t found, uint64_t expected, const char* what);
  void count_put() { ++puts_; }

  void close_phase(uint64_t epoch, uint64_t phase);

 private:
  struct Account {
    uint32_t sent = 0, got = 0, checks = 0;
  };
  Account& account(Promise promise) { return accounts_[static_cast<size_t>(promise)]; }

  int file_;
  std::array<Account, static_cast<size_t>(Promise::Count)> accounts_{};
  uint64_t puts_ = 0;
};

// A JSON list of numbers.
template <typename Numbers>
std::string listed(const Numbers& numbers) {
  std::string text;
  for (const auto number : numbers) text += (text.empty() ? "" : ",") + std::to_string(number);
  return "[" + text + "]";
}

}  // namespace audit
