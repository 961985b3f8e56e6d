#include "launcher/mesh/mesh.h"

#include <unordered_map>

#include "launcher/mesh/acceptor.h"
#include "launcher/mesh/damage.h"
#include "launcher/mesh/way.h"
#include "path/interfaces.h"
#include "path/sockets.h"
#include "path/translation.h"

namespace halyard::launcher::mesh {
namespace {

// A frame ends with one byte, which is a Channel or one of these. Being last, it is added and removed with no copy.
constexpr uint8_t kCameDamaged = 0x7f;  // something that the receiver has sent
constexpr uint8_t kToRelay = 0x80;      // before it are a frame, and the token of the launcher that is to have that
constexpr uint8_t kRelayed = 0x81;      // likewise, with the token of the one that sent it
constexpr uint8_t kReceipt = 0x82;      // answers a relayed frame, and so shows that the relay works

constexpr Duration kHintOfACut = 2s;  // for which a relayed frame counts as one

template <typename Field>
Field take_last(Bytes& frame) {
  if (frame.size() < sizeof(Field)) encoding::fail_malformed();
  const auto field = encoding::decode<Field>(ByteView(frame).last(sizeof(Field)));
  frame.resize(frame.size() - sizeof(Field));
  return field;
}

Bytes followed_by(Bytes frame, const auto&... fields) {
  frame.reserve(frame.size() + (sizeof fields + ...));
  (encoding::put(frame, fields), ...);
  return frame;
}

// Shards should take the network that was chosen for the ranks. The one to the rendezvous is known to work.
AddressList addresses_for(const Settings& settings, const IpAddress& route) try {
  AddressList addresses = settings.interfaces.empty() ? AddressList{} : select_addresses(settings, route.version());
  addresses.add(route);
  return addresses;
} catch (const Error&) {
  return {route};  // the ranks will say what is wrong with HALYARD_INTERFACES
}

}  // namespace

class Mesh::State {
 public:
  struct Peer {
    Peer(const Way::Context& context, Token token)
        : contact{.token = token}, control(context, contact, Lane::kControl), bulk(context, contact, Lane::kBulk) {}
    Way& way(Lane lane) { return lane == Lane::kBulk ? bulk : control; }
    // Each lane and each end would otherwise take its own half second to find the same cut, one after the other.
    bool seems_cut_off() const {
      return control.is_stuck() || bulk.is_stuck() ||
             (relayed_at > heard_at + Way::kStuckAfter / 2 && now() < relayed_at + kHintOfACut);
    }

    Contact contact;
    Way control, bulk;
    Damage damage;
    Token relay = kNoToken;
    Time relay_unanswered_since = kNever;
    Time heard_at = kLongAgo;    // directly
    Time relayed_at = kLongAgo;  // when one of its frames last came through a relay
  };

  State(Loop& loop, const Settings& its_settings, Token self, size_t reserved)
      : settings(its_settings),
        reserved_descriptors(reserved),
        context{.loop = loop,
                .secret = Secret(settings.secret),
                .sealing = settings.sealing,
                .self = self,
                .on_frame = std::bind_front(&State::receive, this),
                .on_held_up = std::bind_front(&State::relay, this),
                .on_damage = std::bind_front(&State::on_damage_from, this),
                .on_refusal = std::bind_front(&State::note_damage, this)} {}

  Peer& peer(Token token) { return peers.try_emplace(token, context, token).first->second; }

  void accept(std::unique_ptr<Connection> connection) {
    const MeshCall call = MeshCall::of(connection->handshake().hello());
    if (call.from == kNoToken) return;
    peer(call.from).way(call.lane).accept(std::move(connection), call.replaces);
    if (on_called) on_called(call.from);
  }

  void send(Token to, Lane lane, Bytes frame) {
    Peer& target = peer(to);
    const bool needs_copy =
        target.damage.is_bad_link(now()) || (frame.size() <= Way::kLongestCheapCopy && target.seems_cut_off());
    if (needs_copy && !target.way(lane).is_stuck()) relay(to, lane, frame);
    target.way(lane).send(std::move(frame));
  }

