#include "launcher/process/pmix_port.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/error.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

constexpr size_t kSilentCallsBeyondRanks = 8;
constexpr Duration kPauseAfterFailedAccept = 50ms;

bool caller_is_this_user(const sockaddr_in& caller, uint16_t called_port) {
  constexpr uint8_t kEstablished = 1;  // a socket that has been closed seems to be root's
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = AF_INET,
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_sport = caller.sin_port,
                     .idiag_dport = htons(called_port),
                     .idiag_src = {caller.sin_addr.s_addr},
                     .idiag_dst = {htonl(INADDR_LOOPBACK)},
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  return send(kernel.get(), &question, sizeof question, 0) == sizeof question &&
         recv(kernel.get(), &answer, sizeof answer, 0) == sizeof answer &&
         answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.idiag_state == kEstablished &&
         answer.body.idiag_uid == geteuid();
}

bool skip_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Empty if no zero ends it.
std::string_view take_c_string(std::string_view& text) {
  const size_t end = text.find('\0');
  return end == text.npos ? std::string_view() : std::exchange(text, text.substr(end + 1)).substr(0, end);
}

// Version 2.0 greets in another way, and is offered no address.
bool is_pmix_version(const std::string& text) {
  unsigned major = 0, minor = 0, release = 0;
  return std::sscanf(text.c_str(), "%2u.%2u.%2u", &major, &minor, &release) == 3 && major < 100 &&
         minor < 100 &&  // NOLINT(cert-err34-c)
         std::pair(major, minor) >= std::pair(2U, 1U);
}

}  // namespace

bool is_clients_greeting(std::string_view greeting, std::string_view name) {
  struct {
    uint32_t index, tag;
    uint64_t bytes;
  } header{};
  greeting.remove_prefix(greeting.copy(reinterpret_cast<char*>(&header), sizeof header));
  const std::array<uint32_t, 3> credential{htonl(2 * sizeof(uint32_t)), geteuid(), getegid()};
  constexpr std::string_view kPlainClient("\0", 1);
  if (greeting.size() != header.bytes || take_c_string(greeting) != "native" ||
      !skip_prefix(greeting, {reinterpret_cast<const char*>(credential.data()), sizeof credential}) ||
      !skip_prefix(greeting, kPlainClient) || take_c_string(greeting) != name || greeting.size() < sizeof(Rank))
    return false;
  greeting.remove_prefix(sizeof(Rank));  // libpmix turns away one that it does not know, and comes to no harm
  constexpr std::array<std::string_view, 4> kEncodings{"v21", "v3", "v4", "v41"};  // as in PmixServer::variables
  // The byte says whether buffers describe their contents. Newer clients add facts about themselves at the end.
  return is_pmix_version(std::string(take_c_string(greeting))) &&
         std::ranges::count(kEncodings, take_c_string(greeting)) != 0 &&
         (skip_prefix(greeting, "\1") || skip_prefix(greeting, "\2")) && take_c_string(greeting) == "hash";
}

PmixPort::PmixPort(Loop& loop, std::string name, size_t ranks, std::function<void(Fd)> on_client)
    : loop_(loop),
      name_(std::move(name)),
      most_silent_(ranks + kSilentCallsBeyondRanks),
      on_client_(std::move(on_client)),
      socket_(Fd::checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "open a port for PMIx")) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  if (bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 || listen(socket_.get(), SOMAXCONN) != 0 ||
      getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0)
    fail_errno("open a port for PMIx");
  number_ = ntohs(address.sin_port);
  watch();
}

void PmixPort::watch() {
  watch_.emplace(loop_, socket_.get(), [this] { accept_call(); });
}

void PmixPort::accept_call() {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  Fd call(accept4(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size, SOCK_CLOEXEC));
  if (!call && !would_block()) {
    watch_.reset();
    pause_.set(kPauseAfterFailedAccept, [this] { watch(); });
  }
  if (!call || !caller_is_this_user(address, number_)) return;
  if (silent_.size() == most_silent_) silent_.pop_front();
  const auto caller = silent_.emplace(silent_.end());
  caller->socket = std::move(call);
  caller->watch.emplace(loop_, caller->socket.get(), [this, caller] { read_greeting(caller); });
}

// A client sends its short greeting in one piece.
void PmixPort::read_greeting(std::list<Caller>::iterator caller) {
  Fd call = std::move(caller->socket);
  silent_.erase(caller);
  char greeting[kKiB];
  const ssize_t count = recv(call.get(), greeting, sizeof greeting, MSG_PEEK | MSG_DONTWAIT);
  if (count > 0 && is_clients_greeting(std::string_view(greeting, count), name_)) on_client_(std::move(call));
}

}  // namespace halyard::launcher
