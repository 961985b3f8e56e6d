#include "path/connection_manager.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/limits.h"
#include "path/tcp_info.h"
#include "path/unproven.h"

namespace halyard {

ConnectionManager::ConnectionManager(const Setup& setup, Listeners& listeners, Poller& poller, Counters& counters,
                                     Client& client)
    : setup_(setup), listeners_(listeners), poller_(poller), counters_(counters), client_(client) {
  listen(true);
}

ConnectionManager::~ConnectionManager() {
  for (auto& [descriptor, pending] : pending_) pending.close();
}

void ConnectionManager::PendingConnection::close() {
  if (socket && !tcp && !handshake.proven()) close_unproven(std::move(socket));
}

void ConnectionManager::start_connect(Fd socket, bool tcp, Identity to, Purpose purpose, uint16_t ordinal,
                                      Sealing sealing) {
  const Hello hello{
      .purpose = purpose, .ordinal = ordinal, .job = setup_.job, .from = setup_.self, .to = to, .sealing = sealing};
  add({std::move(socket), tcp, true, now(), HandshakePump(Handshake(setup_.secret, hello))});
}

void ConnectionManager::cancel_connects(Rank rank) {
  for (auto at = pending_.begin(); at != pending_.end();)
    at = at->second.calls(rank) ? end(at, Outcome::kDone) : std::next(at);
}

void ConnectionManager::for_each_timing_out(Time before, FunctionRef<void(Rank)> visit) const {
  for (const auto& [descriptor, pending] : pending_)
    if (pending.outgoing && pending.tcp && pending.began < before && TcpInfo(pending.socket).timing_out())
      visit(pending.handshake.hello().to.rank);
}

std::vector<Identity> ConnectionManager::unanswered_callers(Time before) const {
  std::vector<Identity> callers;
  for (const auto& [descriptor, pending] : pending_)
    if (pending.tcp && pending.began < before && pending.handshake.state() == Handshake::State::kWantsProof &&
        pending.handshake.hello().job == setup_.job && TcpInfo(pending.socket).overdue())
      callers.push_back(pending.handshake.hello().from);
  return callers;
}

bool ConnectionManager::only_awaits_process(Rank rank, Time before) const {
  bool any = false;
  for (const auto& [descriptor, pending] : pending_) {
    if (!pending.calls(rank) || pending.is_relayed()) continue;
    const TcpInfo facts(pending.socket);
    if (pending.began < before && (facts.connecting() || facts.overdue())) return false;
    any |= facts.established();
  }
  return any;
}

Time ConnectionManager::PendingConnection::due() const {
  return began + (outgoing && tcp && !is_kept ? kUnansweredCallTimeout : kHandshakeTimeout);
}

// A relay's kernel answers though the relay is paused, or cannot reach the peer.
bool ConnectionManager::has_expired(PendingConnection& pending, Time now) const {
  if (now < pending.due()) return false;
  pending.is_kept = true;
  if (now >= pending.due()) return true;
  const auto is_older_like_it = [&](const auto& entry) {
    const PendingConnection& other = entry.second;
    return other.calls(pending.handshake.hello().to.rank) && other.is_relayed() == pending.is_relayed() &&
           other.began < pending.began;
  };
  return (pending.is_relayed() || TcpInfo(pending.socket).connecting()) &&
         std::ranges::any_of(pending_, is_older_like_it);
}

void ConnectionManager::on_timer(Time now) {
  due_ = kNever;
  listen(true);
  for (auto at = pending_.begin(); at != pending_.end();) {
    const bool expired = has_expired(at->second, now);
    if (!expired) due_ = std::min(due_, at->second.due());
    at = expired ? end(at, Outcome::kFailed) : std::next(at);
  }
}

void ConnectionManager::on_ready(int descriptor, uint32_t /*events*/) {
  if (descriptor == listeners_.tcp.get())
    accept_from(listeners_.tcp);
  else if (descriptor == listeners_.local.get())
    accept_from(listeners_.local);
  else
    advance(pending_.find(descriptor));
}

void ConnectionManager::accept_from(const Fd& listener) {
  for (int count = 0; count < kMaxAcceptsPerPoll; ++count) {
    if (!make_room_for_incoming()) return listen(false);
    const auto accept = [&] { return Fd(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)); };
    Fd socket = accept();
    if (!socket && (errno == EMFILE || errno == ENFILE)) {
      if (drop_silent_caller()) continue;
      if (const BorrowedDescriptors borrowed; !(socket = accept()) && errno == EAGAIN) return;
      if (!socket) {
        listen(false);  // first, since the client may throw
        return client_.on_out_of_descriptors();
      }
    }
    if (!socket) return;
    const int descriptor = socket.get();
    // The kernel gives out the lowest free number, so a high one means that few are left.
    few_descriptors_ = descriptor + setup_.max_pending >= static_cast<size_t>(sysconf(_SC_OPEN_MAX));
    add({std::move(socket), &listener == &listeners_.tcp, false, now(), HandshakePump(Handshake(setup_.secret))});
    advance(pending_.find(descriptor));
  }
}

