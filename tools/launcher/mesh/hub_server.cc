#include "launcher/mesh/hub_server.h"

#include <fmt/format.h>

#include "launcher/core/descriptors.h"

namespace halyard::launcher::mesh {

HubServer::HubServer(const HubContext& context, Fd listener, const HubAddress& entry)
    : hub_(context.own.fit, context.own.applicant, context.short_start, context.most_without_heads),
      on_damage_(context.on_damage),
      listener_(std::move(listener)),
      ticker_(context.loop),
      poller_(context.loop),
      pacer_(context.loop) {
  const HostIndex hosts = context.own.fit.hosts;
  const size_t needed = context.reserved_descriptors + hosts;
  require_descriptors(needed + Acceptor::kLeastStrangers, fmt::format("serve the rendezvous for {} hosts", hosts));
  acceptor_.emplace(context.loop, listener_, context.secret, needed,
                    Acceptor::Handlers{CalleeCheck(context.listed, entry), std::bind_front(&HubServer::accept, this),
                                       std::bind_front(&HubServer::note_failed, this)});
  ticker_.set(Hub::kTick, [this] { tick(); });
}

void HubServer::accept(std::unique_ptr<Connection> connection) {
  if (const IpAddress address = connection->local_address(); !is_loopback(address)) hub_.reached_at(address);
  const ConnectionId id = next_id_++;
  connection->send(
      std::make_shared<Bytes>(encoding::encode(Message{SeenAt{SocketAddress::far_end(connection->socket()).ip()}})));
  connection->on_ready([this, id] { serve(id); });
  connections_[id] = std::move(connection);
}

void HubServer::note_failed(const Connection& connection) {
  const Handshake& handshake = connection.handshake();
  if (connection.damaged()) return on_damage_();
  if (is_of_other_version(handshake.hello()))
    hub_.note_stranger("version of Halyard");
  else if (handshake.state() == Handshake::State::kRefused && handshake.hello().magic == Hello::kMagic)
    hub_.note_stranger("HALYARD_SECRET");
}

void HubServer::serve(ConnectionId id) {
  Connection& connection = *connections_.at(id);
  bool is_malformed = false;
  try {
    for (const Bytes& bytes : connection.pump()) {
      auto message = encoding::decode<Message>(bytes);
      // On a connection that has only checksums, anybody could claim to encrypt.
      if (Join* join = std::get_if<Join>(&message)) join->fit.sealing = connection.handshake().hello().sealing;
      hub_.handle(id, message);
    }
  } catch (const Error&) {
    is_malformed = true;
  }
  if (connection.damaged()) on_damage_();
  if (is_malformed || connection.closed()) {
    connections_.erase(id);
    hub_.hang_up(id);
  }
  poll_soon();
}

void HubServer::tick() {
  for (const ConnectionId id : hub_.tick()) connections_.erase(id);
  poll_soon();
  ticker_.set(Hub::kTick, [this] { tick(); });
}

void HubServer::poll_soon() {
  if (acceptor_ && !poller_.pending()) poller_.set(kPollDelayPerCaller * std::ssize(connections_), [this] { poll(); });
}

void HubServer::poll() {
  for (const Delivery& delivery : hub_.poll()) {
    const SharedBytes bytes = std::make_shared<Bytes>(encoding::encode(delivery.message));
    for (const ConnectionId id : delivery.to) unsent_.emplace_back(id, bytes);
  }
  if (!pacer_.pending()) send_burst();
}

void HubServer::send_burst() {
  for (size_t sent = 0; !unsent_.empty(); unsent_.pop_front()) {
    if (sent >= kBurstBytes) return pacer_.set(kBurstGap, [this] { send_burst(); });
    const auto& [id, bytes] = unsent_.front();
    const auto found = connections_.find(id);
    if (found == connections_.end()) continue;  // as when a head has given it the roster
    found->second->send(bytes);
    sent += bytes->size();
  }
  if (!acceptor_)
    for (auto& [id, connection] : connections_) connection->finish();
}

void HubServer::finish(const std::optional<Ended>& ended) {
  if (!acceptor_) return;
  acceptor_.reset();
  listener_ = {};
  poller_.cancel();
  hub_.close(ended);
  poll();
}

}  // namespace halyard::launcher::mesh
