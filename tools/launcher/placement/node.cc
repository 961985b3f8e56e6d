#include "launcher/placement/node.h"

#include <algorithm>

#include "launcher/thresholds.h"

namespace halyard::launcher::placement {
namespace {

Duration standby_interval(HostIndex hosts) {
  return kStandbyInterval * std::max<HostIndex>(1, hosts / kHostsPerStandbyInterval);
}

}  // namespace

Node::Node(const JobOptions& options, Token self, Timeouts timeouts, Host& host)
    : options_(options),
      self_(self),
      host_(host),
      coordinator_(self, timeouts, standby_interval(options.hosts), outgoing_) {}

void Node::found(std::vector<Holder> holders, Time now) {
  if (!placement_) adopt(Placement(options_, kFirstVersion, {.holders = std::move(holders)}), now);
}

uint32_t Node::ask(Question::Kind kind) {
  questions_.push_back({++questions_asked_, kind});
  next_call_at_ = {};
  return questions_asked_;
}

uint32_t Node::reserve(Departure::Kind kind) {
  departure_ = {.id = kind == Departure::Kind::kNone ? 0 : ++questions_asked_, .kind = kind};
  next_call_at_ = {};
  return departure_.id;
}

Departure Node::wanted_departure() const { return {index().value_or(kNoHost), departure_.id, departure_.kind}; }

void Node::adopt(Placement placement, Time now) {
  const std::optional<HostIndex> before = index();
  const Placement& adopted = placement_.emplace(std::move(placement));
  acceptor_ = {};
  coordinator_.restart(adopted, now);
  next_call_at_ = called_at_ = {};
  next_reminder_at_ = now + kVersionReminder;
  if (!before || before == index()) return;
  if (standby_) standby_->preferred = *before;
  questions_.clear();
  departure_ = {};
  released_.clear();
  leaving_ = false;
}

void Node::handle(Token from, const Envelope& envelope, Time now) {
  const Body& body = envelope.body;
  if (called_since_.erase(from) || !placement_) unanswered_since_ = kNever;
  if (const auto* snapshot = std::get_if<Snapshot>(&body)) {
    if (envelope.version > version()) adopt(Placement(options_, envelope.version, *snapshot), now);
    return;
  }
  if (envelope.version > version() && now >= next_snapshot_request_at_) {
    next_snapshot_request_at_ = now + kAttentionInterval;
    send(from, WantSnapshot{});
  }
  if (!placement_) return;

  const bool calls = std::holds_alternative<Standby>(body) || std::holds_alternative<Attention>(body);
  const bool is_reply = std::holds_alternative<Promise>(body) || std::holds_alternative<Accepted>(body) ||
                        std::holds_alternative<Rejected>(body) || std::holds_alternative<Commit>(body);
  if (std::holds_alternative<WantSnapshot>(body)) {
    // A launcher that has no placement is new, and may be meant for the next job on the same address.
    if (!retired_ || envelope.version != kNoVersion) send(from, placement_->snapshot());
  } else if (calls || (envelope.version < version() && !is_reply)) {
    send(from, Status{});
  }
  if (envelope.version == version() || std::holds_alternative<Standby>(body)) handle_current(from, envelope, now);
}

void Node::handle_current(Token from, const Envelope& envelope, Time now) {
  if (!placement_) return;
  coordinator_.handle(from, envelope, *placement_, now);
  if (const auto* prepare = std::get_if<Prepare>(&envelope.body)) {
    if (index())
      send(from, acceptor_.on_prepare(*prepare, report(*placement_)));
    else if (standby_ && offers_itself())
      send(from, *standby_);
  } else if (const auto* accept = std::get_if<Accept>(&envelope.body)) {
    if (!acceptor_.has_accepted()) accepted_at_ = now;
    if (index()) send(from, acceptor_.on_accept(*accept));
  } else if (const auto* commit = std::get_if<Commit>(&envelope.body)) {
    for (const auto& [host, question] : commit->change.confirmations)
      if (host == index()) take_answer({question, 1});
    Placement next = *placement_;
    next.apply(commit->change);
    adopt(std::move(next), now);
  } else if (const auto* answer = std::get_if<Answer>(&envelope.body)) {
    take_answer(*answer);
  }
}

void Node::take_answer(const Answer& answer) {
  const bool refuses_departure = answer.question == departure_.id && departure_.kind != Departure::Kind::kNone;
  if (refuses_departure) departure_ = {};
  if (refuses_departure || std::erase_if(questions_, [&](const Question& each) { return each.id == answer.question; }))
    answers_.push_back(answer);
}

HostReport Node::report(const Placement& placement) {
  HostReport report{.has_members = host_.has_members(),
                    .questions = questions_,
                    .released = released_,
                    .leaving = leaving_,
                    .departure = wanted_departure(),
                    .needed_input = host_.needed_input()};
  for (const FailedHost& failed : host_.failed_hosts(placement)) report.failed_hosts.push_back(failed.host);
  report.capacity = host_.capacity();
  if (retired_) report.capacity.most_guests = 0;
  return report;
}

void Node::advance(Time now) {
  if (placement_) {
    const Placement& placement = *placement_;
    const std::vector<FailedHost> failed = host_.failed_hosts(placement);
    const size_t position = choose_coordinators(placement, failed, now);
    if (index() && !retired_) coordinator_.advance(placement, failed, position, acceptor_.promised(), now);
    // A launcher that missed a Commit may be the one that has to start a rank, or to release it.
    // Voters that have been overruled answer each other, and so never find out by asking.
    if (index() && position == 0 && now >= next_reminder_at_ && placement.version() > kFirstVersion &&
        (host_.any_rank_missing() || placement.any_can_go_home() ||
         (placement.has_overruled() && now >= next_reminder_at_ + kRestBetweenOverruledReminders))) {
      next_reminder_at_ = now + kVersionReminder;
      send(kEveryone, Status{});
    }
  }
  call_coordinators(now);
  deliver_to_self(now);
}

// The list takes voters in order until it has enough that seem to work. Those that do not stay on it, since the fault
// may be at this end. One with no ranks hears no verdicts, and so does not count as working. If no voter
// is left, the next holder stands in.
// Returns how many working ones come before this launcher, or kCoordinators if it is not listed.
size_t Node::choose_coordinators(const Placement& placement, std::span<const FailedHost> failed, Time now) {
  const auto is_able = [&](HostIndex host) {
    return placement.runs_ranks(host) && !std::ranges::binary_search(failed, host, {}, &FailedHost::host);
  };
  size_t working = 0;
  size_t position = kCoordinators;
  bool all_failed = true;
  coordinators_.clear();
  for (const HostIndex host : placement.voters()) {
    const bool must_look_further = index() ? all_failed : working == 0;
    if (working == kCoordinators || (coordinators_.size() >= kMostCoordinators && !must_look_further)) break;
    const Token token = placement.holder(host).token;
    const auto called = called_since_.find(token);
    const bool silent = called != called_since_.end() && now - called->second > kPeerSilence;
    const bool able = is_able(host);
    // One that is so far down the list waits a turn, so that it does not step in on a passing view.
    if (token == self_) position = coordinators_.size() < kMostCoordinators ? working : 1;
    coordinators_.push_back(host);
    working += able && !silent;
    all_failed = all_failed && !able;
  }
  if (!all_failed) return position;
  const auto others = placement.other_holders();
  const auto stand_in = std::ranges::find_if(others, is_able);
  if (stand_in == others.end()) return position;
  coordinators_.push_back(*stand_in);
  if (*stand_in == index()) position = 1;
  return position;
}

// A change whose coordinator has failed must be finished now. Left alone, it would be finished by the next round,
// whenever that comes, and might then remove a host that has long been well again.
bool Node::wants_attention(Time now) const {
  // If every holder has accepted it, a thousand may call at once.
  const Duration patience = stretched(kPeerSilence, acceptor_.promised().electorate());
  const bool unfinished = acceptor_.has_accepted() && now - accepted_at_ > patience && !retired_;
  const std::optional<HostIndex> host = index();
  if (!placement_ || !host) return false;
  const bool wants_other_departure = placement_->departure_of(*host) != wanted_departure() && !retired_;
  return leaving_ || !released_.empty() || !questions_.empty() || wants_other_departure || unfinished;
}

void Node::call_coordinators(Time now) {
  if (!offers_itself() && !wants_attention(now)) {
    called_since_.clear();
    unanswered_since_ = kNever;
    return;
  }
  if (now < next_call_at_) return;
  const bool is_answered = placement_ && offers_itself() && called_since_.empty();
  if (is_answered && now < called_at_ + standby_interval(options_.hosts)) return;
  called_at_ = now;
  next_call_at_ = now + (placement_ && offers_itself() ? kStandbyInterval : kAttentionInterval);
  unanswered_since_ = std::min(unanswered_since_, now);
  if (!placement_) return send(kAnyHolder, WantSnapshot{});
  for (const HostIndex host : coordinators_) {
    const Token token = placement_->holder(host).token;
    if (token != self_) called_since_.try_emplace(token, now);
    send(token, standby_ && offers_itself() ? Body(*standby_) : Body(Attention{}));
  }
}

// A coordinator is also a holder, and its own vote must not depend on a hub. What it sends to everyone goes to the
// others as well. What it sends only to itself goes nowhere else.
void Node::deliver_to_self(Time now) {
  for (size_t index = 0; index < outgoing_.size(); ++index) {
    if (outgoing_[index].to != self_ && outgoing_[index].to != kEveryone) continue;
    const Envelope envelope = outgoing_[index].envelope;
    handle(self_, envelope, now);
  }
  std::erase_if(outgoing_, [&](const Outgoing& each) { return each.to == self_; });
}

bool Node::busy(Time now) const {
  if (offers_itself() || wants_attention(now)) return true;
  if (!placement_ || !index() || retired_) return false;
  if (coordinator_.in_demand(now) || acceptor_.has_accepted()) return true;
  return std::ranges::count(coordinators_, index()) > 0 &&
         (coordinator_.has_ranks_to_place() || host_.any_rank_missing() || placement_->any_can_go_home() ||
          placement_->has_overruled());
}

}  // namespace halyard::launcher::placement
