#include "agent/path_set.h"

namespace halyard {
namespace {

constexpr size_t kWorthLanding = 32 * kKiB;  // copying any less is cheaper than the system calls that would avoid it
// These reads take little, in case the next frame is a strip that can go straight to its place.
constexpr size_t kFirstRead = kWorthLanding + sizeof(Header);
constexpr size_t kAfterLanding = 2 * kKiB;
constexpr int kReadsAtOnce = 8;  // so that one busy peer cannot starve the others

}  // namespace

PathSet::~PathSet() {
  for (const PathId path : open_) release(path);
  quay_.depot.retire();  // the link's blocks have come back unacknowledged, and the peer may yet read them
}

void PathSet::add(Path path, uint32_t order, Link& link, bool reliable, Time now) {
  const auto idleness = [](const std::optional<Slot>& slot) { return slot ? slot->last_used : Time::min(); };
  const auto slot = std::min_element(slots_.begin(), slots_.end(),
                                     [&](const auto& a, const auto& b) { return idleness(a) < idleness(b); });
  const auto id = static_cast<PathId>(slot - slots_.begin());
  if (open_.has(id)) close(id, link);

  quay_.poller.watch(path.socket(), EPOLLIN, handler_);
  const Receipt first = path.receipt();
  link.set_packet_bytes(first.near() ? 0 : first.packet_bytes);  // close by, a packet costs less than a system call
  slot->emplace(Slot{std::move(path), order, now});
  open_.add(id);
  ++quay_.open_paths;
  quay_.counters.paths_opened.add();
  last_heard_ = now;
  link.on_path_up(id, order, reliable);
}

void PathSet::close(PathId path, Link& link) {
  release(path);
  link.on_path_down(path);
}

void PathSet::release(PathId path) {
  quay_.poller.forget(slots_[path]->path.socket());
  slots_[path]->path.hang_up();
  slots_[path].reset();
  open_.remove(path);
  --quay_.open_paths;
  quay_.counters.paths_closed.add();
}

void PathSet::on_ready(int descriptor, uint32_t events, Link& link, Time now) {
  for (const PathId path : open_) {
    if (slots_[path]->path.socket().get() != descriptor) continue;
    if (events & EPOLLOUT) slots_[path]->path.flush();
    try {
      if (events & ~EPOLLOUT) read(path, link, now);
    } catch (const MalformedFrame&) {
      quay_.counters.rejected.add();
      close(path, link);
    }
    return;
  }
}

void PathSet::read(PathId id, Link& link, Time now) {
  Path& path = slots_[id]->path;
  size_t appetite = kFirstRead;
  Header header;
  if (std::exchange(slots_[id]->carried_bulk, false) && link.payload_to_come(id) == 0)
    link.on_bytes(id, bytes_of(header).first(path.peek(writable_bytes_of(header))), now);
  for (int reads = 0; reads < kReadsAtOnce; ++reads) {
    const ByteSpan place =
        link.payload_to_come(id) >= kWorthLanding ? (++quay_.landings, link.landing(id, path.readable())) : ByteSpan();
    const ByteSpan scratch(quay_.scratch.get(), place.empty() ? appetite : kAfterLanding);
    const size_t count = place.empty() ? path.receive(scratch) : path.receive(place, scratch);
    if (quay_.landings.load(std::memory_order_relaxed) % 2) ++quay_.landings;
    if (count == 0) return;

    last_heard_ = slots_[id]->last_used = now;
    const size_t landed = std::min(count, place.size());
    slots_[id]->carried_bulk |= landed != 0 || count == scratch.size();
    if (landed != 0) link.on_landed(id, landed);
    link.on_bytes(id, scratch.first(count - landed), now);
    if (count < place.size() + scratch.size()) return;
    appetite = Quay::kScratchBytes;
  }
}

void PathSet::send(PathId path, const Header& header, ByteView payload) {
  if (quay_.lossy) slots_[path]->path.expect_loss();
  slots_[path]->path.send(bytes_of(header), payload, holding_);
}

Receipt PathSet::receipt(PathId path) {
  const Receipt receipt = slots_[path]->path.receipt();
  quay_.lossy |= slots_[path]->path.expects_loss() && receipt.near();
  return receipt;
}

Block PathSet::stage(size_t bytes) {
  return count() != 0 && slots_[*open_.begin()]->path.is_tcp() ? quay_.depot.take(bytes) : Block();
}

bool PathSet::overflowing() const {
  for (const PathId path : open_)
    if (slots_[path]->path.overflowing()) return true;
  return false;
}

void PathSet::give_way(bool on) {
  for (const PathId path : open_) slots_[path]->path.give_way(on);
}

bool PathSet::blocked() const {
  for (const PathId path : open_)
    if (!ready(path)) return true;
  return false;
}

void PathSet::holding_frames(FunctionRef<void()> sending) {
  holding_ = true;
  try {
    sending();
  } catch (...) {
    holding_ = false;
    throw;
  }
  holding_ = false;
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
    } else if (std::exchange(slot.awaits_room, slot.path.blocked()) != slot.path.blocked()) {
      quay_.poller.watch(slot.path.socket(), slot.awaits_room ? EPOLLIN | EPOLLOUT : EPOLLIN, handler_);
    }
  }
  return closed;
}

Time PathSet::due() const {
  Time due = kNever;
  for (const PathId path : open_) due = std::min(due, slots_[path]->path.due());
  return due;
}

}  // namespace halyard
