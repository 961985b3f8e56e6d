// A job whose ranks are children of the test, and find each other through halyard_init's allgather callback.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "support/calls.h"
#include "support/conditions.h"
#include "support/pattern.h"

namespace halyard::test {

using namespace std::chrono_literals;

// Space-separated settings for each way that a put can travel.
struct Route {
  const char* name;
  const char* settings;
};
inline constexpr Route kShm{"shm", ""};
inline constexpr Route kTcp{"tcp", "HALYARD_PATHS=tcp"};
inline constexpr Route kImpaired{"impaired", "HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=200us,reset=0.001,seed=3"};
inline void PrintTo(const Route& route, std::ostream* out) { *out << route.name; }

class ForkedJob {
 public:
  // `variables` go to halyard_init.
  ForkedJob(int ranks, std::string settings, std::span<uint8_t> variables = {});
  // Kills whatever is left.
  ~ForkedJob();

  // Each rank joins, runs `body` and exits: with 1 at its first failed expectation. `before` runs ahead of joining.
  void start(const std::function<void(int rank)>& body, const std::function<void(int rank)>& before = {});
  // The same, with halyard_finalize after the body, and then expects every rank to succeed.
  void run(const std::function<void(int rank)>& body, const std::function<void(int rank)>& before = {});
  // The rank's status, as waitpid gives it. A rank that hangs is killed after a minute or two.
  int await_exit(int rank);
  void expect_all_to_succeed();  // returns at the first that does not

  // These work in the test and in the ranks, and make no call to the library.
  pid_t pid(int rank) const;
  void pause(int rank) const;  // returns once it has stopped
  void await_pause(int rank) const;
  void resume(int rank) const;
  void next_stage() const;  // stages count from 0
  int stage() const;
  void await_stage(int stage) const;
  void meet() const;  // a barrier over all the ranks

 private:
  struct Shared;
  static int allgather(const void* mine, void* all, size_t bytes, void* self);
  [[noreturn]] void be_rank(const std::function<void(int)>& body, const std::function<void(int)>& before);

  int ranks_;
  std::string settings_;
  std::span<uint8_t> variables_;
  Shared* shared_;
  int own_rank_ = -1;
  std::vector<bool> reaped_;
};

long resident_mebibytes();  // of this process

// From now on that system call fails with EPERM, as under a container's filter. It must precede halyard_init.
void refuse_system_call(uint32_t number, uint32_t error = EPERM);

// Runs `body` in a child process that has joined nothing.
void in_a_fresh_process(const std::string& settings, const std::function<void()>& body);

}  // namespace halyard::test