// When too many handshakes are pending, the oldest that has sent no hello is dropped. A member of the job sends its
// hello at once, so a flood of silent connections displaces only its own.
bool ConnectionManager::make_room_for_incoming() {
  const size_t most = few_descriptors_ ? std::min(setup_.max_pending, kMaxPendingWhenShort) : setup_.max_pending;
  while (pending_.size() - outgoing_ >= most) {
    if (drop_silent_caller()) continue;
    const auto oldest = oldest_incoming();
    if (oldest == pending_.end() || now() - oldest->second.began < kHandshakeGracePeriod) return false;
    end(oldest, Outcome::kFailed);
  }
  return true;
}

bool ConnectionManager::drop_silent_caller() {
  const auto oldest = oldest_incoming();
  if (oldest == pending_.end() || oldest->second.handshake.state() != Handshake::State::kWantsHello) return false;
  end(oldest, Outcome::kFailed);
  return true;
}

// Those that have sent no hello come first.
ConnectionManager::PendingConnections::iterator ConnectionManager::oldest_incoming() {
  const auto least = std::ranges::min_element(pending_, {}, [](const auto& entry) {
    const PendingConnection& pending = entry.second;
    return std::tuple(pending.outgoing, pending.handshake.state() != Handshake::State::kWantsHello, pending.began);
  });
  return least == pending_.end() || least->second.outgoing ? pending_.end() : least;
}

void ConnectionManager::listen(bool on) {
  if (!on) due_ = std::min(due_, now() + kAcceptPause);
  if (std::exchange(listening_, on) == on) return;
  for (const Fd* listener : {&listeners_.tcp, &listeners_.local})
    poller_.watch(*listener, on ? uint32_t{EPOLLIN} : 0, *this);
}

void ConnectionManager::add(PendingConnection pending) {
  // Otherwise a read discards an out-of-band byte, with a descriptor that receive_only_bytes was not shown.
  if (!pending.tcp) set_option(pending.socket, SOL_SOCKET, SO_OOBINLINE, 1);
  const PendingConnection& added = pending_.emplace(pending.socket.get(), std::move(pending)).first->second;
  outgoing_ += added.outgoing;
  due_ = std::min(due_, added.due());
  poller_.watch(added.socket, added.outgoing ? EPOLLOUT : EPOLLIN, *this);  // last, so that each event finds its entry
}

// An exception ends this process's part in the job, but not its polling. No step of a handshake may be taken twice.
void ConnectionManager::advance(PendingConnections::iterator at) {
  Outcome outcome = Outcome::kPending;
  try {
    outcome = shake_hands(at->second);
    if (outcome == Outcome::kDone) outcome = conclude(at->second);
  } catch (...) {
    poller_.forget(at->first);  // the client may have taken the socket, and closed it
    end(at, Outcome::kDone);
    throw;
  }
  if (outcome != Outcome::kPending) end(at, outcome);
}

