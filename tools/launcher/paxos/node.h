// One launcher's part in keeping the record. It does no I/O and reads no clock: messages and the time go in, and
// messages come out. After any input, call `poll`, send the outbox, and act on the record.
#pragma once

#include "launcher/paxos/courier.h"
#include "launcher/paxos/keeper.h"
#include "launcher/planner/planner.h"

namespace halyard::launcher::record {

struct Outgoing {
  Token to = kNoToken;
  Bytes message;
};

class Node {
 public:
  // A founder. A job on one host is founded in the same way, and its node sends nothing.
  Node(const Applicant& self, const Timing& timing, Record first, Time now);
  // A latecomer to a running job, which knows some of its members.
  Node(const Applicant& self, const Timing& timing, std::vector<Token> members, Time now);
  Node(const Node&) = delete;

  void set_first_contacts(std::vector<Token> members) { first_contacts_ = std::move(members); }
  // `acted_on` is the version of the record that the report takes into account. An unchanged report costs no message.
  void set_report(const HostReport& report, Version acted_on);
  // Throws if the message is malformed.
  void handle(Token from, ByteView message, Time now);
  // Returns when it should next be called.
  Time poll(Time now);
  std::vector<Outgoing> take_outbox() { return std::exchange(outbox_, {}); }

  // Null until a latecomer has been sent it. It may skip versions.
  const Record* record() const { return log_.version() == 0 ? nullptr : &log_.record(); }
  // See WorldReport. It also tells how long this launcher has been out of touch with a majority. On one host it is
  // kNever.
  Time lease_end() const { return log_.record().hosts == 1 ? kNever : lease_end_; }
  // As in Keeper. It is valid until the next input.
  std::span<const Token> next_keepers() const { return keeper_.next_keepers(); }
  // The job has ended, or this launcher has left it, and the others no longer need this one to learn that.
  bool may_exit(Time now) const;
  bool leads(Time now) const { return now - keeper_.led_until() < periods().lease; }

 private:
  Token token() const { return call_.applicant.contact.token; }
  Periods periods() const { return {timing_, std::max(log_.record().hosts, log_.record().resizing.most_hosts)}; }
  bool hears_leader(Time now) const { return now - answered_at_ < periods().report + kAnswerOverdue; }
  bool has_couriers() const { return periods().held_back > 0s; }
  bool send_if_it_fits(Token to, Body body);
  void send(Token to, Body body) { send_if_it_fits(to, std::move(body)); }
  template <typename Message>
  void deliver(Token to, Message message, Time now);  // to this node too
  void bring_up_to_date(Token to, Version theirs, Time now);

  template <typename KeepersMessage>
  void receive(Token from, Version theirs, KeepersMessage& message, Time now);
  void receive(Token from, Version theirs, Call& call, Time now);
  void receive(Token from, Version theirs, Answer& answer, Time now);
  void receive(Token from, Version theirs, Redirect& redirect, Time now);
  void receive(Token from, Version theirs, Batch& batch, Time now);
  void receive(Token from, Version theirs, Grant& grant, Time now);
  void receive(Token from, Version theirs, News& news, Time now);
  void receive(Token from, Version theirs, Record& whole, Time now);
  void receive(Token from, Version theirs, Farewell& farewell, Time now);

  // As any launcher.
  void call_leader(Time now);
  void search_for_leader();
  // As a courier.
  void send_batch(Time now);
  Time spread_news(Time now);
  // As the leader.
  void open_survey(Time now);
  void observe(Observation& seen, Version acted_on, Time now);
  Time plan(Time now);
  void summon_the_unheard(Time now);
  Time see_everyone_off(Time now);
  // After the ending, as any launcher.
  bool awaits_the_lost(Time now) const;
  Time summon_the_lost(Time now);

  Timing timing_;
  Log log_;
  Keeper keeper_;
  std::vector<Outgoing> outbox_;
  std::map<Token, Time> copied_at_;

  Call call_;
  Bytes encoded_report_;
  std::vector<Token> first_contacts_;
  Token leader_ = kNoToken;
  Time next_call_ = kLongAgo;
  Time answered_at_ = kLongAgo;
  Time search_from_ = kLongAgo;
  size_t searches_ = 0;
  Time lease_end_;
  CourierChoice couriers_;

  Courier courier_;
  Version spread_ = 0;  // the callers have been told of this one
  Time spread_by_ = kNever;

  Term surveyed_in_;
  Survey survey_;
  Planner planner_;
  Time planned_at_ = kLongAgo;
  Version planned_on_ = 0;
  bool survey_changed_ = false;
  Time next_summons_ = kLongAgo;

  Time ended_at_ = kNever;
  bool all_know_ending_ = false;
  Time lost_heard_at_ = kLongAgo;  // any host that the record had lost
  Time next_summons_of_lost_ = kLongAgo;
};

}  // namespace halyard::launcher::record
