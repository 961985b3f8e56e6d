#include "path/doorbell.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include "path/secret.h"
#include "path/sockets.h"

namespace halyard {
namespace {

// A process that has run out of descriptors rings to say so, from places that cannot throw.
TEST(Doorbell, CanBeRungAgainAndAgainWithNoDescriptorToSpare) {
  const uint64_t token = random_word();
  const Doorbell bell(Secret("ours"), token);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_NO_THROW(for (int count = 0; count < 2000; ++count) bell.ring(token));
  setrlimit(RLIMIT_NOFILE, &limit);

  pollfd ringing{bell.descriptor().get(), POLLIN, 0};
  EXPECT_EQ(poll(&ringing, 1, 0), 1);
}

bool is_ringing(const Doorbell& bell) {
  pollfd ringing{bell.descriptor().get(), POLLIN, 0};
  return poll(&ringing, 1, 0) == 1;
}

// Whatever is queued could carry a descriptor whose close blocks.
TEST(Doorbell, QueuesNothingFromAStrangerWhoKnowsItsName) {
  const uint64_t token = random_word();
  const Doorbell bell(Secret("ours"), token);
  sockaddr_un name{};
  socklen_t size = sizeof name;
  getsockname(bell.descriptor().get(), reinterpret_cast<sockaddr*>(&name), &size);
  const Fd stranger(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(stranger.get(), reinterpret_cast<sockaddr*>(&name), size), 0);
  for (const size_t bytes : {0, 1, 8, 100}) EXPECT_TRUE(send_with_descriptor(stranger, Bytes(bytes), stranger));
  EXPECT_FALSE(is_ringing(bell));

  Doorbell(Secret("ours"), token + 1).ring(token);
  EXPECT_TRUE(is_ringing(bell));
}

// The token is in the name of the process's other socket, which every user can list.
TEST(Doorbell, HasANameThatCannotBeTakenFirstWithoutTheSecret) {
  const uint64_t token = random_word();
  const Doorbell squatter(Secret("theirs"), token);
  EXPECT_NO_THROW(Doorbell(Secret("ours"), token));
}

}  // namespace
}  // namespace halyard
