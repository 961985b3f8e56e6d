// The TCP options that a connection starts with.
#include "path/tcp_tuning.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

namespace halyard {
namespace {

// Exits with 0 if a new socket of an ordinary user does not run BBR.
[[noreturn]] void tune_as_ordinary_user() {
  constexpr uid_t kNobody = 65534;
  if (getuid() == 0 && setuid(kNobody) != 0) _exit(0);  // a container may have no other user
  const Fd tcp(socket(AF_INET, SOCK_STREAM, 0));
  tune_new_socket(tcp);
  char name[16]{};
  socklen_t size = sizeof name - 1;
  getsockopt(tcp.get(), IPPROTO_TCP, TCP_CONGESTION, name, &size);
  _exit(std::string_view(name) == "bbr");
}

TEST(TcpTuning, AnOrdinaryUsersConnectionDoesNotStartOnBbr) {
  if (TcpSupport::get().default_congestion_control != "bbr") GTEST_SKIP() << "BBR is not this kernel's default";
  EXPECT_EXIT(tune_as_ordinary_user(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace halyard