  // Only the sender can send by another way, so it is told.
  void on_damage_from(Token from) {
    ++damaged_records;
    note_damage(from);
    send(from, Lane::kControl, followed_by({}, kCameDamaged));
  }

  void deliver_own() {
    for (Bytes& frame : std::exchange(own_frames, {})) receive(context.self, Lane::kControl, std::move(frame));
  }

  const Settings& settings;
  size_t reserved_descriptors;
  Way::Context context;
  std::array<Handler, kChannels> handlers;
  std::unordered_map<Token, Peer> peers;
  std::vector<Token> relays;
  std::function<void(Token)> on_called;
  std::function<void(Token)> on_bad_link;
  std::function<void(Token)> on_damage;
  uint64_t damaged_records = 0;
  Time heard_at = kLongAgo;
  Fd listener;
  std::optional<Acceptor> acceptor;
  std::vector<Bytes> own_frames;
  Timer own_deliverer{context.loop};

 private:
  void note_damage(Token other) {
    if (peer(other).damage.note(now()) && on_bad_link) on_bad_link(other);
    if (on_damage) on_damage(other);
  }

  void receive(Token from, Lane lane, Bytes frame) try {
    if (const auto sender = peers.find(from); sender != peers.end()) sender->second.heard_at = now();
    if (from != context.self) heard_at = now();
    auto kind = take_last<uint8_t>(frame);
    const bool is_of_others = kind == kToRelay || kind == kRelayed;
    if (is_of_others && lane == Lane::kBulk && frame.size() > Way::kLongestCheapCopy && context.on_slow_arrival)
      context.on_slow_arrival(from);
    if (kind == kToRelay) {
      if (const auto to = peers.find(take_last<Token>(frame)); to != peers.end())
        to->second.way(lane).send(followed_by(std::move(frame), from, kRelayed));
      return;
    }
    if (kind == kRelayed) {
      const Token through = std::exchange(from, take_last<Token>(frame));
      kind = take_last<uint8_t>(frame);
      Peer& sender = peer(from);
      sender.relay = through;
      sender.relay_unanswered_since = kNever;
      if (kind == kReceipt) return;
      sender.relayed_at = now();
      peer(through).control.send(followed_by({}, kReceipt, from, kToRelay));
      sender.control.doubt();
    }
    if (kind == kCameDamaged) note_damage(from);
    if (kind < kChannels && handlers[kind]) handlers[kind](from, std::move(frame));
  } catch (const Error&) {
    return;  // a malformed message counts as lost
  } catch (const std::bad_alloc&) {
    if (lane != Lane::kBulk) throw;
  }

  void relay(Token to, Lane lane, const Bytes& frame) {
    if (std::to_integer<uint8_t>(frame.back()) >= kToRelay) return;  // one hop is the most
    Peer& target = peer(to);
    if (!can_relay(target.relay, to) || now() - Way::kStuckAfter > target.relay_unanswered_since) change_relay(target);
    if (!can_relay(target.relay, to)) return;
    target.relay_unanswered_since = std::min(target.relay_unanswered_since, now());
    peer(target.relay).way(lane).send(followed_by(frame, to, kToRelay));
  }

  bool can_relay(Token relay, Token to) const {
    const auto found = peers.find(relay);
    return relay != to && found != peers.end() && !found->second.control.is_stuck() &&
           !found->second.damage.is_bad_link(now());
  }

