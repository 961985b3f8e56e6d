#include "path/doorbell.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include "path/secret.h"

namespace halyard {
namespace {

// A process that has run out of descriptors rings to say so, from places that cannot throw.
TEST(Doorbell, CanBeRungAgainAndAgainWithNoDescriptorToSpare) {
  const uint64_t token = random_word();
  const Doorbell bell(token);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_NO_THROW(for (int count = 0; count < 2000; ++count) bell.ring(token));
  setrlimit(RLIMIT_NOFILE, &limit);

  pollfd ringing{bell.descriptor().get(), POLLIN, 0};
  EXPECT_EQ(poll(&ringing, 1, 0), 1);
}

}  // namespace
}  // namespace halyard
