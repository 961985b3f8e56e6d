// A halo object's creation and its end.
#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/digest.h"
#include "collective/groups.h"
#include "collective/operations.h"
#include "halo/halo.h"

namespace halyard {
namespace {

void refuse_rounding_after_resizing(std::span<const HaloEdge> edges) {
  for (const HaloEdge& edge : edges)
    if (std::ranges::any_of(edge.sections, [](const Section& section) { return section.bits != 0; }))
      fail(HALYARD_INVALID_ARGUMENT,
           "strips cannot be rounded in a job that has been resized, since the result depends on where the grid is "
           "cut; make the rounded grid or halo before the job's first loop, so that the job keeps its shape");
}

}  // namespace

// Members merge these in the round that checks the call. They add up the first word, and take the maximum of each
// other.
struct Halo::Features {
  uint64_t imbalance;
  uint64_t failed_rank_plus_one, is_grid, is_plain, compresses, nonce, digest, complement_of_digest;

  static void merge(void* into, const void* from, size_t count, void*) {
    HALYARD_ASSERT(count == 1);
    std::array<uint64_t, sizeof(Features) / sizeof(uint64_t)> own{}, other{};
    std::memcpy(own.data(), into, sizeof own);
    std::memcpy(other.data(), from, sizeof other);
    own[0] += other[0];
    for (size_t word = 1; word < own.size(); ++word) own[word] = std::max(own[word], other[word]);
    std::memcpy(into, own.data(), sizeof own);
  }
};

Halo& Halo::create(Group& group, std::vector<HaloEdge> edges, Compare compare) {
  std::unique_ptr<Halo> halo;
  Features features{};
  const std::exception_ptr fault = capture_error([&] {
    halo = std::make_unique<Halo>(group, std::move(edges), std::move(compare));
    features = halo->offer_features();
  });
  try {
    if (fault) features.failed_rank_plus_one = group.agent().self().rank + 1U;
    const ByteSpan words = writable_bytes_of(features);
    allreduce(group, {CollectiveCall::kHaloCreate},
              {.element_bytes = words.size(), .combine = Features::merge, .rounds = false}, words, words);
    throw_if_any_failed(fault, static_cast<Rank>(features.failed_rank_plus_one) - 1, "halyard_halo_create");
    halo->open(features);
  } catch (...) {
    // A neighbour for whom the call ended well may be sending already.
    if (halo && group.state().is_broken()) halo->retire();
    throw;
  }
  group.agent().routes().hold(halo->neighbours_);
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
  halo.keeps_boxes_ = false;
  group.groups().drop_partners(halo.neighbours_);

  try {
    halo.announce_departure();
    group.agent().completion().quiet(group.context(), group.abort_check());
    group.agree({CollectiveCall::kHaloDestroy, {ordinal}});
  } catch (...) {
    halo.retire();
    throw;
  }
}

Halo::Halo(Group& group, std::vector<HaloEdge> edges, Compare compare)
    : group_(group),
      descriptions_(std::move(edges)),
      compare_(std::move(compare)),
      topic_(mix(group.state().id(), group.attachments().made++)) {
  if (descriptions_.size() > Arrivals::kMostEdges)
    fail(HALYARD_INVALID_ARGUMENT, "a halo object may have {} edges at most", Arrivals::kMostEdges);
  check_edges(descriptions_, group.members(), group.arena().capacity() / 2);
  if (const LauncherPage* page = group.agent().bootstrap().launch().page; page && page->is_resized != 0)
    refuse_rounding_after_resizing(descriptions_);
  size_t total = sizeof(Alternating<Arrivals>);
  for (const HaloEdge& edge : descriptions_) total += EdgeBuffers::memory_needed(edge);
  block_ = group.arena().allocate(total);

  std::byte* next = block_.get() + sizeof(Alternating<Arrivals>);
  for (const HaloEdge& edge : descriptions_) {
    const Rank rank = edge.member == HALYARD_NO_MEMBER ? kNoRank : group.members().rank_of(edge.member);
    if (rank != kNoRank) send_order_.push_back(edges_.size());
    if (rank != kNoRank && rank != group.agent().self().rank && std::ranges::count(neighbours_, rank) == 0)
      neighbours_.push_back(rank);
    edges_.push_back({EdgeBuffers(edge, std::exchange(next, next + EdgeBuffers::memory_needed(edge))), rank});
  }
  for (const Rank rank : neighbours_) notices_.emplace_back(rank);
  batch_.reserve(edges_.size());
  std::vector<uint32_t> all(descriptions_.empty() ? 0 : descriptions_[0].sections.size());
  std::iota(all.begin(), all.end(), 0);
  select(all);

  size_t longest = 0;
  for (size_t index = 0; index < edges_.size(); ++index) {
    const EdgeBuffers& buffers = edges_[index].buffers;
    longest = std::max({longest, buffers.outgoing(0).size(), buffers.incoming(0).size()});
    if (!descriptions_[index].selectable) edges_[index].program = ProgramBoxes(buffers);
  }
  scratch_ = PrivatePages(longest);
}

void Halo::open(const Features& anywhere) {
  Agent& agent = group_.agent();
  sequence_ = anywhere.nonce;
  if (!anywhere.compresses) compression_.reset();
  agent.recorder().note_progress({topic_, 0});
  std::ranges::sort(send_order_, {}, [&](size_t edge) {
    const Rank rank = edges_[edge].rank;
    return std::tuple(agent.host_of(rank) == agent.host_of(agent.self().rank), rank, descriptions_[edge].send_tag);
  });
  group_.collectively([&](AbortCheck abort_check) {
    ControlExchange control(agent, group_.members(), mix(group_.state().id(), CollectiveCall::kHaloCreate),
                            abort_check);
    if (anywhere.is_grid && anywhere.is_plain)
      fail(HALYARD_MISMATCH, "some members made a grid where others made a halo object; make them in the same order");
    if (anywhere.digest != ~anywhere.complement_of_digest) compare_.explain(control);
    if (anywhere.imbalance != 0) match_edges(descriptions_, group_.members(), control);
    control.connect(neighbours_);
    exchange_destinations(control);
    control.sync();
  });
  group_.groups().note_tree_connected(group_);
}

Halo::Features Halo::offer_features() {
  std::vector<Rank> ranks(edges_.size());
  std::ranges::transform(edges_, ranks.begin(), &Edge::rank);
  compression_.emplace(group_.agent(), descriptions_, ranks);
  return {.imbalance = imbalance_of(descriptions_, group_.members().self()),
          .is_grid = compare_.explain != nullptr,
          .is_plain = compare_.explain == nullptr,
          .compresses = compression_->offers_any(),
          .nonce = mix(topic_, group_.agent().self().rank, now().time_since_epoch().count()),
          .digest = compare_.digest,
          .complement_of_digest = ~compare_.digest};
}

// Each member sends its destinations in the order of their receive tags, which is the order of the sender's send tags.
void Halo::exchange_destinations(ControlExchange& control) {
  Agent& agent = group_.agent();
  const Rank self = agent.self().rank;
  std::vector<size_t> receive_order = send_order_;
  std::ranges::sort(receive_order, {}, [&](size_t edge) { return descriptions_[edge].receive_tag; });
  for (const ClosingNotices& notices : notices_) notices.offer(control);
  std::vector<Destination> own;
  for (const size_t edge : receive_order) {
    if (edges_[edge].rank == self)
      own.push_back(own_destination(edge));
    else
      control.send_value(edges_[edge].rank, own_destination(edge));
  }
  for (ClosingNotices& notices : notices_) notices.accept(control);
  size_t framed_bytes = 0;
  for (const size_t index : send_order_)
    if (!agent.routes().is_direct(edges_[index].rank)) framed_bytes += edges_[index].buffers.outgoing(0).size();
  // A busy host stages its local frames anyway, unless they are sealed, and that copy is quicker from a source in the
  // cache. Any other host makes no copy of a strip that lies in its outbox. See journal/against-the-release.md.
  const bool stages = agent.working_set().frames_would_outgrow_cache(framed_bytes) && !agent.settings().seal_local;
  auto next_own = own.begin();
  for (const size_t index : send_order_) {
    Edge& edge = edges_[index];
    edge.destination = edge.rank == self ? *next_own++ : control.receive_value<Destination>(edge.rank);
    if (compression_) compression_->accept(index, descriptions_[index], edge.buffers, edge.destination.offer);
    has_framed_edge_ |= !agent.routes().is_direct(edge.rank);
    const bool is_one_local_frame = same_machine(agent.view().endpoint(edge.rank), agent.view().endpoint(self)) &&
                                    edge.buffers.outgoing(0).size() <= kMaxPayload;
    edge.is_copied_at_once =
        agent.routes().is_direct(edge.rank) || (stages && is_one_local_frame && edge.destination.offer.depth == 0);
  }
  for (ClosingNotices& notices : notices_) notices.confirm(control);
}

Halo::Destination Halo::own_destination(size_t edge) const {
  const Arena& arena = group_.arena();
  const EdgeBuffers& buffers = edges_[edge].buffers;
  return {{arena.address_of(buffers.incoming(0).data()), arena.address_of(buffers.incoming(1).data())},
          {arena.address_of(&arrivals()[0]), arena.address_of(&arrivals()[1])},
          Arrivals::signal_for(edge),
          arena.address_of(&buffers.notes()),
          {arena.address_of(buffers.outgoing(0).data()), arena.address_of(buffers.outgoing(1).data())},
          compression_ ? compression_->offer(edge) : Compression::Offer()};
}

// Without this, a neighbour that makes more steps than this member would wait for ever. In a broken group its wait
// fails anyway.
void Halo::announce_departure() {
  try {
    group_.check();
    const EdgeNotes notes{broken_by_ == kNoRank ? 0U : broken_by_ + 1U, step_ + is_started() + 1};
    for (const size_t index : send_order_) {
      const Edge& edge = edges_[index];
      for (const Address counter : edge.destination.arrivals) {
        const Signal signal{counter, Arrivals::kDeparture, HALYARD_SIGNAL_ADD};
        group_.agent().transfers().put(group_.context(), edge.rank, edge.destination.notes, bytes_of(notes), &signal,
                                       Buffer::kCopied);
      }
    }
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) throw;
  }
}

void Halo::retire() {
  const std::lock_guard lock(group_.attachments().mutex);
  group_.attachments().retired.push_back({std::move(block_), std::move(notices_)});
}

}  // namespace halyard
