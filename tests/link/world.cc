#include "link/world.h"

namespace halyard::sim {
namespace {

// The window's worth, once more for duplicates, and as much again for copies and acknowledgements.
constexpr size_t kMaxBacklog = 4 * kWindowBytes;
constexpr Duration kTimeOfAStep = 1us;

}  // namespace

Process::Process(World& world, int side, Sequence first)
    : world_(world), side_(side), link_(*this, *this, link_shared_, first) {}

Record& Process::issue(StreamId stream, Epoch epoch, const Intent& intent, Record* after) {
  Record& record = world_.checker.add(intent);
  record.from = side_;
  record.stream = stream;
  record.epoch = epoch;
  record.after = after;
  record.operation_id = link_.issue(stream, world_.checker.prepare(record), world_.now);
  incomplete_[stream].push_back(&record);
  return record;
}

bool Process::admitted(Record& record) {
  if (!link_.send_queue().admitted(record.stream, record.operation_id)) return false;
  if (!record.blocking) return true;
  copied_bytes_ += record.source.size();
  if (copied_bytes_ > world_.side(1 - side_).counters().bytes_received.get() + kWindowBytes)
    throw Violation("Memory: the link holds copies of more than a window");
  ContractChecker::release_source(record);
  return true;
}

bool Process::answered(Record& record) {
  if (!link_.send_queue().answered(record.stream, record.operation_id)) return false;
  world_.checker.complete(record);
  return true;
}

OperationId Process::begin_quiet(StreamId stream) {
  link_.on_quiet(stream, world_.now);
  service();
  return link_.send_queue().next_operation_id();
}

bool Process::complete_before(StreamId stream, OperationId end) {
  if (!link_.send_queue().complete_before(stream, end)) return false;
  for (auto& records = incomplete_[stream]; !records.empty() && records.front()->operation_id < end;
       records.pop_front())
    world_.checker.complete(*records.front());
  return true;
}

bool Process::detached(StreamId stream, OperationId end, SourceCopies& copies) {
  if (!link_.detach(stream, end, copies,
                    [&](CancelTag cancel_tag, ByteSpan) { world_.checker.owned_by(cancel_tag).cancelled = true; }))
    return false;
  for (Record* record : incomplete_[stream])
    if (record->operation_id < end && !record->blocking) world_.checker.take_back(*record);
  return true;
}

void Process::read(PathId path, size_t most, bool direct) {
  const Bytes arrived = world_.pipe(path, 1 - side_).read(most, world_.now);
  ByteView rest = arrived;
  try {
    if (const ByteSpan place = direct ? link_.direct_target(path, rest.size()) : ByteSpan(); !place.empty()) {
      if (place.size() > std::min(rest.size(), link_.payload_to_come(path))) throw Violation("a landing is too long");
      world_.checker.store(place.data(), rest.first(place.size()));
      link_.on_placed(path, place.size());
      rest = rest.subspan(place.size());
    }
    link_.on_bytes(path, rest, world_.now);
  } catch (const MalformedFrame& frame) {
    throw Violation(std::string("a frame from a correct peer ") + frame.what);
  }
}

void Process::service() { link_.service(world_.now); }

bool Process::ready(PathId path) const { return !world_.pipe(path, side_).blocked(); }

void Process::send(PathId path, const Header& header, ByteView payload) {
  if (!link_.paths().up().has(path)) throw Violation("a frame was given to a path that is down");
  resumed += header.skip != 0;
  Pipe& pipe = world_.pipe(path, side_);
  pipe.send(header, payload, staging_.fate_of(payload.data()), world_.now, world_.dice);
  if (pipe.unread() > kMaxBacklog) throw Violation("Memory: a path's backlog keeps growing");
}

PathStats Process::stats(PathId path) {
  // TCP learns what has arrived from its own acknowledgements, which need the other direction.
  const Pipe& back = world_.pipe(path, 1 - side_);
  if (back.model.relayed)
    return {.delivered = true,
            .bytes_acked = counters_.bytes_sent.get() + counters_.probes.get(),
            .min_round_trip = back.model.latency};
  if (back.model.tcp.mtu == 0 && world_.now < back.stalled_until) return {.in_flight = true};
  return world_.pipe(path, side_).stats(world_.now);
}

std::byte* Process::locate(uint64_t address, uint64_t bytes) { return world_.checker.locate(address, bytes); }
void Process::store(std::byte* to, ByteView from) { world_.checker.store(to, from); }
uint64_t Process::update(std::byte* word, const Header& header) { return world_.checker.update(word, header); }
void Process::deliver(uint64_t tag, ByteView body) { world_.checker.deliver(tag, body); }

PathId World::open(const PathModel& model, uint32_t order) {
  const PathId path = (std::find(wires_.begin(), wires_.end(), std::nullopt) - wires_.begin()) % kMaxPaths;
  for (const int index : {0, 1}) close(path, index);
  wires_[path] = Wire{};
  if (model.tcp.mtu != 0) wires_[path]->tcp.emplace(model.tcp, model.latency, dice);
  for (const int index : {0, 1}) {
    pipe(path, index).model = model;
    if (model.tcp.mtu != 0) pipe(path, index).carry_by(tcp(path), index);
    side(index).link().on_path_up(path, order + (model.relayed ? kRelayedOrder : 0), model.reliable());
    woken_[index] = true;
  }
  return path;
}

void World::reset(PathId path, int by, Duration unnoticed_for) {
  Time& noticed = wires_[path]->closes_at[1 - by];
  noticed = std::min(noticed, now + unnoticed_for);
  close(path, by);
}

void World::close(PathId path, int index) {
  if (!exists(path) || !std::exchange(wires_[path]->open[index], false)) return;
  side(index).link().on_path_down(path);
  woken_[index] = true;
  pipe(path, 1 - index).stalled_until = kNever;
  if (!wires_[path]->open[1 - index]) wires_[path].reset();
}

Time World::due(int index) {
  Time due = woken_[index] ? now : side(index).link().due();
  for (const auto& wire : wires_)
    if (wire && wire->open[index]) due = std::min({due, wire->closes_at[index], wire->pipes[1 - index].due()});
  return std::max(due, sides_[index].paused_until);
}

// The kernels run even while their processes are paused.
Time World::kernels_due() const {
  Time due = kNever;
  for (const auto& wire : wires_)
    if (wire && wire->tcp) due = std::min(due, wire->tcp->due());
  return due;
}

void World::step(int index) {
  const uint64_t start = dice.below(kMaxPaths);
  for (PathId count = 0; count < kMaxPaths; ++count) {
    const PathId path = (start + count) % kMaxPaths;
    if (!exists(path) || !wires_[path]->open[index]) continue;
    if (wires_[path]->closes_at[index] <= now) {
      close(path, index);
    } else if (const Pipe& inward = pipe(path, 1 - index); inward.due() <= now) {
      const bool was_blocked = inward.blocked();
      // However short the reads are, a long backlog must not take for ever.
      const size_t most = dice.chance(0.9) ? std::min(longest_read, inward.unread()) : inward.unread() / 4 + 1;
      const size_t unread = inward.unread();
      side(index).read(path, dice.chance(0.5) ? most : dice.between(1, most), dice.chance(direct_chance));
      woken_[1 - index] |= was_blocked && !inward.blocked();
      if (bytes_between_breaks != SIZE_MAX && dice.below(bytes_between_breaks) < unread - inward.unread())
        reset(path, index, dice.up_to(1ms));
    }
  }
  for (const Link& link = side(index).link(); const PathId path : link.paths().up())
    if (closes_superseded_paths && link.recovery().is_superseded(path)) reset(path, index, dice.up_to(1ms));
  woken_[index] = false;
  side(index).service();
}

bool World::run(FunctionRef<bool()> done, Time limit) {
  while (!done()) {
    const std::array due_at{std::max(now, due(0)), std::max(now, due(1))};
    if (const Time kernels = kernels_due(); kernels < limit && kernels <= std::min(due_at[0], due_at[1])) {
      now = std::max(now, kernels);
      for (auto& wire : wires_)
        if (wire && wire->tcp) wire->tcp->advance(now);
      continue;
    }
    const int next = due_at[0] == due_at[1] ? static_cast<int>(dice.below(2)) : due_at[1] < due_at[0];
    if (due_at[next] >= limit) {
      now = std::max(now, limit);
      return false;
    }
    now = due_at[next];
    step(next);
    now += kTimeOfAStep;
  }
  return true;
}

void World::run_for(Duration span) {
  run([] { return false; }, now + span);
}

}  // namespace halyard::sim