  // Each pair of launchers starts at another place in the list.
  void change_relay(Peer& target) {
    const auto last = std::ranges::find(relays, target.relay);
    const size_t start = last == relays.end() ? (context.self ^ target.contact.token) / 2 : last - relays.begin() + 1;
    target.relay_unanswered_since = kNever;
    for (size_t step = 0; step < relays.size(); ++step) {
      const Token next = relays[(start + step) % relays.size()];
      if (!can_relay(next, target.contact.token)) continue;
      target.relay = next;
      return;
    }
  }
};

Mesh::Mesh(Loop& loop, const Settings& settings, Token self, size_t reserved_descriptors)
    : state_(std::make_unique<State>(loop, settings, self, reserved_descriptors)) {}

Mesh::~Mesh() = default;

void Mesh::send(Token to, Channel channel, Bytes message) try {
  HALYARD_ASSERT(message.size() <= kLongestMessage);
  Bytes frame = followed_by(std::move(message), channel);
  if (to == state_->context.self) {
    if (state_->own_frames.empty()) state_->own_deliverer.set(0s, [this] { state_->deliver_own(); });
    state_->own_frames.push_back(std::move(frame));
  } else if (to != kNoToken) {
    state_->send(to, channel < kFirstBulkChannel ? Lane::kControl : Lane::kBulk, std::move(frame));
  }
} catch (const std::bad_alloc&) {
  if (channel < kFirstBulkChannel) throw;
}

void Mesh::subscribe(Channel channel, Handler handler) {
  state_->handlers.at(static_cast<size_t>(channel)) = std::move(handler);
}

void Mesh::watch_slow_arrivals(const std::function<void(Token from)>& handler) {
  state_->context.on_slow_arrival = handler;
}

void Mesh::watch_damage(const std::function<void(Token peer)>& handler) { state_->on_damage = handler; }

void Mesh::learn(const Contact& contact) {
  if (contact.token != state_->context.self) state_->peer(contact.token).contact = contact;
}

void Mesh::forget(Token peer) { state_->peers.erase(peer); }

void Mesh::set_relays(std::vector<Token> relays) { state_->relays = std::move(relays); }

uint64_t Mesh::damaged_records() const { return state_->damaged_records; }

void Mesh::count_damage() { ++state_->damaged_records; }

void Mesh::watch_bad_links(std::function<void(Token peer)> handler) { state_->on_bad_link = std::move(handler); }

Time Mesh::heard_at() const { return state_->heard_at; }

bool Mesh::is_gone(Token peer) const {
  const auto found = state_->peers.find(peer);
  return found != state_->peers.end() && found->second.control.is_gone();
}

bool Mesh::is_flushed() const {
  return std::ranges::all_of(state_->peers, [](const auto& each) {
    return each.second.control.is_flushed() && each.second.bulk.is_flushed();
  });
}

// No event tells of an acknowledgement.
void Mesh::flush(Duration limit) {
  for (const Time end = now() + limit; now() < end && !is_flushed();) state_->context.loop.run_once(now() + 2ms);
}

Contact Mesh::listen(const IpAddress& route) {
  state_->acceptor.reset();
  const AddressList addresses = addresses_for(state_->settings, route);
  state_->listener = {};
  BoundSocket bound = bind_socket(SOCK_STREAM, address_to_bind(addresses), state_->settings.ports);
  state_->listener = std::move(bound.socket);
  return {state_->context.self, as_advertised(state_->settings, addresses), bound.port};
}

void Mesh::join(JobId job, std::function<void(Token)> on_called) {
  state_->on_called = std::move(on_called);
  Way::Context& context = state_->context;
  if (const JobId earlier = std::exchange(context.job, job); earlier != 0 && earlier != job) {
    state_->peers.clear();
    state_->relays.clear();
    state_->own_frames.clear();
    state_->acceptor.reset();
  }
  if (!state_->listener || state_->acceptor) return;
  const auto is_for_us = [&context](const Hello& hello, const SocketAddress& /*local_end*/) {
    const MeshCall call = MeshCall::of(hello);
    return hello.purpose == Purpose::kMesh && call.job == context.job && call.to == context.self &&
           (call.sealing == context.sealing || call.from == kNoToken);
  };
  const auto on_failed = [&context](const Connection& connection) {
    const Token from = MeshCall::of(connection.handshake().hello()).from;
    if (connection.damaged() && from != kNoToken) context.on_damage(from);
  };
  state_->acceptor.emplace(context.loop, state_->listener, context.secret, state_->reserved_descriptors,
                           Acceptor::Handlers{is_for_us, std::bind_front(&State::accept, state_.get()), on_failed});
}

size_t Mesh::reserved_descriptors() const { return state_->reserved_descriptors; }

}  // namespace halyard::launcher::mesh
