#include "inspect/server.h"

#include <netinet/tcp.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "inspect/thresholds.h"
#include "path/sockets.h"

namespace halyard::inspect {

Server::Server(const Secret& secret, std::optional<HostIndex> host, IpAddress address, PortRange ports,
               std::function<void(const AbortNotice&)> on_abort, RelayCall on_relay_call)
    : secret_(secret),
      host_(host),
      on_abort_(std::move(on_abort)),
      on_relay_call_(std::move(on_relay_call)),
      listener_(bind_socket(SOCK_STREAM, address, ports)),
      wake_event_(Fd::checked(eventfd(0, EFD_CLOEXEC), "make an eventfd")) {
  // A connection is not accepted until it has sent data, so a silent one cannot displace a client.
  set_option(listener_.socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kClientTimeoutSeconds);
  thread_ = start_thread("halyard-status", [this] {
    while (!stopping_) {
      try {
        poll_once();
      } catch (const std::exception&) {  // a query must never end the launcher
        clients_.clear();
        std::this_thread::sleep_for(kRetryAfterShortage);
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
  for (const Client& client : clients_) interests.push_back(client.query.interest());
  await_any(interests, clients_.empty() ? kNever : now() + 1s);

  if (interests.front().revents != 0) accept_one();
  for (Client& client : clients_) serve(client);
  clients_.remove_if([](const Client& client) {
    return client.query.closed() || (client.answered && !client.query.sending()) ||
           now() - client.query.last_progress() > std::chrono::seconds(kClientTimeoutSeconds);
  });
}

void Server::accept_one() {
  Fd socket(accept4(listener_.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (would_block() || errno == ECONNABORTED)) return;
  if (!socket) fail_errno("accept a connection");
  clients_.push_back({Query(std::move(socket), Handshake(secret_))});
  if (clients_.size() > kMostClients) clients_.erase(std::ranges::find(clients_, false, &Client::answered));
}

void Server::serve(Client& client) {
  client.query.pump(host_);
  const Hello& question = client.query.handshake().hello();
  if (client.query.handshake().state() == Handshake::State::kWantsProof && question.purpose == Purpose::kAbort)
    return on_abort_(AbortNotice::from(question));
  if (!client.query.proven() || std::exchange(client.answered, true)) return;
  if (question.purpose == Purpose::kRelay) {
    if (on_relay_call_) on_relay_call_(client.query.take_socket(), question);
    return;
  }
  std::vector<Snapshot> snapshots;
  for (const Reader* reader : finder_.find())
    if (reader->facts().job == question.job && launcher_of(reader->facts().host) == question.to &&
        reader->secret().same_as(secret_))
      snapshots.push_back(reader->read(static_cast<Detail>(question.ordinal)));
  client.query.send_answer(encode(snapshots));
}

}  // namespace halyard::inspect
