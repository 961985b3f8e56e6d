#include "agent/path_set.h"

namespace halyard {

PathSet::~PathSet() {
  for (const PathId path : open_) release(path);
  // The link has freed its staging blocks unacknowledged, and the kernel may still send from them.
  path_shared_.staging.retire();
}

void PathSet::add(Path path, uint32_t order, Link& link, bool reliable, Time now) {
  const auto idleness = [](const std::optional<Slot>& slot) { return slot ? slot->last_used : Time::min(); };
  const auto slot = std::min_element(slots_.begin(), slots_.end(),
                                     [&](const auto& a, const auto& b) { return idleness(a) < idleness(b); });
  const auto id = static_cast<PathId>(slot - slots_.begin());
  if (open_.has(id)) close(id, link);

  path_shared_.poller.watch(path.socket(), EPOLLIN, handler_);
  const PathStats first = path.stats();
  const size_t packet_bytes = first.min_round_trip > kNearRoundTrip ? first.packet_bytes : 0;
  link.set_packet_bytes(packet_bytes - (path.is_sealed() ? std::min(packet_bytes, kRecordOverhead) : 0));
  slot->emplace(Slot{std::move(path), order, now, {packet_bytes, first.min_round_trip}});
  (*slot)->is_far = first.min_round_trip > kNearRoundTrip;
  open_.add(id);
  ++path_shared_.open_paths;
  path_shared_.counters.paths_opened.add();
  last_heard_ = now;
  link.on_path_up(id, order, reliable);
  if (link.paths().is_relayed(id)) return;
  (*slot)->packets_confirmed = (*slot)->path.delivery().packets_confirmed;
  answered_directly_at_ = now;
}

void PathSet::close(PathId path, Link& link) {
  if (link.has_sent_on(path) || link.recovery().has_been_copied(path)) {
    slots_[path]->path.abort();
    broke_at_ = now();
  }
  release(path);
  link.on_path_down(path);
}

// Not at once: where nothing gets through, the failure detector must see TCP time out.
void PathSet::close_superseded(Link& link, Time now) {
  for (const PathId path : open_) {
    if (!link.recovery().has_been_copied(path) || count() == 1) continue;
    const bool bytes_pass = link.congestion().holds(now) || delivered_directly_at_ > now - thresholds::kReviewPeriod;
    if (bytes_pass || link.recovery().is_superseded(path)) close(path, link);
  }
}

void PathSet::size_records(const Link& link, Time now) {
  for (const PathId path : open_)
    if (link.recovery().has_been_copied(path)) broke_at_ = now;
  const bool are_short = broke_at_ > now - kBreakMemory || link.congestion().holds(now);
  for (const PathId path : open_) slots_[path]->path.use_short_records(are_short);
}

void PathSet::release(PathId path) {
  path_shared_.poller.forget(slots_[path]->path.socket());
  slots_[path]->path.hang_up();
  slots_[path].reset();
  open_.remove(path);
  --path_shared_.open_paths;
  path_shared_.counters.paths_closed.add();
}

bool PathSet::on_ready(int descriptor, uint32_t events, Link& link, Time now) {
  for (const PathId path : open_) {
    Slot& slot = *slots_[path];
    if (slot.path.socket().get() != descriptor) continue;
    if (events & EPOLLOUT) slot.path.flush();
    if (!(events & ~EPOLLOUT) || slot.read_delay.should_wait([&] { return slot.path.readable(); }, now)) break;
    try {
      const bool within_frame = is_within_frame(path, link);
      const std::optional<size_t> bytes = slot.path.is_sealed() ? read_sealed(path, link, now) : read(path, link, now);
      if (!bytes) {
        path_shared_.counters.damaged_records.add();
        link.on_damaged_record();
        close(path, link);
        return true;
      }
      if (link.paths().is_relayed(path)) bytes_read_from_relays_ += *bytes;
      slot.read_delay.on_read(*bytes, within_frame);
      if (slot.read_within_frames) *slot.read_within_frames += *bytes;
      if (!is_within_frame(path, link)) slot.read_within_frames.reset();
    } catch (const MalformedFrame&) {
      path_shared_.counters.rejected.add();
      close(path, link);
    }
    break;
  }
  return false;
}

bool PathSet::is_within_frame(PathId path, const Link& link) const {
  return link.payload_to_come(path) != 0 || slots_[path]->path.within_record();
}

std::optional<size_t> PathSet::read_sealed(PathId id, Link& link, Time now) {
  size_t total = 0;
  for (bool more = true; more && total < thresholds::kMaxSealedBytesPerPoll;) {
    const Path::Reading reading =
        slots_[id]->path.receive_records([&](ByteView content) { link.on_bytes(id, content, now); });
    if (reading.damaged) return std::nullopt;
    total += reading.bytes;
    more = reading.may_have_more;
  }
  if (total != 0) last_heard_ = slots_[id]->last_used = now;
  return total;
}

size_t PathSet::read(PathId id, Link& link, Time now) {
  Path& path = slots_[id]->path;
  // The first read takes one frame that is not worth placing directly, and little of one that is.
  size_t read_bytes = thresholds::kDirectReadMinBytes + sizeof(Header);
  Header header;
  if (std::exchange(slots_[id]->last_read_was_bulk, false) && link.payload_to_come(id) == 0)
    link.on_bytes(id, bytes_of(header).first(path.peek(writable_bytes_of(header))), now);
  size_t total = 0;
  for (int reads = 0; reads < thresholds::kMaxReadsPerPoll; ++reads) {
    const ByteSpan place = link.payload_to_come(id) >= thresholds::kDirectReadMinBytes
                               ? (++path_shared_.direct_reads, link.direct_target(id, path.readable()))
                               : ByteSpan();
    const ByteSpan scratch(path_shared_.scratch.get(), place.empty() ? read_bytes : thresholds::kReadAfterDirectBytes);
    const size_t count = place.empty() ? path.receive(scratch) : path.receive(place, scratch);
    if (path_shared_.direct_reads.load(std::memory_order_relaxed) % 2) ++path_shared_.direct_reads;
    if (count == 0) break;

    total += count;
    last_heard_ = slots_[id]->last_used = now;
    const size_t placed = std::min(count, place.size());
    slots_[id]->last_read_was_bulk |= placed != 0 || count == scratch.size();
    if (placed != 0) link.on_placed(id, placed);
    link.on_bytes(id, scratch.first(count - placed), now);
    if (count < place.size() + scratch.size()) break;
    read_bytes = thresholds::kReadBufferBytes;
  }
  return total;
}

void PathSet::send(PathId path, const Header& header, ByteView payload) {
  Slot& slot = *slots_[path];
  if ((header.flags & Header::kInTurn) && slot.is_far) slot.path.keep_holding_acks(now());
  slot.path.send(bytes_of(header), payload, deferring_, payloads_are_still_);
}

PathStats PathSet::stats(PathId path) { return slots_[path]->path.stats(); }

PooledBuffer PathSet::stage(size_t bytes, bool borrowed) {
  if (deferring_) return {};  // a staged frame is sent by sendfile, which cannot join a SendBatch
  if (count() == 0) return {};
  if (const Path& path = slots_[*open_.begin()]->path; !path.is_tcp() || path.is_sealed()) return {};
  return borrowed ? path_shared_.staging.take_for_borrowed(bytes, now()) : path_shared_.staging.take(bytes);
}

// A packet that is lost stalls a frame once. On a slow path it is incomplete at two reviews, and grows between them.
bool PathSet::is_receiving_slowly(PathId path, const Link& link) {
  const std::optional<size_t> next = is_within_frame(path, link) ? std::optional<size_t>(0) : std::nullopt;
  const size_t bytes = std::exchange(slots_[path]->read_within_frames, next).value_or(0);
  return bytes >= thresholds::kLeastBulkBytes && bytes < kMaxPayload;
}

void PathSet::follow_delivery(Link& link, Time stuck_since, Time now) {
  for (const PathId path : open_) {
    if (!is_receiving_slowly(path, link) || link.paths().is_relayed(path)) continue;
    link.congestion().on_slow_path(slots_[path]->path.delivery().round_trip, now);
    received_slowly_at_ = slots_[path]->last_used;
  }

  const Time awaited_since = std::exchange(bulk_awaited_since_, kNever);
  if (stuck_since >= now - thresholds::kReviewPeriod) return;
  bool in_flight = false;
  bool delivered = false;
  for (const PathId path : open_) {
    Slot& slot = *slots_[path];
    const Path::Delivery delivery = slot.path.delivery();
    const uint64_t bytes = delivery.bytes_acked - std::exchange(slot.bytes_acked, delivery.bytes_acked);
    const uint64_t written = delivery.bytes_acked + delivery.bytes_in_flight + delivery.bytes_unsent;
    const bool is_behind = delivery.bytes_acked < std::exchange(slot.bytes_written, written) && !delivery.awaits_reader;
    in_flight |= delivery.bytes_in_flight >= thresholds::kLeastBulkBytes;
    if (std::exchange(slot.sampled_at, now) < stuck_since || bytes < thresholds::kLeastBulkBytes) continue;
    delivered = true;
    slot.last_used = slot.delivered_at = now;
    patience_ = std::min(thresholds::kRoundTripsOfPatience * delivery.round_trip, thresholds::kPathIdleTimeout);
    patient_until_ = now + thresholds::kPathIdleTimeout;
    if (link.paths().is_relayed(path)) continue;
    delivered_directly_at_ = now;
    if (is_behind) link.congestion().on_slow_path(delivery.round_trip, now);
  }
  if (in_flight) bulk_awaited_since_ = delivered ? now : std::min(awaited_since, now);
}

void PathSet::follow_answers(const Link& link, Time now) {
  for (const PathId path : open_) {
    if (link.paths().is_relayed(path)) continue;
    Slot& slot = *slots_[path];
    const uint32_t confirmed = slot.path.delivery().packets_confirmed;
    if (std::exchange(slot.packets_confirmed, confirmed) != confirmed) answered_directly_at_ = now;
  }
}

Time PathSet::last_carried(PathId path, const Link& link) const {
  return is_within_frame(path, link) ? slots_[path]->last_used : slots_[path]->delivered_at;
}

bool PathSet::overflowing() const {
  for (const PathId path : open_)
    if (slots_[path]->path.overflowing()) return true;
  return false;
}

void PathSet::throttle(bool on) {
  for (const PathId path : open_) slots_[path]->path.throttle(on);
}

void PathSet::tune_for_loss() {
  for (const PathId path : open_) slots_[path]->path.tune_for_loss();
}

bool PathSet::blocked() const {
  for (const PathId path : open_)
    if (!ready(path)) return true;
  return false;
}

void PathSet::deferring_sends(FunctionRef<void()> sending) {
  deferring_ = true;
  try {
    sending();
  } catch (...) {
    deferring_ = false;
    throw;
  }
  deferring_ = false;
}

void PathSet::list_dirty(std::vector<Path*>& paths) {
  for (const PathId id : open_)
    if (Path& path = slots_[id]->path; path.dirty() && !path.broken()) paths.push_back(&path);
}

bool PathSet::flush(Link& link, Time now) {
  bool closed = false;
  for (const PathId id : open_) {
    Slot& slot = *slots_[id];
    slot.path.on_timer(now);
    if (slot.path.dirty()) slot.path.flush();
    if (slot.path.broken()) {
      close(id, link);
      closed = true;
    } else {
      update_events(slot, now);
    }
  }
  return closed;
}

// While its read is delayed, a socket is reported only when more arrives. Afterwards it is reported again if it holds
// anything, so no byte can be overlooked.
void PathSet::update_events(Slot& slot, Time now) {
  uint32_t events = EPOLLIN;
  if (slot.path.blocked()) events |= EPOLLOUT;
  if (slot.read_delay.is_waiting(now)) events |= EPOLLET;
  if (std::exchange(slot.events, events) != events) path_shared_.poller.watch(slot.path.socket(), events, handler_);
}

Time PathSet::due() const {
  Time due = kNever;
  for (const PathId path : open_) {
    const Slot& slot = *slots_[path];
    due = std::min({due, slot.path.due(), slot.events & EPOLLET ? slot.read_delay.due() : kNever});
  }
  return due;
}

}  // namespace halyard
