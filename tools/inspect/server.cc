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

Server::Server(const Secret& secret, HostIndex host, IpAddress address, PortRange ports)
    : secret_(secret),
      host_(host),
      listener_(bind_socket(SOCK_STREAM, address, ports)),
      wake_event_(Fd::checked(eventfd(0, EFD_CLOEXEC), "make an eventfd")) {
  // A caller that says nothing takes nobody's place.
  set_option(listener_.socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kPatienceSeconds);
  thread_ = start_thread("halyard-status", [this] {
    while (!stopping_) {
      try {
        poll_once();
      } catch (const std::exception&) {  // the job matters more than the question
        clients_.clear();
        std::this_thread::sleep_for(kAfterShortage);
      }
    }
  });
}

Server::~Server() {
  stopping_ = true;
  eventfd_write(wake_event_.get(), 1);
}

void Server::poll_once() {
  std::vector<pollfd> interests{{listener_.socket.get(), POLLIN, 0}, {wake_event_.get(), POLLIN, 0}};
  for (const Client& client : clients_) interests.push_back(client.exchange.interest());
  await_any(interests, clients_.empty() ? kNever : now() + 1s);

  if (interests.front().revents != 0) accept_one();
  for (Client& client : clients_) serve(client);
  clients_.remove_if([](const Client& client) {
    return client.exchange.closed() || (client.answered && !client.exchange.sending()) ||
           now() - client.exchange.last_progress() > std::chrono::seconds(kPatienceSeconds);
  });
}

void Server::accept_one() {
  Fd socket(accept4(listener_.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (would_block() || errno == ECONNABORTED)) return;
  if (!socket) fail_errno("accept a caller");
  clients_.push_back({Query(std::move(socket), Handshake(secret_))});
  if (clients_.size() > kMostCallers) clients_.erase(std::ranges::find(clients_, false, &Client::answered));
}

void Server::serve(Client& client) {
  client.exchange.pump();
  if (!client.exchange.proven() || std::exchange(client.answered, true)) return;
  const Hello& question = client.exchange.handshake().hello();
  if (question.purpose != Purpose::kStatus) return;
  std::vector<Snapshot> snapshots;
  for (const Reader* reader : finder_.find())
    if (reader->facts().job == question.job && reader->facts().host == host_)
      snapshots.push_back(reader->read(static_cast<Detail>(question.ordinal)));
  client.exchange.send(encode(snapshots));
}

}  // namespace halyard::inspect
