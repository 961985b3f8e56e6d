#include "launcher/paxos/node.h"

#include "launcher/core/transport.h"

namespace halyard::launcher::record {
namespace {

static_assert(kFullBatchBytes + kLongestReportOrEntry < Transport::kLongestMessage);

Cause too_many_objects() {
  return {.kind = Cause::Kind::kAbort,
          .text =
              "--checkpoint-dir holds more checkpoint objects than the launchers can tell each other of; its files "
              "stay. Give the job another directory, and make such objects inside a loop, which frees them"};
}

}  // namespace

Node::Node(const Applicant& self, const Timing& timing, std::vector<Token> members, Time now)
    : timing_(timing),
      keeper_(self.contact.token, log_, [this](Token to, Body body) { send(to, std::move(body)); }),
      call_{.applicant = self, .sequence = 1},
      first_contacts_(std::move(members)),
      searches_(self.contact.token >> 8),
      lease_end_(now),
      couriers_(self.contact.token) {}

Node::Node(const Applicant& self, const Timing& timing, Record first, Time now)
    : Node(self, timing, std::vector<Token>(), now) {
  leader_ = first.keepers.front();
  spread_ = first.version;
  log_.learn(std::move(first));
  search_from_ = now + periods().silence;
  keeper_.found(now);
}

// The first report after a closing is the answer to the roll call.
void Node::set_report(const HostReport& report, Version acted_on) {
  const Member* self = log_.record().member(token());
  const bool is_spare = self && self->index == kNoHost;
  if (acted_on > call_.acted_on)
    for (const auto& [id, world] : log_.record().worlds)
      if (world.closed_in > call_.acted_on && world.closed_in <= acted_on &&
          (is_spare || report.of(id) || world.uses(token())))
        next_call_ = kLongAgo;
  call_.acted_on = acted_on;
  Bytes encoded = encoding::encode(report);
  if (encoded == encoded_report_) return;
  encoded_report_ = std::move(encoded);
  call_.report = report;
  if (encoded_report_.size() > kLongestReportOrEntry) {
    call_.report.store = {.searching = true};
    call_.report.ending = too_many_objects();
  }
  call_.sequence += 1;
  next_call_ = kLongAgo;
}

Time Node::poll(Time now) {
  keeper_.poll(now);
  if (leads(now)) open_survey(now);
  if (now >= next_call_) call_leader(now);
  send_batch(now);
  Time next = plan(now);
  next = std::min(next, spread_news(now));
  if (leads(now) && !log_.record().ending) summon_the_unheard(now);
  next = std::min(next, see_everyone_off(now));
  next = std::min(next, summon_the_lost(now));
  return std::max(now, std::min({next, keeper_.poll(now), next_call_, courier_.due()}));
}

void Node::handle(Token from, ByteView message, Time now) {
  auto envelope = encoding::decode<Envelope>(message);
  if (const Departure* departure = log_.record().departure_of(from); departure && departure->lost) lost_heard_at_ = now;
  std::visit([&](auto& body) { receive(from, envelope.version, body, now); }, envelope.body);
}

bool Node::send_if_it_fits(Token to, Body body) {
  Bytes message = encoding::encode(Envelope{log_.version(), std::move(body)});
  if (message.size() > Transport::kLongestMessage) return false;
  outbox_.push_back({to, std::move(message)});
  return true;
}

template <typename Message>
void Node::deliver(Token to, Message message, Time now) {
  to == token() ? receive(to, log_.version(), message, now) : send(to, std::move(message));
}

void Node::bring_up_to_date(Token to, Version theirs, Time now) {
  if (theirs >= log_.version()) return;
  if (log_.has_news_since(theirs) && send_if_it_fits(to, log_.news_since(theirs))) return;
  std::erase_if(copied_at_, [&](const auto& each) { return now - each.second >= kBetweenWholeCopies; });
  if (copied_at_.emplace(to, now).second) send(to, log_.record());
}

template <typename KeepersMessage>
void Node::receive(Token from, Version theirs, KeepersMessage& message, Time now) {
  bring_up_to_date(from, theirs, now);
  if (!log_.record().ending) keeper_.handle(from, theirs, message, now);
}

void Node::receive(Token /*from*/, Version theirs, News& news, Time now) {
  const Version before = log_.version();
  log_.learn(std::move(news), theirs);
  if (log_.version() == before) return;
  keeper_.note_learned(now);
}

void Node::receive(Token /*from*/, Version /*theirs*/, Record& whole, Time now) {
  if (whole.version <= log_.version()) return;
  log_.learn(std::move(whole));
  keeper_.note_learned(now);
}

void Node::call_leader(Time now) {
  // A spare's first call can come just before there is a leader, and the job may need its vote at once.
  const bool is_unanswered = answered_at_ == kLongAgo && !first_contacts_.empty();
  const Duration gap =
      is_unanswered ? std::clamp(now - lease_end_, kUrgentCallHeldBack, periods().report) : periods().report;
  call_.is_urgent = std::exchange(next_call_, now + gap) == kLongAgo;
  call_.stamp = now;
  call_.hears_leader = hears_leader(now) || leads(now);
  if (leads(now)) return deliver(token(), call_, now);
  const Record& known = log_.record();
  if (has_couriers() && !known.is_keeper(token()))
    send(couriers_.pick(known, leader_, call_.is_urgent, periods().silence, now), call_);
  else if (has_couriers() && call_.hears_leader)
    deliver(token(), call_, now);
  else if (leader_ != kNoToken && leader_ != token())
    send(leader_, call_);
  // Nobody is summoned after the ending, which this launcher may have learnt from another than its leader.
  if (now >= search_from_ || (known.ending && known.is_keeper(token()))) search_for_leader();
}

// A new leader summons the members, so this is for those that are not, or no longer. All the keepers that such a
// launcher knows may have gone, so it tries the other members too.
void Node::search_for_leader() {
  const auto try_one = [&](Token host) {
    if (host != token() && host != leader_) send(host, call_);
  };
  searches_ += 1;
  if (const Record* known = record()) {
    try_one(known->keepers[searches_ % known->keepers.size()]);
    if (known->members.empty()) return;
    const Token member = std::next(known->members.begin(), searches_ % known->members.size())->first;
    if (!known->is_keeper(member)) try_one(member);
  } else {
    for (size_t each = 0; each < std::min<size_t>(3, first_contacts_.size()); ++each)
      try_one(first_contacts_[(3 * searches_ + each) % first_contacts_.size()]);
  }
}

void Node::receive(Token from, Version theirs, Answer& answer, Time now) {
  if (theirs <= log_.version()) lease_end_ = std::max(lease_end_, answer.lease_end);
  if (from != token() && (answer.leader != leader_ || !call_.hears_leader)) next_call_ = kLongAgo;
  // A summons shows that this host's couriers are not getting through, and the next ones may be lost too.
  const bool is_summons = from == answer.leader && answer.lease_end == kLongAgo;
  if (is_summons && has_couriers() && next_call_ != kLongAgo) send(from, call_);
  leader_ = answer.leader;
  couriers_.note_answer(from);
  answered_at_ = now;
  search_from_ = now + periods().silence;
}

void Node::receive(Token /*from*/, Version /*theirs*/, Redirect& redirect, Time now) {
  if (hears_leader(now) || redirect.leader == leader_) return;
  leader_ = redirect.leader;
  next_call_ = std::min(next_call_, call_.stamp + kProposalRetry);
}

void Node::receive(Token from, Version theirs, Call& call, Time now) {
  if (call.applicant.contact.token != from) encoding::fail_malformed();
  bring_up_to_date(from, theirs, now);
  const Record& known = log_.record();
  if (known.ending) {
    call.acted_on = theirs;
  } else if (!leads(now) && !(has_couriers() && known.is_keeper(token()))) {
    if (hears_leader(now) && leader_ != token()) send(from, Redirect{leader_});
    return;
  } else if (!call.hears_leader) {
    if (leads(now) || hears_leader(now)) send(from, Answer{leader_});
    return;
  }
  const Duration held_back = std::min(periods().held_back, call.is_urgent ? kUrgentCallHeldBack : kCallHeldBack);
  courier_.take(std::move(call), log_.version(), leads(now) ? now : now + held_back, now);
}

// After the ending nobody is elected, and one that has led is waiting to hear who knows.
void Node::send_batch(Time now) {
  if (now < courier_.due()) return;
  do {
    Batch batch = courier_.pack(log_.record(), now - periods().lease);
    const Token leader = leads(now) || !has_couriers() ? token() : keeper_.term().leader;
    batch.follow = keeper_.follow_to_carry(now);
    if (leader != kNoToken) deliver(leader, std::move(batch), now);
  } while (courier_.has_more());
}

// A lease counts from when the leader last had its majority, which is what a later leader can find a bound for.
void Node::receive(Token from, Version theirs, Batch& batch, Time now) {
  bring_up_to_date(from, theirs, now);
  if (batch.follow && !log_.record().ending) keeper_.handle(from, theirs, *batch.follow, now);
  const bool has_ended = log_.record().ending.has_value();
  if (!has_ended && !leads(now)) return;
  if (!has_ended) open_survey(now);
  unpack(batch, theirs, log_.record());
  for (Call& call : batch.calls) {
    Observation& seen = survey_.hosts[call.applicant.contact.token];
    if (call.sequence > seen.sequence) {
      seen = {call.applicant, call.acted_on, std::move(call.report), now, call.sequence};
      survey_changed_ = true;
    }
    observe(seen, call.acted_on, now);
  }
  Grant grant{.batch = batch.number};
  for (const Repeat& repeat : batch.repeats) {
    const auto seen = survey_.hosts.find(repeat.host);
    const bool is_known = seen != survey_.hosts.end() && seen->second.sequence >= repeat.sequence;
    is_known ? observe(seen->second, theirs - repeat.behind, now) : grant.unknown.push_back(repeat.host);
  }
  if (has_ended) return;
  grant.lease = periods().lease - (now - keeper_.led_until());
  grant.lead = keeper_.lead_to_carry(from, now);
  deliver(from, std::move(grant), now);
}

void Node::observe(Observation& seen, Version acted_on, Time now) {
  survey_changed_ |= acted_on > seen.version;
  seen.version = std::max(seen.version, acted_on);
  seen.heard_at = now;
}

void Node::receive(Token from, Version theirs, Grant& grant, Time now) {
  if (grant.lead && !log_.record().ending) keeper_.handle_carried(theirs, *grant.lead, now);
  if (theirs > log_.version()) return;
  for (const auto& [host, end] : courier_.leases_of(grant)) {
    if (host != token())
      bring_up_to_date(host, std::exchange(courier_.callers().at(host).version, log_.version()), now);
    deliver(host, Answer{from, end}, now);
  }
}

void Node::open_survey(Time now) {
  if (std::exchange(surveyed_in_, keeper_.term()) == keeper_.term()) return;
  survey_ = {.leading_since = now};
  planner_ = {};
  next_call_ = now;
  // The couriers will have brought most calls by then.
  next_summons_ = now + periods().report - kReportInterval + 4 * periods().held_back;
  for (const Token keeper : log_.record().keepers)
    if (has_couriers() && keeper != token()) send(keeper, Answer{token()});
}

void Node::summon_the_unheard(Time now) {
  if (now < next_summons_) return;
  next_summons_ = now + kReportInterval;
  const Time overdue = now - periods().report - kReportInterval - 2 * periods().held_back;
  for (const auto& [host, member] : log_.record().members)
    if (const Observation* seen = survey_.of(host); host != token() && (!seen || seen->heard_at < overdue))
      send(host, Answer{token()});
  // A lost host's last report may say that its ranks had finished.
  std::erase_if(survey_.hosts, [&](const auto& each) {
    return now - each.second.heard_at > periods().long_silence && !log_.record().member(each.first) &&
           !log_.record().is_placed(each.first);
  });
}

// With one keeper a proposal is chosen at once, and so there can be several in a row.
Time Node::plan(Time now) {
  while (leads(now) && !keeper_.has_proposal() && !log_.record().ending) {
    const Duration gap = survey_changed_ ? (log_.record().hosts - 1) * kPlanGapPerHost : planner_.rest(log_.record());
    if (planned_on_ == log_.version() && now < planned_at_ + gap) return planned_at_ + gap;
    planned_at_ = survey_.now = now;
    planned_on_ = log_.version();
    survey_changed_ = false;
    survey_.earlier_leases_from = keeper_.others_led_until();
    Entry entry = planner_.plan(log_.record(), survey_, periods());
    if (encoding::encode(entry).size() > kLongestReportOrEntry) entry = {End{too_many_objects()}};
    if (!entry.empty()) keeper_.propose(std::move(entry), now);
  }
  return kNever;
}

// A launcher that misses this is told when it next calls. One that has called another courier since is told by that.
Time Node::spread_news(Time now) {
  if (spread_ == log_.version()) return spread_by_ = kNever;
  spread_by_ = std::min(spread_by_, now + kNewsHeldBack);
  if (keeper_.has_proposal() && now < spread_by_) return spread_by_;
  spread_ = log_.version();
  const Duration lately = has_couriers() ? periods().report + kProposalRetry : periods().lease;
  for (auto& [host, caller] : courier_.callers())
    if (host != token() && !log_.record().is_keeper(host) && now - caller.heard_at <= lately)
      bring_up_to_date(host, std::exchange(caller.version, log_.version()), now);
  return spread_by_ = kNever;
}

// The keepers stay until every member has the ending, so that it outlives the leader. A member that is silent is
// waited for longer after a success, since it would otherwise report a failure.
Time Node::see_everyone_off(Time now) {
  const Record& known = log_.record();
  if (!known.ending) return kNever;
  if (ended_at_ == kNever) {
    ended_at_ = now;
    call_.acted_on = known.version;  // this is the last call, and its courier may have yet to hear of the ending
    next_call_ = kLongAgo;
    call_leader(now);
  }
  if (all_know_ending_) return kNever;
  if (keeper_.led_until() == kLongAgo) return now + kReportInterval;
  const Duration patience = known.ending->exit_status == 0 ? periods().spare_silence : periods().silence;
  for (const auto& [host, member] : known.members) {
    const Observation* seen = survey_.of(host);
    if (host == token() || (seen && seen->version == known.version)) continue;
    if (now - (seen ? seen->heard_at : survey_.leading_since) < patience) return now + kPlanInterval;
  }
  all_know_ending_ = true;
  for (const Token keeper : known.keepers)
    if (keeper != token()) send(keeper, Farewell{});
  return kNever;
}

// A lost host has just been heard, so a cut has healed. Those behind it need some calls to become members again, and
// would otherwise look for the job until HALYARD_REJOIN_TIMEOUT. A job whose lost hosts stay silent waits for nobody.
bool Node::awaits_the_lost(Time now) const {
  return ended_at_ != kNever && lost_heard_at_ > ended_at_ - periods().spare_silence &&
         now - ended_at_ < periods().silence;
}

// They answer with a call, and are then told the ending. A silent member may be behind the same cut.
Time Node::summon_the_lost(Time now) {
  if (!awaits_the_lost(now)) return kNever;
  if (now < next_summons_of_lost_) return next_summons_of_lost_;
  for (const Departure& each : log_.record().departures)
    if (each.lost && each.host != token() && !is_absent(each.host)) send(each.host, Answer{token()});
  if (leads(now)) summon_the_unheard(now);
  return next_summons_of_lost_ = now + kReportInterval;
}

void Node::receive(Token /*from*/, Version /*theirs*/, Farewell& /*farewell*/, Time /*now*/) {
  all_know_ending_ = true;
}

bool Node::may_exit(Time now) const {
  if (const Departure* departure = log_.record().departure_of(token()); departure && !departure->lost) return true;
  if (!log_.record().ending || awaits_the_lost(now)) return false;
  if (all_know_ending_) return true;
  return ended_at_ != kNever && (!log_.record().is_keeper(token()) || now - ended_at_ >= periods().spare_silence);
}

}  // namespace halyard::launcher::record
