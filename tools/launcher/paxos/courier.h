// In a large job the leader cannot talk to every host, so the keepers serve as couriers: each takes the calls of some
// hosts to the leader in batches, and gives those hosts their leases and the news. In a small job only the leader does.
#pragma once

#include <array>
#include <deque>

#include "launcher/paxos/messages.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {

class Courier {
 public:
  struct Caller {
    Call call;            // its latest
    Version version = 0;  // which it has, or has been sent
    Time heard_at{};
    uint32_t passed_on = 0;  // the sequence of the report that the leader has been sent
    bool waits = false;      // for the next batch
  };
  struct Lease {
    Token host = kNoToken;
    Time end;
  };

  void take(Call call, Version theirs, Time send_by, Time now);
  Time due() const { return due_; }
  // Callers and batches from before `forget_before` are dropped.
  Batch pack(const Record& own, Time forget_before);
  // Whether the latest batch had no room for some call.
  bool has_more() const { return has_more_; }
  // Those whose reports the leader lacks get none, and are due again at once.
  std::vector<Lease> leases_of(const Grant& grant);
  std::map<Token, Caller>& callers() { return callers_; }

 private:
  struct Sent {
    uint32_t number = 0;
    Time at{};
    std::vector<Lease> stamps;
  };

  std::map<Token, Caller> callers_;
  std::deque<Sent> sent_;
  uint32_t batches_ = 0;
  Time due_ = kNever;
  bool has_more_ = false;
};

// Turns the batch's choruses into calls, or into repeats where `own` lacks the member. `theirs` is the courier's
// version.
void unpack(Batch& batch, Version theirs, const Record& own);

// A host calls two couriers in turn. So the loss of one costs it only every other call, and no new connection, which
// may take seconds on a large network.
class CourierChoice {
 public:
  explicit CourierChoice(Token self) : draw_(self) {}

  // One that has not answered for `patience` is replaced.
  Token pick(const Record& record, Token leader, bool is_urgent, Duration patience, Time now);
  void note_answer(Token from);

 private:
  struct Slot {
    Token host = kNoToken;
    Time unanswered_since = kNever;
  };

  std::array<Slot, 2> slots_;  // the first has the next turn
  Token last_to_answer_ = kNoToken;
  uint64_t draw_;  // at random, or the keeper after the leader would have its share too
};

}  // namespace halyard::launcher::record
