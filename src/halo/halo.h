// The halo exchange. Buffers and counters come in two sets, one for even steps and one for odd.
//
// A neighbour starts step s + 1 only after its wait for step s. So its strip of step s + 1 proves that it has received
// mine of step s, which frees my outbox, and that it has stopped reading that of step s - 1, which frees its inbox.
// That is why every edge signals both ways at each step, and why a step needs no quiet or acknowledgement.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "collective/group.h"
#include "halo/compression.h"
#include "halo/program_boxes.h"
#include "memory/arrivals.h"

namespace halyard {

class Halo final : public Attachment {
 public:
  // What an object that is built on the halo, such as a grid, was told at this member. A plain halo object has none.
  struct Compare {
    uint64_t digest;
    // If the members' digests differ, it runs at each before the edges are matched, and throws at all or at none.
    std::function<void(ControlExchange&)> explain;
  };
  // These are lent each selected section that is not empty, of each edge that has a neighbour. The memory may serve
  // another section as soon as they return, so that it never leaves the cache.
  using Pack = FunctionRef<void(size_t edge, size_t section, ByteSpan)>;
  using Unpack = FunctionRef<void(size_t edge, size_t section, ByteView)>;

  // Collective. The group owns the object. At first all the sections are selected.
  static Halo& create(Group& group, std::vector<HaloEdge> edges, Compare compare = {});
  // Collective. The object is gone even if it throws.
  static void destroy(Halo& halo);

  // It needs no communication.
  Halo(Group& group, std::vector<HaloEdge> edges, Compare compare);
  ~Halo() override;
  void on_finalize() override;
  void require_no_member_ahead() const override;
  Steps steps() const override { return {sequence_, step_ + is_started(), neighbours_, is_behind()}; }

  // Chooses the sections that later exchanges carry. A neighbour that has selected others makes the wait fail.
  void select(Selection selection);
  void start(Pack pack);
  // Sends the outboxes.
  void start();
  // Whether `unpack` may get a strip while others have yet to come, and so in an order that differs from run to run.
  enum class Order { kAsListed, kAsTheyCome };
  // Without `unpack`, these two leave the strips in the inboxes.
  void wait(std::optional<Unpack> unpack, Order order);
  // Completes the exchange if it can do so without waiting. From then until the next start, a wait or a test only
  // unpacks what is still in the inboxes.
  bool test(std::optional<Unpack> unpack);
  void quiet();

  // An exchange has been refused or mismatched, so this member may be a step away from the others. It makes no more,
  // and tells its neighbours. Each finishes the exchanges that this one has started, and then breaks in its turn.
  void break_for_good() { break_for_good(group_.agent().self().rank); }
  // Throws if the object or its group is broken.
  void check() const;

  // Whether an exchange has been started and not completed.
  bool is_started() const { return phase_ == Phase::kStarted; }

  // For an object whose edges are not selectable.
  std::byte* outbox(size_t edge, Use use);
  const std::byte* inbox(size_t edge, Use use);
  void require_outbox(size_t edge) const;

 private:
  enum class Phase {
    kIdle,
    kStarted,
    kTested,  // a test has completed the exchange
  };

  // Where one edge's strips and signals go, at its receiving end.
  struct Destination {
    Alternating<Address> inbox;
    Alternating<Address> arrivals;
    uint64_t signal;
    Address notes;
    // Of the edge back. A strip that cannot be expanded is read from there.
    Alternating<Address> outbox;
    Compression::Offer offer;
  };
  // How far an edge's incoming strip of this step has been dealt with.
  struct Intake {
    bool is_open = false;
    bool is_compressed = false;
    size_t sections_taken = 0;  // of the selection
  };
  struct Edge {
    EdgeBuffers buffers;
    Rank rank;  // kNoRank if there is no neighbour
    Destination destination;
    bool is_copied_at_once = false;  // by the put, so that an outgoing strip may be anywhere
    ProgramBoxes program;
    Intake intake;
  };

  // halo_set_up.cc
  struct Features;
  Features offer_features();
  void open(const Features& anywhere);
  void exchange_destinations(ControlExchange& control);
  Destination own_destination(size_t edge) const;
  void announce_departure();
  // Keeps the memory out of use until the group is destroyed.
  void retire();

  // halo.cc
  using MakeStrip = FunctionRef<ByteSpan(size_t edge)>;
  bool streams_original(size_t edge) const;
  void begin_exchange(MakeStrip make_strip);
  void send_strips(MakeStrip make_strip);
  BorrowedPut finish_strip(size_t edge, ByteSpan strip);
  bool await_strips(bool block, std::optional<Meanwhile> meanwhile);
  Waits::Met await_counter(const halyard_condition& condition, const WaitReason& reason,
                           std::optional<Meanwhile> meanwhile);
  void check_departures();
  void break_for_good(Rank mistaken);
  void require_unbroken() const;
  [[noreturn]] void refuse_exchange(const char* message);
  bool is_behind() const;
  bool complete(bool block, std::optional<Unpack> unpack, Order order);
  bool has_same_selection(const Edge& edge) const;
  void require_same_selection(const Edge& edge);
  std::optional<Duration> take_early(std::optional<Unpack> unpack);
  void take_the_rest(std::optional<Unpack> unpack);
  void open_strip(size_t edge);
  bool take_section(size_t edge, std::optional<Unpack> unpack, bool may_fetch);
  bool expand(size_t edge, size_t section, ByteSpan contents, bool may_fetch);
  void unpack_inboxes(Unpack unpack);
  Alternating<Arrivals>& arrivals() const { return *reinterpret_cast<Alternating<Arrivals>*>(block_.get()); }
  void require_edge(size_t edge) const;
  [[noreturn]] void refuse(const std::string& message) const;

  Group& group_;
  const std::vector<HaloEdge> descriptions_;
  const Compare compare_;
  Arena::Block block_;
  std::vector<Edge> edges_;
  std::vector<size_t> send_order_;          // the edges that have a neighbour, those to other hosts first
  std::vector<Rank> neighbours_;            // each once, and not this rank
  std::vector<ClosingNotices> notices_;     // for each of them
  std::vector<BorrowedPut> batch_;          // kept between steps only for its capacity
  std::optional<Compression> compression_;  // at every member, if any of them has an edge to compress
  PrivatePages scratch_;                    // for any one strip that is needed only for a moment
  std::vector<uint32_t> selection_;
  uint64_t selection_digest_ = 0;
  uint64_t sequence_ = 0;  // see Steps
  const uint64_t topic_;   // under which the members show how many steps they have started
  const uint64_t number_ = group_.agent().recorder().number_halo_object();  // what `halyard why` calls it
  uint64_t step_ = 0;                                                       // the number of completed exchanges
  std::atomic<std::thread::id> started_by_{};                               // the latest exchange; it orders nothing
  Phase phase_ = Phase::kIdle;
  uint32_t seen_early_ = 0;  // the marks of this step's strips
  bool has_framed_edge_ = false;
  bool has_inboxes_ = false;  // they hold the latest exchange's strips
  Rank broken_by_ = kNoRank;
  bool keeps_boxes_ = group_.agent().settings().keep_memory;  // if the job ends before the program destroys the object
};

}  // namespace halyard
