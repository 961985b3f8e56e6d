#include "inspect/server.h"

#include <netinet/tcp.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "path/sockets.h"

namespace halyard::inspect {
namespace {

constexpr size_t kMostCallers = 16;
constexpr int kPatienceSeconds = 10;
constexpr Duration kAfterShortage = 100ms;

}  // namespace

Server::Server(const Secret& secret, HostIndex host, Ipv4 address, PortRange ports)
    : secret_(secret),
      host_(host),
      listener_(bind_socket(SOCK_STREAM, {&address, 1}, ports)),
      bell_(Fd::checked(eventfd(0, EFD_CLOEXEC), "make an eventfd")) {
  // A caller that says nothing takes nobody's place.
  set_option(listener_.socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kPatienceSeconds);
  thread_ = start_thread("halyard-status", [this] {
    while (!stopping_) {
      try {
        turn();
      } catch (const std::exception&) {  // the job matters more than the question
        callers_.clear();
        std::this_thread::sleep_for(kAfterShortage);
      }
    }
  });
}

Server::~Server() {
  stopping_ = true;
  eventfd_write(bell_.get(), 1);
}

void Server::turn() {
  std::vector<pollfd> interests{{listener_.socket.get(), POLLIN, 0}, {bell_.get(), POLLIN, 0}};
  for (const Caller& caller : callers_) interests.push_back(caller.exchange.interest());
  await_any(interests, callers_.empty() ? kNever : now() + 1s);

  if (interests.front().revents != 0) accept_one();
  for (Caller& caller : callers_) serve(caller);
  callers_.remove_if([](const Caller& caller) {
    return caller.exchange.closed() || (caller.answered && !caller.exchange.sending()) ||
           now() - caller.exchange.last_progress() > std::chrono::seconds(kPatienceSeconds);
  });
}

void Server::accept_one() {
  Fd socket(accept4(listener_.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (would_block() || errno == ECONNABORTED)) return;
  if (!socket) fail_errno("accept a caller");
  callers_.push_back({Exchange(std::move(socket), Handshake(secret_))});
  if (callers_.size() > kMostCallers) callers_.erase(std::ranges::find(callers_, false, &Caller::answered));
}

void Server::serve(Caller& caller) {
  caller.exchange.pump();
  if (!caller.exchange.proven() || std::exchange(caller.answered, true)) return;
  const Hello& question = caller.exchange.handshake().hello();
  if (question.purpose != Purpose::kStatus) return;
  std::vector<Snapshot> snapshots;
  for (const Reader* reader : finder_.find())
    if (reader->facts().job == question.job && reader->facts().host == host_)
      snapshots.push_back(reader->read(static_cast<Detail>(question.ordinal)));
  caller.exchange.send(encode(snapshots));
}

}  // namespace halyard::inspect
