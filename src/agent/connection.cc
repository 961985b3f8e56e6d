#include "agent/connection.h"

#include "agent/thresholds.h"
#include "memory/words.h"

namespace halyard {
namespace {

Duration backed_off(Duration first, int failures) {
  return std::min(first * (1 << std::min(failures, 10)), thresholds::kLongestReconnectDelay);
}

}  // namespace

Connection::Connection(const Shared& shared, Rank rank, const Endpoint& endpoint, size_t wanted_paths)
    : shared_(shared),
      rank_(rank),
      endpoint_(endpoint),
      wanted_paths_(wanted_paths),
      paths_(shared.path_shared, *this),
      link_(paths_, *this, shared.link_shared) {}

OperationId Connection::give_to_link(StreamId stream, const Operation& operation, Time now) {
  if (!link_.in_flight()) unacked_since_ = now;
  last_issued_ = now;
  flush_combined(now);
  combiner_.note(stream, operation);
  const PathSet::StillPayloads still(paths_, operation.is_still);
  return link_.issue(stream, operation, now);
}

void Connection::flush_combined(Time now) {
  combiner_.flush([&](StreamId stream, const Operation& combined) { link_.issue(stream, combined, now); });
}

void Connection::end_combining(Time now) {
  flush_combined(now);
  combiner_.end_run();
}

OperationId Connection::issue(StreamId stream, const Operation& operation, Time now) {
  const bool small = operation.source.size() <= kSmallPayloadBytes;
  const uint64_t burst = shared_.burst.on_operation(now);
  const bool hold = small && paths_.count() != 0 && batching_.should_hold(burst);
  // With no backlog every earlier operation has been admitted, so the newest one's id can stand for a combined put.
  if (hold && holds_batch() && !link_.backlogged() && combiner_.absorb(stream, operation))
    return link_.send_queue().next_operation_id() - 1;
  const OperationId operation_id = give_to_link(stream, operation, now);
  if (hold) {
    held_since_ = std::min(held_since_, now);
    return operation_id;
  }
  flush(now);
  shared_.burst.on_sent(halyard::now());
  return operation_id;
}

void Connection::add_to_batch(StreamId stream, const Operation& operation, Time now) {
  paths_.deferring_sends([&] { give_to_link(stream, operation, now); });
}

void Connection::flush(Time now) {
  held_since_ = kNever;
  if (paths_.flush(link_, now) || paths_.count() == 0) service(now);
}

void Connection::on_quiet(StreamId stream, Time now) {
  flush_combined(now);
  link_.on_quiet(stream, now);
  service(now);
}

void Connection::require_answer(Time now, Time owed_since) {
  if (link_.in_flight()) return;
  give_to_link(kMessageStream, {.header = {.kind = FrameKind::kWrite}}, now);
  note_progress(now);
  progressed_at_ = unacked_since_ = std::min(now, owed_since);
}

// To the peer, whose own TCP is content, this process only looks busy. So this end must be the one to find the cut.
bool Connection::follow_lost_answers(Time now) {
  const bool are_lost = !link_.in_flight() && last_heard() > now - 2 * thresholds::kReviewPeriod && timing_out();
  if (are_lost) require_answer(now);
  return are_lost;
}

void Connection::on_path(const Hello& hello, Fd socket, bool tcp, std::optional<Seals> seals, Time now) {
  const bool relayed = is_through_relay(hello.purpose);
  const bool own_call = hello.from.rank == shared_.self;
  if (own_call) --(relayed ? relay_connecting_ : connecting_);
  if (relayed) {
    relay_opened_at_ = now;
  } else {
    failed_connects_ = 0;
    if (paths_.count() != 0 && lacks_path()) note_replacement(now);
    if (own_call) connect_at_ = now;
  }
  opening_ = wants_untuned_path_ = false;
  // Both ends compute the same order: direct paths first, among those the lower rank's, and then the earliest.
  const uint32_t order =
      (relayed ? kRelayedOrder : 0) | uint32_t{hello.from.rank > hello.to.rank} << 16 | hello.ordinal;
  const uint64_t salt =
      (uint64_t{order} << 47) ^ (static_cast<uint64_t>(shared_.self) << 34) ^ (static_cast<uint64_t>(rank_) << 21);
  Path path(std::move(socket), tcp, shared_.settings, salt, shared_.path_shared.staging);
  if (seals) path.seal_with(std::move(*seals), shared_.path_shared.records);
  paths_.add(std::move(path), order, link_, !shared_.settings.impairment.any(), now);
  note_detour(now);
  paths_.throttle(throttled_);
  if (shared_.link_shared.loss.heavy()) paths_.tune_for_loss();
}

void Connection::note_replacement(Time now) {
  replacements_ = stalled_since() < replaced_at_ ? replacements_ + 1 : 0;
  replaced_at_ = now;
}

// If a new path has not helped, the next is unlikely to, and a full queue takes the handshakes in place of the data.
Time Connection::next_connect_at() const {
  if (paths_.count() == 0 || stalled_since() >= replaced_at_) return connect_at_;
  const int doublings = std::min(replacements_, thresholds::kMostDoublingsBetweenReplacements);
  return std::max(connect_at_, replaced_at_ + thresholds::kBetweenReplacements * (1 << doublings));
}

void Connection::on_connect_failed(const Hello& hello, bool refused, Time now) {
  if (refused && hello.sealing != Sealing::kNone) note_damage(now);  // within a host, only a stranger refuses
  if (is_through_relay(hello.purpose)) {
    --relay_connecting_;
    return;
  }
  --connecting_;
  connect_at_ = now + backed_off(thresholds::kReconnectAfterRefusal, failed_connects_);
}

void Connection::note_damage(Time now) {
  note_progress(now);
  damage_.note(stalled_since(), now);
  if (is_cut_by_damage(now)) connect_at_ = std::max(connect_at_, now + thresholds::kReconnectAfterDamage);
}

void Connection::close_paths() {
  for (const PathId path : paths_.open()) paths_.close(path, link_);
}

void Connection::review_paths(Time now) {
  combiner_.release_memory();
  paths_.follow_delivery(link_, stuck_since(), now);
  paths_.follow_answers(link_, now);
  note_detour(now);
  end_needless_calls(now);
  paths_.close_superseded(link_, now);
  const Time long_ago = now - (is_congested(now) ? 2 * kPatienceUnderCongestion : thresholds::kPathIdleTimeout);
  for (const PathId path : paths_.open()) {
    size_t better = 0;
    for (const PathId other : paths_.open())
      better += !link_.paths().is_suspect(other) && paths_.order(other) < paths_.order(path);
    const size_t enough = link_.paths().is_relayed(path) ? 1 : wanted_paths_;
    const bool spare = better >= enough && paths_.last_used(path) < long_ago;
    // Closing a path that is only slow would lose the part of a fragment that it has carried, and so would the next.
    const Time useless_since = std::max(link_.paths().suspect_since(path), paths_.last_carried(path, link_));
    if (spare || useless_since < long_ago) paths_.close(path, link_);
  }
  follow_relays(now);
  leave_relays(now);
  if (is_unanswered_behind_a_queue(now)) call_relay();

  wants_untuned_path_ = false;
  if (shared_.link_shared.loss.heavy())
    paths_.tune_for_loss();
  else if (stuck_since() >= now - kMaxAckDelay)
    replace_tuned_paths();
}

// Paths that were tuned for loss are closed only after a new one has opened, since a network that carries old
// connections may not admit new ones. Neither end closes the newest path, so they cannot close all between them.
void Connection::replace_tuned_paths() {
  PathMask tuned;
  bool replaced = false;
  for (const PathId path : paths_.open()) {
    if (paths_.tuned_for_loss(path))
      tuned.add(path);
    else
      replaced |= !link_.paths().is_suspect(path);
  }
  wants_untuned_path_ = tuned.count() != 0 && !replaced;
  if (replaced)
    for (const PathId path : tuned) paths_.close(path, link_);
}

// No more than the peer's window can be ahead of an acknowledgement, on each path. And a relay that passes nothing on
// soon takes nothing.
void Connection::follow_relays(Time now) {
  const uint64_t read = paths_.bytes_read_from_relays();
  const uint64_t before = std::exchange(relayed_at_review_, read);
  if (stuck_since() > std::exchange(reviewed_at_, now)) relayed_when_stuck_ = read;
  bool is_busy =
      read - before >= thresholds::kLeastBulkBytes && before < relayed_when_stuck_ + kWindowBytes * paths_.count();
  for (const PathId path : paths_.open())
    is_busy |= link_.paths().is_relayed(path) && paths_.bulk_delivered_at(path) == now;
  busy_reviews_ = is_busy ? busy_reviews_ + 1 : 0;
  if (is_busy) relay_busy_at_ = now;
  if (busy_reviews_ >= thresholds::kReviewsOfASlowRelay) relay_slow_at_ = now;
}

// On a full link two probes may have to be sent, and wait in its queue, before one is answered.
Duration Connection::silence_of_a_cut_on_a_full_link() const {
  return thresholds::kRelayAfterSilence + 2 * kProbeGapUnderCongestion + link_.congestion().round_trip();
}

void Connection::note_detour(Time now) {
  const bool has_relay = direct_paths() != paths_.open();
  if (has_relay && now < cut_until_) cut_until_ = now + thresholds::kCutMemory;
  link_.congestion().set_detour(now < cut_until_ ||
                                (has_relay && paths_.answered_directly_at() < now - silence_of_a_cut_on_a_full_link()));
}

void Connection::share_large_packets(LargePackets& of_host) {
  of_host.delivered_at = std::max({of_host.delivered_at, link_.large_packets().delivered_at(),
                                   delivered_directly_at() - thresholds::kReviewPeriod});
  of_host.arrived_at = std::max(of_host.arrived_at, paths_.received_slowly_at());
  link_.large_packets().on_arrival(of_host.arrived_at);
}

void Connection::on_large_packets_cut(Time now) {
  if (is_congested(now) && !throttled_ && direct_paths() == paths_.open()) call_relay();
  cut_until_ = now + thresholds::kCutMemory;
  note_detour(now);
}

// The first moments of congestion look like a cut, and draw calls that are of no use once it is known.
void Connection::end_needless_calls(Time now) {
  if (connecting_ + relay_connecting_ == 0 || !link_.congestion().is_slow(now) || !is_congested(now)) return;
  if (static_cast<size_t>(direct_paths().count()) < wanted_paths_ ||
      paths_.answered_directly_at() < now - thresholds::kReviewPeriod)
    return;
  shared_.owner.cancel_connects(*this);
  connecting_ = relay_connecting_ = 0;
  failed_connects_ = 0;
}

// Probes and small fragments would keep a relayed path from ever being idle.
void Connection::leave_relays(Time now) {
  const Time lately = now - thresholds::kReviewPeriod;
  if (direct_paths() == paths_.open() || damage_.is_recent(now)) return;
  bool works = is_congested(now) && paths_.answered_directly_at() > relay_opened_at_;
  if (now >= relay_opened_at_ + thresholds::kPathIdleTimeout && stuck_since() >= lately)
    for (const PathId path : direct_paths())
      works |= !link_.paths().is_suspect(path) && paths_.last_used(path) >= lately;
  for (const PathId path : paths_.open())
    if (works && link_.paths().is_relayed(path)) paths_.close(path, link_);
}

// The link asks for a new path after some round trips, which behind a full queue leaves a relay no time before the
// verdict. A queue alone seldom keeps every packet from the peer's machine for this long.
bool Connection::is_unanswered_behind_a_queue(Time now) const {
  const Time lately = now - (is_congested(now) ? silence_of_a_cut_on_a_full_link() : thresholds::kRelayAfterSilence);
  return stuck_since() < lately && !throttled_ && relay_connect_at_ == kNever && direct_paths() == paths_.open() &&
         (timing_out() || has_waited_for_ack(thresholds::kRelayAfterSilence, now)) &&
         paths_.answered_directly_at() < lately;
}

PathMask Connection::direct_paths() const {
  PathMask direct;
  for (const PathId path : paths_.open())
    if (!link_.paths().is_relayed(path)) direct.add(path);
  return direct;
}

void Connection::note_progress(Time now) {
  if (std::exchange(oldest_unacked_, link_.oldest()) != link_.oldest() || !link_.in_flight()) unacked_since_ = now;
  if (std::exchange(progress_, link_.progress()) != link_.progress()) progressed_at_ = now;
}

void Connection::service(Time now) {
  end_combining(now);
  if (holds_batch()) batching_.on_batch_sent(shared_.burst, held_since_, now);
  held_since_ = kNever;
  note_progress(now);
  paths_.close_superseded(link_, now);
  do {
    paths_.size_records(link_, now);
    link_.service(now);
  } while (paths_.flush(link_, now));
  wants_path_ = wants_path(now);
  if (wants_path_ && next_connect_at() <= now) start_connect(now);
  // A relay is no way round a full link at either end.
  const bool is_stuck = paths_.count() == 0 ? lacks_path() : lacks_path() && !is_congested(now);
  const bool wants_relay = !throttled_ && (is_stuck || new_paths_are_in_vain(now) || is_cut_by_damage(now));
  relay_connect_at_ = wants_relay ? std::min(relay_connect_at_, now + thresholds::kRelayAfter) : kNever;
  if (relay_connect_at_ <= now) start_relayed_connect(now);
}

Time Connection::due() const {
  const Time batch = holds_batch() ? held_since_ + thresholds::kLongestBatchHold : kNever;
  return std::min({link_.due(), paths_.due(), batch, wants_path_ ? next_connect_at() : kNever, relay_connect_at_});
}

Time Connection::host_last_heard(Time now) const {
  const bool all_were_direct = direct_paths() == paths_.open() && relay_opened_at_ < stuck_since();
  Time latest = all_were_direct ? last_heard() : Time();
  for (const PathId path : direct_paths()) latest = std::max(latest, now - paths_.host_silence(path));
  return latest;
}

bool Connection::timing_out() const {
  for (const PathId path : paths_.open())
    if (paths_.timing_out(path)) return true;
  return false;
}

bool Connection::has_waited_for_ack(Duration span, Time now) const {
  if (paths_.bulk_awaited_since() <= now - span) return true;
  for (const PathId path : paths_.open())
    if (paths_.waiting_for_ack(path) >= span) return true;
  return false;
}

bool Connection::throttle(bool on) {
  if (std::exchange(throttled_, on) == on) return false;
  paths_.throttle(on);
  return true;
}

bool Connection::lacks_path() const {
  return paths_.count() == 0 ? opening_ || link_.in_flight() : link_.in_flight() && link_.recovery().needs_new_path();
}

// A route that drops only large packets answers every call. So does a full queue, which takes a moment to be known.
bool Connection::new_paths_are_in_vain(Time now) const {
  return std::max(stalled_since(), paths_.delivered_directly_at()) < replaced_at_ &&
         stalled_since() < now - thresholds::kRelayAfter && !is_congested(now) && direct_paths() == paths_.open();
}

// A closed path is replaced only when there is something to send, so either end may close idle ones. Only the lower
// rank opens spare paths, or both ends would.
bool Connection::wants_path(Time now) const {
  if (connecting_ >= thresholds::kMaxConnecting) return false;
  if (lacks_path()) return true;
  if (paths_.count() == 0 || now - last_used() >= thresholds::kPathIdleTimeout) return false;
  const size_t direct = relay_opened_at_ == kLongAgo ? paths_.count() : direct_paths().count();
  if (direct != paths_.count() && damage_.is_recent(now)) return false;  // the relay is the way round it
  if ((wants_untuned_path_ || direct == 0) && connecting_ == 0) return true;
  return shared_.self < rank_ && direct + connecting_ < wanted_paths_;
}

void Connection::start_connect(Time now) {
  switch (shared_.owner.start_connect(*this, connects_)) {
    case ConnectResult::kPostponed:
      // This process is short of descriptors, so the peer's silence must not count against the peer.
      if (paths_.count() == 0 && connecting_ == 0) unacked_since_ = now;
      connect_at_ =
          now + (paths_.count() == 0 ? thresholds::kReconnectAfterShortage : thresholds::kLongestReconnectDelay);
      return;
    case ConnectResult::kRefused:
      connect_at_ = now + backed_off(thresholds::kReconnectAfterRefusal, failed_connects_);
      break;
    case ConnectResult::kStarted:
      connect_at_ = now + backed_off(thresholds::kReconnectAfterNoAnswer, static_cast<int>(connecting_++));
      break;
  }
  ++connects_;
  ++failed_connects_;
}

void Connection::start_relayed_connect(Time now) {
  relay_connect_at_ = now + thresholds::kRelayAfter;
  if (failed_connects_ != 0 || new_paths_are_in_vain(now) || is_cut_by_damage(now)) call_relay();
}

void Connection::call_relay() {
  if (relay_connecting_ >= thresholds::kMaxConnecting) return;
  relay_connecting_ += shared_.owner.start_relayed_connect(*this, relay_connects_++);
}

void Connection::on_ready(int descriptor, uint32_t events) {
  if (!link_.in_flight()) unacked_since_ = shared_.poll_began;  // what is read may draw a reply
  const bool was_damaged = paths_.on_ready(descriptor, events, link_, shared_.poll_began);
  if (link_.take_damage_notice() || was_damaged) note_damage(shared_.poll_began);
  // The puts that began a run may just have been acknowledged, and a quiet cannot see the rest in the combiner. This
  // cannot wait for `service`, since the poll may stop and release the lock before that.
  end_combining(shared_.poll_began);
  shared_.owner.needs_service(*this);
}

void Connection::store(std::byte* to, ByteView from) { store_whole_words(to, from); }

void Connection::scatter(std::byte* to, size_t stride, ByteView from, size_t block_bytes) {
  store_blocks(to, from.data(), {from.size() / block_bytes, block_bytes, stride, block_bytes});
}

void Connection::gather(ByteSpan to, const std::byte* from, size_t stride, size_t block_bytes) {
  store_blocks(to.data(), from, {to.size() / block_bytes, block_bytes, block_bytes, stride});
}

uint64_t Connection::update(std::byte* word, const Header& header) {
  return update_word(word, header.width, static_cast<halyard_atomic_op>(header.op), header.operand, header.extra);
}

}  // namespace halyard
