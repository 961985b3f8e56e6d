// Each of these tests is a job of its own, from halyard_init to halyard_finalize. A replacement runs it from the top.
#pragma once

#include <csignal>
#include <thread>

#include "collective/helpers.h"
#include "support/conditions.h"

namespace halyard::test {

using namespace std::chrono_literals;

// Returns this process's incarnation.
uint32_t join(const halyard_init_options* options = nullptr);

inline void crash() { std::raise(SIGKILL); }

inline halyard_status recover(halyard_group group) {
  halyard_status status = HALYARD_PEER_FAILED;
  for (int out = 0; status == HALYARD_PEER_FAILED && !out; halyard_is_out(&out)) status = halyard_recover(group);
  return status;
}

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
