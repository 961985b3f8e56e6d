#include "launcher/rendezvous/server.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/error.h"
#include "launcher/descriptors.h"
#include "launcher/rendezvous/hub_address.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr int kTicksToProve = 10s / Hub::kTick;
constexpr int kTicksOfCallersSilence = 30s / Hub::kTick;

// A broadcast leaves in bursts of at most so many bytes and connections. The table for 4,096 ranks, sent to 1,000 hosts
// at once, would overflow the first queue on the way, and leave each connection to its retransmit timer. And a thousand
// small packets take about 0.1 s of a processor that ranks and more urgent messages need too.
constexpr size_t kBurstBytes = kMiB;
constexpr size_t kBurstConnections = 64;
constexpr Duration kBurstGap = 10ms;

constexpr size_t kLeastStrangers = 16;
size_t living_servers = 0;  // they share the process's descriptors

size_t descriptors_for_strangers(const JobOptions& options) {
  const size_t needed = descriptors_for(options.block_of(0).count) + options.hosts;
  require_descriptors(needed + kLeastStrangers, fmt::format("serve the rendezvous for {} hosts", options.hosts));
  return (descriptor_limit() - needed) / 2;
}

}  // namespace

Server::Server(Loop& loop, Fd listener, const Secret& secret, const Self& self, const HubAddress* entry)
    : loop_(loop),
      secret_(secret),
      hosts_(self.options.hosts),
      descriptors_for_strangers_(descriptors_for_strangers(self.options)),
      is_for_us_(parse_hub_addresses(self.options.rendezvous), entry, SocketAddress::local_end(listener).port()),
      hub_(self),
      listener_(std::move(listener)) {
  listening_.emplace(loop_, listener_.get(), [this] { accept_some(); });
  ++living_servers;
}

Server::~Server() { --living_servers; }

// Every launcher may call at once, and each is unproven at first.
size_t Server::most_strangers() const {
  return std::clamp<size_t>(descriptors_for_strangers_ / living_servers, kLeastStrangers, hosts_ + 1024);
}

// It accepts fewer than the queue of strangers holds, so that each gets one pass of the loop before it can be evicted.
void Server::accept_some() {
  if (!ticker_.pending()) ticker_.set(Hub::kTick, [this] { tick(); });
  for (size_t count = 0; count < std::min<size_t>(64, most_strangers() / 4); ++count) {
    Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno != EAGAIN && errno != ECONNABORTED && !evict_stranger()) listening_->await(0);  // until the next tick
      return;
    }
    while (mute_.size() + unproven_.size() >= most_strangers()) evict_stranger();
    const ConnectionId id = next_id_++;
    connections_.try_emplace(
        id, loop_, std::move(socket), Handshake(secret_), [this, id] { serve(id); }, std::cref(is_for_us_));
    mute_.insert(id);
  }
}

// It evicts from the longer queue, so that a flood of one kind does not push out a launcher that is passing through the
// other.
bool Server::evict_stranger() {
  const std::set<ConnectionId>& longer = mute_.size() > unproven_.size() ? mute_ : unproven_;
  if (longer.empty()) return false;
  drop(*longer.begin());
  return true;
}

void Server::serve(ConnectionId id) {
  Connection& connection = connections_.at(id);
  std::vector<Message> messages = connection.pump();
  if (connection.state() != Handshake::State::kWantsHello && mute_.erase(id)) unproven_.insert(id);
  if (connection.proven() && unproven_.erase(id) && !is_loopback(connection.local_address()))
    hub_.reached_at(connection.local_address());
  for (Message& message : messages) hub_.handle(id, std::move(message));
  if (connection.has_other_secret()) hub_.note_other_secret();
  if (connection.has_other_version()) hub_.note_other_version();
  if (connection.closed()) drop(id);
  deliver();
}

void Server::drop(ConnectionId id) {
  mute_.erase(id);
  unproven_.erase(id);
  connections_.erase(id);
  hub_.hang_up(id);
}

void Server::tick() {
  std::vector<ConnectionId> silent;
  for (auto& [id, connection] : connections_)
    if (connection.count_silence() > (connection.proven() ? kTicksOfCallersSilence : kTicksToProve))
      silent.push_back(id);
  for (const ConnectionId id : silent) {
    hub_.note_silent(id);
    drop(id);
  }
  if (listening_) listening_->await(EPOLLIN);
  hub_.tick();
  deliver();
  if (!idle()) ticker_.set(Hub::kTick, [this] { tick(); });  // most backup hubs are never called
}

void Server::deliver() {
  for (Delivery& delivery : hub_.take_deliveries()) {
    const Encoded bytes = std::make_shared<Bytes>(encode(std::move(delivery.message)));
    for (const ConnectionId id : delivery.to) {
      const auto found = connections_.find(id);
      if (found == connections_.end()) continue;
      if (!delivery.is_broadcast) {
        found->second.send(bytes);
        continue;
      }
      found->second.hold(bytes);
      if (std::exchange(held_bytes_[id], held_bytes_[id] + bytes->size()) == 0) unflushed_.push_back(id);
    }
  }
  if (!unflushed_.empty() && !pacer_.pending()) pacer_.set(0s, [this] { send_burst(); });
}

void Server::send_burst() {
  size_t bytes = 0;
  size_t connections = 0;
  for (; !unflushed_.empty(); unflushed_.pop_front()) {
    if (bytes >= kBurstBytes || connections++ == kBurstConnections)
      return pacer_.set(kBurstGap, [this] { send_burst(); });
    bytes += held_bytes_.extract(unflushed_.front()).mapped();
    if (const auto found = connections_.find(unflushed_.front()); found != connections_.end()) found->second.flush();
  }
}

void Server::note_all_done(SessionId session, Done done) {
  hub_.note_all_done(session, std::move(done));
  deliver();
}

void Server::pass_on(SessionId session, Message news) {
  hub_.pass_on(session, std::move(news));
  deliver();
}

void Server::stop_listening() {
  listening_.reset();
  listener_ = {};
  std::vector<ConnectionId> outsiders;
  for (const auto& [id, connection] : connections_)
    if (!hub_.in_session(id)) outsiders.push_back(id);
  for (const ConnectionId id : outsiders) drop(id);
}

void Server::finish() {
  deliver();
  for (auto& [id, connection] : connections_) connection.finish();
}

}  // namespace halyard::launcher::rendezvous