ConnectionManager::Outcome ConnectionManager::shake_hands(PendingConnection& pending) {
  const bool was_writing = pending.handshake.wants_to_write();
  const HandshakePump::Result result = pending.handshake.pump(
      pending.socket, [&](const Hello& hello) { return hello.job == setup_.job && hello.to == setup_.self; });
  if (result != HandshakePump::Result::kPending)
    return result == HandshakePump::Result::kProven ? Outcome::kDone : Outcome::kFailed;
  if (was_writing && !pending.handshake.wants_to_write()) poller_.watch(pending.socket, EPOLLIN, *this);
  return Outcome::kPending;
}

ConnectionManager::Outcome ConnectionManager::conclude(PendingConnection& pending) {
  const Hello& hello = pending.handshake.hello();
  if (hello.purpose == Purpose::kRelay && pending.outgoing) {
    Hello to_peer = hello;
    to_peer.purpose = Purpose::kRelayedFrames;
    pending.handshake = HandshakePump(Handshake(setup_.secret, to_peer));
    poller_.watch(pending.socket, EPOLLOUT, *this);
    return Outcome::kPending;
  }
  if (hello.purpose == Purpose::kFrames || hello.purpose == Purpose::kRelayedFrames) {
    const bool is_sealed = hello.sealing != Sealing::kNone;
    if (is_sealed && hello.sealing != setup_.sealing) return Outcome::kFailed;
    client_.on_path(hello, pending.socket, pending.tcp,
                    is_sealed ? std::optional(pending.handshake.take_seals()) : std::nullopt);
    return Outcome::kDone;
  }
  if (hello.purpose != Purpose::kAttach || pending.tcp) return Outcome::kFailed;
  // A descriptor that is passed is lost unless there is room for it when it is read.
  std::optional<BorrowedDescriptors> borrowed;
  if (!Fd(fcntl(pending.socket.get(), F_DUPFD_CLOEXEC, 0))) borrowed.emplace();
  return pending.outgoing ? take_heap(pending) : grant_heap(pending);
}

// A writer that has no mapping handle just hangs up.
ConnectionManager::Outcome ConnectionManager::grant_heap(PendingConnection& pending) {
  const Identity writer = pending.handshake.hello().from;
  if (!std::exchange(pending.granted, true)) {
    const auto writer_guard = client_.on_attach(writer, peer_pid(pending.socket));
    return writer_guard && send_with_descriptor(pending.socket, bytes_of(*writer_guard), setup_.heap)
               ? Outcome::kPending
               : Outcome::kFailed;
  }
  uint32_t writer_guard = 0;
  Fd handle;
  if (receive_with_descriptor(pending.socket, writable_bytes_of(writer_guard), handle) < 0 && would_block())
    return Outcome::kPending;
  if (handle) client_.on_mapping_handle(writer, std::move(handle));
  return Outcome::kDone;
}

ConnectionManager::Outcome ConnectionManager::take_heap(PendingConnection& pending) {
  uint32_t writer_guard = 0;
  Fd heap;
  const ssize_t count = receive_with_descriptor(pending.socket, writable_bytes_of(writer_guard), heap);
  if (count < 0 && would_block()) return Outcome::kPending;
  if (count == sizeof writer_guard && !heap) client_.on_out_of_descriptors();
  if (count != sizeof writer_guard || !heap) return Outcome::kFailed;
  if (setup_.mapping_handle) send_with_descriptor(pending.socket, bytes_of(writer_guard), setup_.mapping_handle);
  client_.on_granted(pending.handshake.hello().to, heap, writer_guard);
  return Outcome::kDone;
}

ConnectionManager::PendingConnections::iterator ConnectionManager::end(PendingConnections::iterator at,
                                                                       Outcome outcome) {
  const auto ended = pending_.extract(at++);  // first, since the client may throw
  PendingConnection& pending = ended.mapped();
  if (pending.socket) {
    poller_.forget(pending.socket);
    shutdown(pending.socket.get(), SHUT_RDWR);  // a child that the program has forked may hold it open
  }
  pending.close();
  outgoing_ -= pending.outgoing;
  const bool refused = pending.handshake.state() == Handshake::State::kRefused;
  if (outcome == Outcome::kFailed)
    pending.outgoing ? client_.on_connect_failed(pending.handshake.hello(), refused) : counters_.rejected.add();
  return at;
}

}  // namespace halyard
