// Each of these tests is a job of its own, from halyard_init to halyard_finalize. A restart runs it from the top.
#pragma once

#include <sysexits.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "collective/helpers.h"
#include "support/conditions.h"

#define TRY(call) \
  if (const halyard_status failure = (call)) return failure

namespace halyard::test {

using namespace std::chrono_literals;

// Returns this process's incarnation.
uint32_t join(const halyard_init_options* options = nullptr);
// The part of that after halyard_init.
uint32_t learn_about_the_job();

inline void crash() { std::raise(SIGKILL); }

// The launcher waits for such a process, so whatever it checks after a failure is sure to be checked.
constexpr halyard_init_options kWillRejoin{.size = sizeof(halyard_init_options), .will_rejoin = 1};

[[noreturn]] inline void start_again() { std::_Exit(EX_TEMPFAIL); }

// `victim` dies once every member is known to have finished its set-up: they have all entered a barrier after it.
inline void lose(int victim, halyard_group group) {
  const halyard_status status = halyard_sync(group);
  if (my_rank() == victim) crash();
  if (status == HALYARD_OK) {
    ASSERT_STATUS(halyard_sync(group), HALYARD_PEER_FAILED);
  }
}

inline void expect_blame(halyard_status status, int rank) {
  EXPECT_STATUS(status, HALYARD_PEER_FAILED);
  EXPECT_EQ(halyard_last_error()->rank, rank) << last_message();
}

}  // namespace halyard::test
