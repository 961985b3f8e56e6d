#include "path/switchboard.h"

#include <cerrno>

#include "path/tcp_facts.h"

namespace halyard {
namespace {

constexpr Duration kCallLifetime = 10s;
constexpr Duration kFairChance = 250ms;  // before a caller that knows the job's id loses its place to a newer one
constexpr Duration kListeningPause = 2ms;
constexpr int kAcceptsAtOnce = 16;

// A new socket always has room for the few bytes of a handshake.
bool send_all(const Fd& socket, ByteView bytes) {
  return bytes.empty() ||
         send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == static_cast<ssize_t>(bytes.size());
}

}  // namespace

Switchboard::Switchboard(const Setup& setup, Listeners& listeners, Poller& poller, Counters& counters, Client& client)
    : setup_(setup), listeners_(listeners), poller_(poller), counters_(counters), client_(client) {
  listen(true);
}

void Switchboard::dial(Fd socket, bool tcp, Identity to, Purpose purpose, uint16_t ordinal) {
  const Hello hello{.purpose = purpose, .ordinal = ordinal, .job = setup_.job, .from = setup_.self, .to = to};
  add({std::move(socket), tcp, true, now(), Handshake(setup_.secret, hello)});
}

void Switchboard::hang_up(Rank rank) {
  for (auto at = calls_.begin(); at != calls_.end();)
    at = at->second.dialled && at->second.handshake.hello().to.rank == rank ? end(at, Outcome::kDone) : std::next(at);
}

void Switchboard::for_each_timing_out(Time before, FunctionRef<void(Rank)> visit) const {
  for (const auto& [descriptor, call] : calls_)
    if (call.dialled && call.tcp && call.began < before && TcpFacts(call.socket).timing_out())
      visit(call.handshake.hello().to.rank);
}

void Switchboard::on_timer(Time now) {
  due_ = kNever;
  listen(true);
  for (auto at = calls_.begin(); at != calls_.end();) {
    const Time expiry = at->second.began + kCallLifetime;
    if (expiry > now) due_ = std::min(due_, expiry);
    at = expiry > now ? std::next(at) : end(at, Outcome::kFailed);
  }
}

void Switchboard::on_ready(int descriptor, uint32_t /*events*/) {
  if (descriptor == listeners_.tcp.get())
    accept_from(listeners_.tcp);
  else if (descriptor == listeners_.local.get())
    accept_from(listeners_.local);
  else
    advance(calls_.find(descriptor));
}

void Switchboard::accept_from(const Fd& listener) {
  for (int count = 0; count < kAcceptsAtOnce; ++count) {
    if (!make_room_for_caller()) return listen(false);
    Fd socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket && (errno == EMFILE || errno == ENFILE)) {
      listen(false);  // first, since the client may throw
      return client_.on_out_of_descriptors();
    }
    if (!socket) return;
    const int descriptor = socket.get();
    add({std::move(socket), &listener == &listeners_.tcp, false, now(), Handshake(setup_.secret)});
    advance(calls_.find(descriptor));
  }
}

// One of ours says hello at once, so a crowd of silent strangers only ever pushes out its own members.
bool Switchboard::make_room_for_caller() {
  if (calls_.size() - dialled_ < setup_.max_calls) return true;
  const auto merit = [](const Call& call) {
    return std::tuple(call.dialled, call.handshake.state() != Handshake::State::kWantsHello, call.began);
  };
  const auto least = std::min_element(calls_.begin(), calls_.end(),
                                      [&](const auto& a, const auto& b) { return merit(a.second) < merit(b.second); });
  const Call& call = least->second;
  if (call.handshake.state() != Handshake::State::kWantsHello && now() - call.began < kFairChance) return false;
  end(least, Outcome::kFailed);
  return true;
}

void Switchboard::listen(bool on) {
  if (!on) due_ = std::min(due_, now() + kListeningPause);
  if (std::exchange(listening_, on) == on) return;
  for (const Fd* listener : {&listeners_.tcp, &listeners_.local})
    poller_.watch(*listener, on ? uint32_t{EPOLLIN} : 0, *this);
}

void Switchboard::add(Call call) {
  poller_.watch(call.socket, call.dialled ? EPOLLOUT : EPOLLIN, *this);
  dialled_ += call.dialled;
  due_ = std::min(due_, call.began + kCallLifetime);
  calls_.emplace(call.socket.get(), std::move(call));
}

void Switchboard::advance(Calls::iterator at) {
  Outcome outcome = shake_hands(at->second);
  if (outcome == Outcome::kDone) outcome = conclude(at->second);
  if (outcome != Outcome::kPending) end(at, outcome);
}

Switchboard::Outcome Switchboard::shake_hands(Call& call) {
  Handshake& handshake = call.handshake;
  if (call.dialled && !call.hello_sent) {
    if (!send_all(call.socket, bytes_of(handshake.hello())))
      return would_block() ? Outcome::kPending : Outcome::kFailed;
    call.hello_sent = true;
    poller_.watch(call.socket, EPOLLIN, *this);
    return Outcome::kPending;
  }
  for (ByteSpan space; !(space = handshake.space()).empty();) {
    const ssize_t count = recv(call.socket.get(), space.data(), space.size(), 0);
    if (count <= 0) return count < 0 && would_block() ? Outcome::kPending : Outcome::kFailed;
    const ByteView answer = handshake.received(count);
    const bool misdirected = handshake.state() == Handshake::State::kWantsProof &&
                             (handshake.hello().job != setup_.job || handshake.hello().to != setup_.self);
    if (misdirected || !send_all(call.socket, answer)) return Outcome::kFailed;
  }
  return handshake.state() == Handshake::State::kProven ? Outcome::kDone : Outcome::kFailed;
}

Switchboard::Outcome Switchboard::conclude(Call& call) {
  const Hello& hello = call.handshake.hello();
  if (hello.purpose == Purpose::kFrames) {
    client_.on_path(hello, call.socket, call.tcp);
    return Outcome::kDone;
  }
  if (hello.purpose != Purpose::kAttach || call.tcp) return Outcome::kFailed;

  if (!call.dialled) {
    const auto gate = client_.on_attach(hello.from, peer_pid(call.socket));
    return gate && send_with_descriptor(call.socket, bytes_of(*gate), setup_.heap) ? Outcome::kDone : Outcome::kFailed;
  }
  uint32_t gate = 0;
  Fd heap;
  const ssize_t count = receive_with_descriptor(call.socket, writable_bytes_of(gate), heap);
  if (count < 0 && would_block()) return Outcome::kPending;
  if (count == sizeof gate && !heap) client_.on_out_of_descriptors();
  if (count != sizeof gate || !heap) return Outcome::kFailed;
  client_.on_granted(hello.to, heap, gate);
  return Outcome::kDone;
}

Switchboard::Calls::iterator Switchboard::end(Calls::iterator at, Outcome outcome) {
  const Call& call = at->second;
  if (call.socket) poller_.forget(call.socket);
  dialled_ -= call.dialled;
  if (outcome == Outcome::kFailed)
    call.dialled ? client_.on_dial_failed(call.handshake.hello()) : counters_.rejected.add();
  return calls_.erase(at);
}

}  // namespace halyard
