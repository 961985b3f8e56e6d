// What a rank tells its launcher.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "bootstrap/control.h"
#include "bootstrap/sources.h"

namespace halyard {
namespace {

// A replacement learns every earlier failure at once. A launcher that missed a join would give that rank up.
TEST(Reports, AllArriveInOrderThoughTheLauncherReadsNoneForAWhile) {
  constexpr Rank kFailures = 2000;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Fd launcher(ends[0]);
  const Fd inherited(ends[1]);
  Settings settings;
  settings.secret = "the secret of this test";
  const std::unique_ptr<Bootstrap> bootstrap = open_launched(settings, inherited.get());
  for (Rank rank = 0; rank < kFailures; ++rank) {
    bootstrap->report_verdict({{rank, 0}, HALYARD_CAUSE_SILENT});
    bootstrap->report_joined(rank, {.incarnation = 1});
  }

  const auto next = [&] {
    Report report;
    Fd attachment;
    if (await_socket(launcher.get(), POLLIN, now() + 10s))
      receive_packet(launcher, writable_bytes_of(report), attachment);
    return report;
  };
  ASSERT_EQ(next().kind, Report::Kind::kStarting);
  for (Rank rank = 0; rank < kFailures; ++rank) {
    ASSERT_EQ(next().verdict.process.rank, rank);
    ASSERT_EQ(next().rank, rank);
  }
}

}  // namespace
}  // namespace halyard
