#include "halo/halo.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "collective/operations.h"
#include "collective/set_up.h"
#include "halo/edges.h"

namespace halyard {

Halo& Halo::create(Group& group, std::span<const halyard_edge> edges) {
  std::unique_ptr<Halo> halo;
  const auto make = [&] { halo = std::make_unique<Halo>(group, edges); };
  std::optional<Group::UseGuard> use;  // until the object is listed, so that no recovery overlooks it
  const auto make_together = [&] {
    use.emplace(group);
    const std::exception_ptr fault = capture_error(make);
    Rank failed_rank = fault ? group.agent().self().rank : kNoRank;
    const ByteSpan note = writable_bytes_of(failed_rank);
    allreduce(group, {CollectiveCall::kHaloCreate}, built_in_reduction(HALYARD_INT32, HALYARD_MAX), note, note);
    throw_if_any_failed(fault, failed_rank, "halyard_halo_create");
    halo->open_first();
  };
  try {
    if (!group.is_unjoined()) try_collectively(group.agent(), make_together);
  } catch (...) {
    // A neighbour for whom the call ended well may be sending already.
    if (halo && group.state().fault()) halo->retire();
    throw;
  }
  if (!halo) make();  // the recovery will open it
  const std::lock_guard lock(group.attachments().mutex);
  return static_cast<Halo&>(*group.attachments().living.emplace_back(std::move(halo)));
}

void Halo::destroy(Halo& halo) {
  Group& group = halo.group_;
  Group::Attachments& attachments = group.attachments();
  std::unique_lock lock(attachments.mutex);
  const auto place =
      std::ranges::find(attachments.living, static_cast<Attachment*>(&halo), &std::unique_ptr<Attachment>::get);
  const uint64_t ordinal = std::distance(attachments.living.begin(), place);
  const std::unique_ptr<Attachment> owned = std::move(*place);
  attachments.living.erase(place);
  lock.unlock();

  try {
    if (group.is_unjoined()) return;
    group.agent().completion().quiet(group.context(), group.abort_check());
    group.agree({CollectiveCall::kHaloDestroy, {ordinal}});
  } catch (...) {
    halo.retire();
    throw;
  }
}

Halo::Halo(Group& group, std::span<const halyard_edge> edges)
    : group_(group), edges_(edges.begin(), edges.end()), topic_(mix(group.state().id(), group.attachments().made++)) {
  check_edges(edges, group.members(), group.arena().capacity() / 2);
  size_t total = sizeof(Alternating<SignalCounter>);
  for (const halyard_edge& edge : edges)
    total += 2 * (round_up(edge.send_bytes, kCacheLine) + round_up(edge.receive_bytes, kCacheLine));
  block_ = group.arena().allocate(total);

  std::byte* next = block_.get() + sizeof(Alternating<SignalCounter>);
  const auto carve = [&](size_t bytes) { return std::exchange(next, next + round_up(bytes, kCacheLine)); };
  for (const halyard_edge& edge : edges) {
    sends_.push_back({boxes_.size(), group.members().rank_of(edge.member)});
    boxes_.push_back(
        {{carve(edge.send_bytes), carve(edge.send_bytes)}, {carve(edge.receive_bytes), carve(edge.receive_bytes)}});
  }
  const Agent& agent = group.agent();
  std::ranges::sort(sends_, {}, [&](const Send& send) {
    return std::tuple(agent.host_of(send.rank) == agent.host_of(agent.self().rank), send.rank,
                      edges_[send.edge].send_tag);
  });
  for (const Send& send : sends_)
    if (send.rank != agent.self().rank && (neighbours_.empty() || neighbours_.back() != send.rank))
      neighbours_.push_back(send.rank);
}

void Halo::open(ControlExchange& control) {
  for (SignalCounter& counter : arrivals()) counter.reset();
  step_ = 0;
  group_.agent().recorder().note_progress({topic_, 0});
  started_ = false;
  match_edges(edges_, group_.members(), control);

  const Rank self = group_.agent().self().rank;
  control.connect(neighbours_);

  // Landings are told in the order of their receive tags, and so are heard in the order of the send tags.
  std::vector<size_t> receiving(edges_.size());
  std::iota(receiving.begin(), receiving.end(), 0);
  std::ranges::sort(receiving, {}, [&](size_t edge) { return edges_[edge].receive_tag; });
  std::vector<Landing> own;
  for (const size_t edge : receiving) {
    const Rank rank = group_.members().rank_of(edges_[edge].member);
    if (rank == self)
      own.push_back(landing(edge));
    else
      control.send_value(rank, landing(edge));
  }
  auto next_own = own.begin();
  Alternating<Puts> puts;
  for (const auto& [edge, rank] : sends_) {
    const Landing there = rank == self ? *next_own++ : control.receive_value<Landing>(rank);
    for (const size_t set : {0, 1}) {
      const ByteView strip{boxes_[edge].out[set], edges_[edge].send_bytes};
      const BorrowedPut put{rank, there.inbox[set], strip, {there.arrivals[set], 1, HALYARD_SIGNAL_ADD}};
      (group_.agent().transfers().may_go_together(put) ? puts[set].together : puts[set].apart).push_back(put);
    }
  }
  puts_ = std::move(puts);
}

void Halo::open_first() {
  const GroupState& state = group_.state();
  group_.collectively([&](AbortCheck abort_check) {
    const Incarnations incarnations = state.incarnations().value_or(Incarnations());
    const uint64_t subject = mix(state.id(), state.round(), CollectiveCall::kHaloCreate);
    ControlExchange control(group_.agent(), group_.members(), incarnations, subject, abort_check);
    open(control);
    control.sync();
  });
}

void Halo::retire() {
  const std::lock_guard lock(group_.attachments().mutex);
  group_.attachments().retired.push_back(std::move(block_));
}

std::byte* Halo::outbox(size_t edge) const {
  if (started_) refuse("the next outbox is not free until halyard_halo_wait has returned");
  return boxes(edge).out[step_ % 2];
}

void Halo::start() {
  const Group::UseGuard use(group_);
  if (started_) refuse("halyard_halo_start was called twice with no halyard_halo_wait between");
  started_ = true;
  Recorder& recorder = group_.agent().recorder();
  recorder.note_halo_start(now(), step_);
  try {
    const auto& [together, apart] = puts_[step_ % 2];
    group_.agent().transfers().put_together(group_.context(), together);
    for (const auto& [rank, target, strip, signal] : apart)
      group_.agent().transfers().put(group_.context(), rank, target, strip, &signal, Buffer::kBorrowed);
  } catch (...) {
    if (!group_.state().fault()) group_.state().request_recovery();  // or the rest would wait for ever
    throw;
  }
  recorder.note_progress({topic_, step_ + 1});
}

void Halo::wait() {
  const Group::UseGuard use(group_);
  if (!started_) refuse("halyard_halo_wait was called with no halyard_halo_start before it");
  const halyard_condition complete = arrivals()[step_ % 2].at_least((step_ / 2 + 1) * edges_.size());
  group_.agent().waits().wait_any({&complete, 1}, group_.abort_check(),
                                  {Activity::kHalo, neighbours_, {topic_, step_ + 1}});
  started_ = false;
  ++step_;
}

void Halo::quiet() {
  const Group::UseGuard use(group_);
  group_.agent().completion().quiet(group_.context(), group_.abort_check());
}

const std::byte* Halo::inbox(size_t edge) const {
  if (started_ || step_ == 0) refuse("an inbox may be read only from halyard_halo_wait until the next start");
  return boxes(edge).in[(step_ - 1) % 2];
}

Halo::Landing Halo::landing(size_t edge) const {
  const Arena& arena = group_.arena();
  return {{arena.address_of(boxes_[edge].in[0]), arena.address_of(boxes_[edge].in[1])},
          {arena.address_of(&arrivals()[0]), arena.address_of(&arrivals()[1])}};
}

const Halo::Boxes& Halo::boxes(size_t edge) const {
  if (edge >= boxes_.size())
    fail(HALYARD_INVALID_ARGUMENT, "there is no edge {}: the halo object has {}", edge, boxes_.size());
  return boxes_[edge];
}

void Halo::refuse(const char* message) const {
  group_.check();  // if a failure is what upset the order, that is the news
  throw Error(HALYARD_INVALID_ARGUMENT, message);
}

}  // namespace halyard
