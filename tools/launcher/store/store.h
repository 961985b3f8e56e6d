// One host's store, without its sockets and threads. It reads no clock, and does no I/O but through medium.h: requests,
// messages, the record and the time go in, and answers, messages and a report come out. After any input, call `poll`.
#pragma once

#include "bootstrap/store_protocol.h"
#include "launcher/store/handover.h"
#include "launcher/store/mover.h"
#include "launcher/store/unclaimed.h"

namespace halyard::launcher::store {

struct Request {
  uint64_t id = 0;  // the caller's, for the answer
  record::WorldId world = 0;
  Incarnation incarnation = 0;
  Rank rank = 0;
  StoreRequest asked;
  std::unique_ptr<Space> part;  // of a save
  std::string error;            // why a save has none, which must fail it at every member
};

struct Answer {
  uint64_t id = 0;
  StoreAnswer answer;
  std::shared_ptr<const Blob> part;  // of a restore
};

StoreAnswer refusal(halyard_status status, std::string_view reason);

class Store {
 public:
  // `disk` may be null.
  Store(const Config& config, Memory& memory, Disk* disk)
      : context_{config},
        holdings_(context_, memory, disk),
        mover_(context_, holdings_),
        handover_(context_, holdings_) {}
  Store(const Store&) = delete;

  // Versions may be skipped.
  void set_record(std::shared_ptr<const record::Record> record, Time now);
  // The store must have been given the record that opened the request's incarnation.
  void serve(Request request, Time now);
  // Throws if the message is malformed.
  void handle(Token from, Body body, Time now);
  // Part of a long message has come.
  void note_slow_arrival(Token from, Time now) { context_.now = now, mover_.note_slow_arrival(from); }
  // As in Transport::watch_damage.
  void note_damage(Token peer, Time now) { context_.now = now, context_.damage.note(peer, now); }
  // Whether this host has no processor time to spare, and how much memory.
  void note_load(bool is_saturated, uint64_t free_bytes);
  // Returns when it should next be called.
  Time poll(Time now);

  std::vector<Outgoing> take_outbox() { return std::exchange(context_.outbox, {}); }
  std::vector<Answer> take_answers() { return std::exchange(answers_, {}); }
  std::vector<std::string> take_warnings() { return std::exchange(context_.warnings, {}); }
  record::StoreReport report() const;
  const Holdings& holdings() const { return holdings_; }

 private:
  struct Waiting {
    Request request;
    Time since;
    bool has_begun = false;
    std::optional<CheckpointId> given_up;  // by a restore, which waits for the one before
  };
  // What this host's ranks have said of an object.
  struct Use {
    std::optional<uint64_t> first_step;
    std::optional<CheckpointId> accepted;
    uint32_t members = 0;
    std::set<Rank> destroyed_by;
  };
  // What a rank has said for its successors on this host.
  struct RankNotes {
    ExchangeNotes exchanges{};
    OwnProgram program{};
    uint64_t step_time = 0;
  };
  using UseKey = std::tuple<record::WorldId, Incarnation, record::ObjectId>;

  static UseKey key_of(const Request& request) { return {request.world, request.incarnation, request.asked.object}; }
  void receive(Token from, Body& body);
  void drop_ended_uses();
  const record::Saved* latest_for(const Request& request) const;
  bool awaits_choice(const Request& request, record::ObjectId id) const;
  bool awaits_acceptance(const Use& use) const;
  bool has_gone_on_from(const CheckpointId& former, record::ObjectId id) const;
  void note_acceptance(const Request& request, Use& use) const;
  record::Redundancy redundancy_for(const Request& request) const;
  uint64_t shards_to_come(const Request& request, StoreAnswer::Found found) const;
  Checkpoint checkpoint_for(const Request& request, const CheckpointId& id) const;
  std::optional<Answer> try_to_answer(Waiting& waiting);
  bool has_renamed_on_resizing(const Request& request) const;
  std::optional<Answer> refuse_or_warn_of_unclaimed(const Request& request);
  Answer answer_with_nothing(const Request& request);
  Answer report_loss(const Request& request, const record::Saved& saved, std::string_view why, bool is_for_good);
  Answer hand_out(const Request& request, const record::Saved& saved, std::shared_ptr<Blob> part);
  bool awaits_other_objects(const Request& request, const Checkpoint& own) const;
  Answer sample(const record::Saved& saved);
  std::optional<StoreAnswer> advance_save(Waiting& waiting);
  std::optional<Answer> advance_restore(Waiting& waiting, const record::Saved& saved);
  StoreAnswer describe(const Request& request, const record::Saved& saved);
  std::string name_missing_holders(const record::Saved& saved, Rank rank) const;

  Context context_;
  Holdings holdings_;
  Mover mover_;
  Handover handover_;
  std::vector<std::pair<Token, Body>> early_;  // pieces under layouts of which this host has yet to hear
  std::deque<Waiting> waiting_;
  Time members_changed_at_ = kLongAgo;
  bool has_restored_ = false;
  std::optional<record::StoreReport::Load> load_;
  std::set<record::StoreReport::Loss> losses_;
  std::map<UseKey, Use> uses_;
  AskedObjects asked_;
  std::map<std::pair<record::WorldId, record::ObjectId>, SavePace> paces_;
  std::map<std::pair<record::WorldId, record::ObjectId>, std::map<Rank, RankNotes>> notes_;
  std::vector<Answer> answers_;
};

}  // namespace halyard::launcher::store
