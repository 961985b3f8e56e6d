#include "launcher/process/pmix_port.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <unistd.h>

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

// libpmix waits for ever for the rest of a greeting that is too short, and a malformed one can crash it. Every version
// begins with this header, and the name of the security mode.
bool is_whole_greeting(std::string_view greeting, const std::string& name) {
  struct {
    uint32_t index, tag, bytes, padding;
  } header{};
  greeting.remove_prefix(greeting.copy(reinterpret_cast<char*>(&header), sizeof header));
  return greeting.size() == header.bytes && greeting.starts_with(std::string("native") + '\0') &&
         greeting.find(name + '\0') != std::string_view::npos;
}

}  // namespace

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
  if (count > 0 && is_whole_greeting(std::string_view(greeting, count), name_)) on_client_(std::move(call));
}

}  // namespace halyard::launcher
