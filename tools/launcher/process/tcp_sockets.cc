#include "launcher/process/tcp_sockets.h"

#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <cstring>
#include <filesystem>
#include <map>

#include "base/handles.h"
#include "base/proc.h"

namespace halyard::launcher {
namespace {

constexpr unsigned kTcpEstablished = 1;
constexpr unsigned kTcpSynSent = 2;
constexpr unsigned kTcpListening = 10;
constexpr size_t kLongestDiagnosis = 32 * kKiB;

// An older kernel's structure may be shorter.
template <typename Structure>
Structure leading(ByteView bytes) {
  Structure structure{};
  std::memcpy(&structure, bytes.data(), std::min(bytes.size(), sizeof structure));
  return structure;
}

ByteView after_item(ByteView bytes, size_t length) {
  return bytes.subspan(std::min(round_up(length, NLMSG_ALIGNTO), bytes.size()));
}

TcpSocket socket_from(ByteView message) {
  const auto facts = leading<inet_diag_msg>(message);
  TcpSocket socket{.inode = facts.idiag_inode,
                   .peer = facts.idiag_family == AF_INET ? IpAddress::from_v4(facts.id.idiag_dst[0])
                                                         : IpAddress{std::to_array(facts.id.idiag_dst)},
                   .port = ntohs(facts.id.idiag_sport),
                   .peer_port = ntohs(facts.id.idiag_dport),
                   .is_connected = facts.idiag_state == kTcpEstablished};
  for (ByteView rest = after_item(message, sizeof facts); rest.size() > sizeof(nlattr);) {
    const auto attribute = leading<nlattr>(rest);
    if (attribute.nla_type == INET_DIAG_INFO) {
      const auto info = leading<tcp_info>(rest.subspan(sizeof attribute));
      socket.is_unanswered = info.tcpi_retransmits != 0 || info.tcpi_probes != 0;
      socket.bytes_acknowledged = info.tcpi_bytes_acked;
      socket.bytes_received = info.tcpi_bytes_received;
      socket.bytes_sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
      socket.since_heard = info.tcpi_last_ack_recv * 1ms;
    }
    rest = after_item(rest, std::max<size_t>(attribute.nla_len, sizeof attribute));
  }
  return socket;
}

Fd call_kernel() { return Fd(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG)); }

void read_diagnoses(const Fd& kernel, std::vector<TcpSocket>& sockets) {
  Bytes answer(kLongestDiagnosis);
  for (ssize_t count = 0; (count = recv(kernel.get(), answer.data(), answer.size(), 0)) > 0;)
    for (ByteView rest = ByteView(answer).first(count); !rest.empty();) {
      const auto header = leading<nlmsghdr>(rest);
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY || header.nlmsg_len > rest.size()) return;
      sockets.push_back(socket_from(rest.first(header.nlmsg_len).subspan(sizeof header)));
      rest = after_item(rest, header.nlmsg_len);
    }
}

void add_sockets(uint8_t family, unsigned states, std::vector<TcpSocket>& sockets) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{
      {.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
      {.sdiag_family = family,
       .sdiag_protocol = IPPROTO_TCP,
       .idiag_ext = 1 << (INET_DIAG_INFO - 1),
       .idiag_states = states}};
  const Fd kernel = call_kernel();
  if (send(kernel.get(), &question, sizeof question, 0) != sizeof question) return;
  read_diagnoses(kernel, sockets);
}

std::vector<TcpSocket> sockets_in(unsigned states) {
  std::vector<TcpSocket> sockets;
  add_sockets(AF_INET, states, sockets);
  add_sockets(AF_INET6, states, sockets);
  return sockets;
}

}  // namespace

std::vector<TcpSocket> list_tcp_sockets() { return sockets_in(1 << kTcpEstablished | 1 << kTcpSynSent); }

std::vector<TcpSocket> list_tcp_listeners() { return sockets_in(1 << kTcpListening); }

ClosedTcpSockets::ClosedTcpSockets() : kernel_(call_kernel()) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = 1 << (SKNLGRP_INET_TCP_DESTROY - 1) | 1 << (SKNLGRP_INET6_TCP_DESTROY - 1)};
  if (bind(kernel_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) != 0) kernel_ = {};
}

std::vector<TcpSocket> ClosedTcpSockets::take() {
  std::vector<TcpSocket> sockets;
  read_diagnoses(kernel_, sockets);
  return sockets;
}

std::set<ino_t> sockets_of(std::vector<pid_t> processes) {
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : numbers_in_folder("/proc"))
    if (const std::optional<KernelStatus> status = kernel_status_of(pid)) children.emplace(status->parent, pid);
  std::set<ino_t> inodes;
  for (size_t next = 0; next < processes.size(); ++next) {
    while (const auto child = children.extract(processes[next])) processes.push_back(child.mapped());
    const std::string folder = fmt::format("/proc/{}/fd/", processes[next]);
    for (const int descriptor : numbers_in_folder(folder.c_str())) {
      constexpr std::string_view kSocket = "socket:[";
      std::error_code closed;
      const std::string target = std::filesystem::read_symlink(folder + std::to_string(descriptor), closed);
      if (target.starts_with(kSocket)) inodes.insert(std::stoull(target.substr(kSocket.size())));
    }
  }
  return inodes;
}

}  // namespace halyard::launcher
