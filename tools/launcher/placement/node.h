// One launcher's part in agreeing on the placement, with no I/O and no clock. docs/spares.md explains the protocol.
//
// Messages and the time go in through `handle` and `advance`. After either, the owner sends what `take_outgoing` gives
// and looks whether the placement's version has changed. While the node is `busy`, it calls `advance` on a timer too.
#pragma once

#include <utility>

#include "launcher/placement/acceptor.h"
#include "launcher/placement/coordinator.h"

namespace halyard::launcher::placement {

class Node {
 public:
  // What the node needs to know from the rest of the launcher.
  class Host {
   public:
    virtual std::vector<FailedHost> failed_hosts(const Placement& placement) = 0;  // in the order of the hosts
    virtual bool has_members() = 0;
    virtual bool any_rank_missing() = 0;
    virtual Capacity capacity() = 0;
    virtual uint64_t needed_input() { return 0; }  // as in HostReport

   protected:
    ~Host() = default;
  };

  Node(const JobOptions& options, Token self, Timeouts timeouts, Host& host);

  // Every launcher that starts with the job is given the same holders.
  void found(std::vector<Holder> holders, Time now);
  // How this launcher offers itself whenever it holds no index. Until this is called, it does not.
  void stand_by(const std::optional<Standby>& standby) { standby_ = standby; }
  // The job is ending, or this launcher is. It still votes, but it proposes nothing and offers itself to nobody.
  void retire() { retired_ = true; }

  // Returns the question's id. It is asked until it is answered, or until this launcher holds no index.
  uint32_t ask(Question::Kind kind);
  // Asks for a departure in place of any earlier one, and returns its id. It is granted when the placement has it, and
  // refused by an Answer with that id. kNone gives the reservation up.
  uint32_t reserve(Departure::Kind kind);
  // These guests have been stopped, and can go home.
  void release(std::vector<Rank> guests) { released_ = std::move(guests); }
  // All the ranks here have been stopped, and this launcher gives up its index.
  void leave() { leaving_ = true; }

  void handle(Token from, const Envelope& envelope, Time now);
  void advance(Time now);
  bool busy(Time now) const;
  std::vector<Outgoing> take_outgoing() { return std::exchange(outgoing_, {}); }
  std::vector<Answer> take_answers() { return std::exchange(answers_, {}); }

  // Null until this launcher has one.
  const Placement* placement() const { return placement_ ? &*placement_ : nullptr; }
  std::optional<HostIndex> index() const { return placement_ ? placement_->index_of(self_) : std::nullopt; }
  // The holders that this launcher turns to, and whose backup hubs it should be connected to.
  const std::vector<HostIndex>& coordinators() const { return coordinators_; }
  // Since when this launcher has been calling the coordinators with no answer from any; kNever if it has not.
  Time unanswered_since() const { return unanswered_since_; }
  // How many spares are standing by, other than those of last resort. Only a coordinator knows.
  size_t fresh_spares(Time now) const { return coordinator_.count_spares(now, false); }

 private:
  void adopt(Placement placement, Time now);
  void handle_current(Token from, const Envelope& envelope, Time now);
  void take_answer(const Answer& answer);
  size_t choose_coordinators(const Placement& placement, std::span<const FailedHost> failed, Time now);
  void call_coordinators(Time now);
  Departure wanted_departure() const;
  bool wants_attention(Time now) const;
  bool offers_itself() const { return standby_ && !retired_ && !index(); }
  HostReport report(const Placement& placement);
  Version version() const { return placement_ ? placement_->version() : kNoVersion; }
  void send(Token to, Body body) { outgoing_.push_back({to, {version(), std::move(body)}}); }
  void deliver_to_self(Time now);

  const JobOptions& options_;
  Token self_;
  Host& host_;
  std::vector<Outgoing> outgoing_;
  std::vector<Answer> answers_;

  std::optional<Placement> placement_;
  Acceptor acceptor_;
  Time accepted_at_{};
  Coordinator coordinator_;
  bool retired_ = false;

  std::optional<Standby> standby_;
  std::vector<Question> questions_;
  uint32_t questions_asked_ = 0;
  Departure departure_;  // but for its host
  std::vector<Rank> released_;
  bool leaving_ = false;

  std::vector<HostIndex> coordinators_;
  std::map<Token, Time> called_since_;  // for each coordinator that has not answered since it was first called
  Time unanswered_since_ = kNever;
  Time called_at_{};
  Time next_call_at_{};
  Time next_snapshot_request_at_{};
  Time next_reminder_at_{};
};

}  // namespace halyard::launcher::placement
