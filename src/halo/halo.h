// The halo exchange. Buffers and counters come in two sets, one for even steps and one for odd.
//
// A neighbour starts step s + 1 only after its wait for step s. So its strip of step s + 1 proves that it has received
// mine of step s, which frees my outbox, and that it has stopped reading that of step s - 1, which frees its inbox.
// That is why every edge signals both ways at each step, and why a step needs no copy, quiet or acknowledgement.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/private_pages.h"
#include "collective/group.h"
#include "halo/compression.h"
#include "halo/refused_starts.h"

namespace halyard {

class Halo final : public Attachment {
 public:
  // The parts of an object that is built on the halo, such as a grid. A plain halo object has none.
  struct Owner {
    // Compares what it was told at each member. It runs at every member before the edges are matched, at creation and
    // at each recovery, and throws at all of them or at none.
    std::function<void(ControlExchange&)> compare;
    // Packs a section as BoxCopy::peek does. It runs on any thread, under `sources_mutex`.
    std::function<void(size_t edge, size_t section, ByteSpan into)> peek;
  };
  // Fills the selected sections of one edge's outbox.
  using Pack = FunctionRef<void(size_t edge)>;

  // Collective. The group owns the object. At first all the sections are selected.
  static Halo& create(Group& group, std::vector<HaloEdge> edges, Owner owner = {});
  // Collective. The object is gone even if it throws.
  static void destroy(Halo& halo);

  // It needs no communication.
  Halo(Group& group, std::vector<HaloEdge> edges, Owner owner);
  // Starts afresh at step 0.
  void open(ControlExchange& control) override;
  void on_finalize() override;
  void require_no_member_ahead() const override;
  Steps steps() const override { return {sequence_, step_ + is_started(), neighbours_, is_behind()}; }

  // Chooses the sections that later exchanges carry, which ends the reading of the inboxes. A neighbour that has
  // selected others makes the wait fail.
  void select(Selection selection);
  // Where to write a selected section for the next start.
  ByteSpan outbox(size_t edge, size_t section) const;
  // Calls `pack` for each edge that has a neighbour, and sends the strips.
  void start(Pack pack);
  void start();
  void wait();
  // Completes the exchange if it can do so without waiting. From then until the next start, `wait` does nothing.
  bool test();
  // A section that the latest exchange received.
  ByteView inbox(size_t edge, size_t section) const;
  void quiet();

  // A start has been refused: one of this object, or one whose handle named nothing (see refused_starts.h).
  void note_refused_start();
  static void note_unnamed_start(const Groups& groups);
  std::mutex& sources_mutex() { return refused_.mutex(); }

  // Whether an exchange has been started and not completed.
  bool is_started() const { return phase_ == Phase::kStarted; }

  // For the C API, whose edges have one section. Its callers may keep a pointer for good, and nothing shows whether
  // they do. So they never see the alternating buffers: each edge has one outbox and one inbox, which are copied at
  // each step.
  std::byte* program_outbox(size_t edge);
  const std::byte* program_inbox(size_t edge);

 private:
  enum class Phase {
    kIdle,     // there is nothing to read
    kPacking,  // in `start`
    kStarted,
    kWaited,  // the exchange is complete, and the inboxes may be read
    kTested,  // the same, after a test
  };

  // Where one edge's strips and signals go, at its receiving end.
  struct Destination {
    Alternating<Address> inbox;
    Alternating<Address> arrivals;
    Address notes;
    // Of the edge back. A strip that cannot be expanded is read from there.
    Alternating<Address> outbox;
    Compression::Offer offer;
  };
  struct Edge {
    EdgeBuffers buffers;
    Rank rank;  // kNoRank if there is no neighbour
    Destination destination;
    ByteSpan received;            // the latest strip, in its inbox or expanded
    PrivatePages program_outbox;  // these two are made when the program first asks for them
    PrivatePages program_inbox;
  };

  // What every member must have missed before one exchange, if they are all in the same step.
  struct Missed {
    uint64_t exchange = 0;  // the latest that this member had a refusal before, counted from 1
    MissedCalls starts;
    Rank gone_on = kNoRank;  // a rank that has missed `starts.least`
    bool is_news = false;    // the neighbours have yet to be told
  };

  // halo_set_up.cc
  void open_first();
  void agree_on_features(ControlExchange& control);
  void exchange_destinations(ControlExchange& control);
  Destination own_destination(size_t edge) const;
  void announce_departure();
  // Keeps the memory out of use until the group has recovered.
  void retire();

  // halo_refusals.cc
  uint64_t digest_section(FunctionRef<ByteView(size_t edge)> part) const;
  RefusedStarts::Digests digest_sources() const;
  void announce_missed_starts();
  void require_same_step(const Edge& edge);
  static void narrow(Missed& own, const EdgeNotes::Missed& theirs);

  // halo.cc
  void send_strips(Pack pack);
  BorrowedPut finish_strip(size_t edge);
  bool await_strips(bool block);
  Waits::Met await_counter(const halyard_condition& condition, const WaitReason& reason, IdleWork idle_work);
  void check_departures() const;
  bool is_behind() const;
  bool complete(bool block);
  void accept_strip(size_t edge);
  Alternating<SignalCounter>& arrivals() const { return *reinterpret_cast<Alternating<SignalCounter>*>(block_.get()); }
  const Edge& checked_edge(size_t edge) const;
  [[noreturn]] void refuse(const std::string& message) const;

  // A neighbour's notice of departure adds this to both counters, which is more than strips will ever add.
  static constexpr uint64_t kDepartureSignal = uint64_t{1} << 46;

  Group& group_;
  const std::vector<HaloEdge> descriptions_;
  const Owner owner_;
  Arena::Block block_;
  std::vector<Edge> edges_;
  std::vector<size_t> send_order_;          // the edges that have a neighbour, those to other hosts first
  std::vector<Rank> neighbours_;            // each once, and not this rank
  std::vector<ClosingNotices> notices_;     // for each of them
  std::vector<BorrowedPut> batch_;          // kept between steps only for its capacity
  std::optional<Compression> compression_;  // at every member, if any of them has an edge to compress
  std::vector<uint32_t> selection_;
  uint64_t selection_digest_ = 0;
  uint64_t sequence_ = 0;  // see Steps
  uint64_t identity_ = 0;  // its first sequence, which a replacement learns from the others
  const uint64_t topic_;   // under which the members show how many steps they have started
  const uint64_t number_ = group_.agent().recorder().number_halo_object();  // what `halyard why` calls it
  uint64_t step_ = 0;                                                       // the number of completed exchanges
  std::atomic<std::thread::id> started_by_{};                               // the latest exchange; it orders nothing
  Phase phase_ = Phase::kIdle;
  RefusedStarts refused_;
  Missed missed_;
};

}  // namespace halyard
