#include "bench/packet_loss.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <vector>

#include "base/error.h"

namespace halyard::bench {
namespace {

int socket_option(int descriptor, int name) {
  int value = -1;
  socklen_t size = sizeof value;
  getsockopt(descriptor, SOL_SOCKET, name, &value, &size);
  return value;
}

std::vector<int> tcp_connections() {
  std::vector<int> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (socket_option(descriptor, SO_PROTOCOL) == IPPROTO_TCP && socket_option(descriptor, SO_ACCEPTCONN) == 0)
      found.push_back(descriptor);
  }
  return found;
}

}  // namespace

PacketLoss::PacketLoss(double share) : share_(share) {
  if (share_ == 0) return;
  std::array<sock_filter, 4> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(share * UINT32_MAX), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{program.size(), program.data()};
  for (const int descriptor : tcp_connections()) {
    const bool is_attached = setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
    if (!is_attached && errno != EBADF && errno != ENOTSOCK)  // the library may have closed it meanwhile
      fail_errno("filter a socket's packets for --loss");
  }
}

PacketLoss::~PacketLoss() {
  if (share_ == 0) return;
  for (const int descriptor : tcp_connections())
    setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &descriptor, sizeof descriptor);
}

}  // namespace halyard::bench
