#include "launcher/planner/world_plan.h"

#include <fmt/format.h>

#include "launcher/planner/member_plan.h"
#include "launcher/planner/resize_plan.h"
#include "launcher/planner/standstill.h"
#include "launcher/record/old_ranks.h"

namespace halyard::launcher::record {

WorldPlan::WorldPlan(const Situation& situation, WorldId id, WorldTimes& times)
    : situation_(situation),
      record_(situation.record),
      id_(id),
      world_(record_.worlds.at(id)),
      times_(times),
      hosts_(world_.hosts()) {
  if (world_.closed) best_account_ = world_.cause;
  for (const Token host : hosts_) {
    const WorldReport* report = situation.report_of(host, id);
    if (!report) continue;
    reports_.push_back(report);
    if (report->congested) times.congested = std::max(times.congested, situation.survey.of(host)->heard_at);
    // A closed incarnation cannot succeed, not even by an abort with status 0.
    const std::optional<Cause>& failure = report->failure;
    if (failure && failure->kind > best_account_.kind && !(world_.closed && failure->exit_status == 0))
      best_account_ = *failure;
  }
  best_account_ = account_on_trial(situation, std::move(best_account_));

  const Time now = situation.survey.now;
  if (times.incarnation != world_.incarnation)
    times = {.incarnation = world_.incarnation, .opened = now, .closed_in = times.closed_in, .closed = times.closed};
  if (std::exchange(times.closed_in, world_.closed_in) != world_.closed_in) times.closed = now;
  if (any(&WorldReport::watched)) times.watched = std::min(times.watched, now);
}

std::optional<Cause> WorldPlan::ending() const {
  if (world_.waits()) return std::nullopt;
  if (record_.failure) return may_work_apart() ? std::nullopt : record_.failure;
  if (world_.is_aborted_with_0()) return ending_of_abort_with_0();
  if (best_account_.is_final() && !best_account_.is_abort_with_0()) return best_account_;
  const size_t finished = std::ranges::count_if(hosts_, [&](Token host) { return situation_.has_finished(host, id_); });
  if (!world_.closed && best_account_.kind == Cause::Kind::kNone && finished == hosts_.size())
    return Cause{.exit_status = record_.flaw.empty() || record_.has_tasks() ? 0 : 1, .text = record_.flaw};
  return std::nullopt;
}

// A host that is lost meanwhile may take output with it, or a script that had yet to store the result.
std::optional<Cause> WorldPlan::ending_of_abort_with_0() const {
  bool are_all_settled = true;
  for (const Token host : hosts_) {
    const WorldReport* report = situation_.report_of(host, id_);
    const bool is_settled = report && report->settlement;
    if (is_settled && report->settlement->exit_status != 0) return report->settlement;
    if (is_settled || situation_.has_finished(host, id_)) continue;
    are_all_settled = false;
    if (record_.member(host) && situation_.silence_of(host) <= situation_.periods.long_silence) continue;
    Cause loss = loss_of(host);
    loss.text += " before its ranks had ended, after an abort with status 0";
    return loss;
  }
  if (!are_all_settled) return std::nullopt;
  return record_.flaw.empty() || record_.has_tasks() ? world_.cause : Cause{.text = record_.flaw};
}

Close WorldPlan::close(Cause cause) const { return {id_, std::move(cause)}; }

Cause WorldPlan::loss_of(Token host) const {
  const Share& share = *std::ranges::find(world_.placement, host, &Share::host);
  return {.kind = Cause::Kind::kHostLost,
          .rank = share.ranks.first,
          .host = host,
          .text = is_absent(host) ? fmt::format("host {} did not turn up", share.index)
                                  : fmt::format("lost host {}", share.index)};
}

Entry WorldPlan::while_open() {
  if (best_account_.kind == Cause::Kind::kExit && !record_.outlives_failures()) return give_up(final_cause(), "");
  if (best_account_.kind != Cause::Kind::kNone) return {close(best_account_)};
  if (const std::optional<Token> host = unheard_host()) return {close(loss_of(*host))};
  if (const std::optional<Cause> stall = stalled_start()) return {close(*stall)};
  if (const std::optional<Cause> hang = find_standstill(situation_, id_))
    return record_.outlives_failures() ? Entry{close(*hang)} : Entry{End{*hang}};
  if (const std::optional<Cause> lack = lack_of_ports()) return {close(*lack)};
  if (!world_.stragglers.empty() && have_stragglers_gone()) return {Release{id_}};
  return plan_move();
}

// The ranks' detector can tell a full link from a cut, so while it runs, it is left to decide. But a launcher
// that stays silent holds up output and saves, so it is given up in the end, unless a full link explains it.
std::optional<Token> WorldPlan::unheard_host() const {
  const bool is_watched = std::ranges::any_of(hosts_, [&](Token host) {
    const WorldReport* report = situation_.report_of(host, id_);
    return report && report->watched && situation_.hears(host);
  });
  const bool is_urgent = !is_watched && (record_.outlives_failures() || any(&WorldReport::waits_in_init));
  Duration limit = is_urgent ? situation_.periods.unwatched_silence : situation_.periods.long_silence;
  // A task of which no host is heard may be behind a full link, and could not restart any sooner.
  const auto is_heard = [&](Token host) { return situation_.hears(host); };
  if (record_.has_tasks() && (is_watched || (any(&WorldReport::watched) && std::ranges::none_of(hosts_, is_heard))))
    limit = situation_.periods.lease + kWatchedBeyondLease - kRollCall;
  else if (situation_.since(times_.congested) <= limit)
    return std::nullopt;
  for (const Token host : hosts_) {
    // The first packet between two hosts of a large network can take seconds.
    const bool may_be_cold = !situation_.survey.of(host) && record_.hosts > kMostKeepers;
    const Duration patience = may_be_cold ? limit + situation_.periods.spare_silence : limit;
    if (situation_.whole_silence_of(host) <= patience && record_.member(host))
      continue;  // another task may have missed it
    if (!situation_.has_finished(host, id_)) return host;
  }
  return std::nullopt;
}

const Member* WorldPlan::unproven_host() const {
  for (const Token host : hosts_)
    if (const Member* member = record_.member(host); member && !member->proven && !member->shunned) return member;
  return nullptr;
}

// Ranks that have never heard each other wait out the start-up timeout, as for a slow route. With a host that has never
// worked, a firewall is likelier.
std::optional<Cause> WorldPlan::stalled_start() {
  if (!any(&WorldReport::waits_in_init) || !have_met()) return std::nullopt;
  times_.met = std::min(times_.met, situation_.survey.now);
  const Member* suspect = situation_.since(times_.met) > situation_.periods.unproven_start ? unproven_host() : nullptr;
  if (!suspect) return std::nullopt;
  return Cause{.kind = Cause::Kind::kVerdict,
               .rank = loss_of(suspect->token()).rank,
               .host = suspect->token(),
               .text = fmt::format("the ranks of host {} cannot join the others; a firewall must pass both TCP and UDP",
                                   suspect->index)};
}

// Such a host starts no rank. Once the record knows, the next placement leaves it out.
std::optional<Cause> WorldPlan::lack_of_ports() const {
  for (const Token host : hosts_) {
    const Member* member = record_.member(host);
    const WorldReport* report = member && member->stalled ? situation_.report_of(host, id_) : nullptr;
    if (report && report->phase == WorldReport::Phase::kStarting && situation_.survey.of(host)->report.lacks_ports)
      return Cause{.kind = Cause::Kind::kMove,
                   .rank = loss_of(host).rank,
                   .host = host,
                   .text = fmt::format("a stuck process on host {} holds one of HALYARD_PORTS", member->index)};
  }
  return std::nullopt;
}

bool WorldPlan::have_stragglers_gone() const {
  std::map<Incarnation, std::set<Outwaited>> by_survivors;
  return std::ranges::all_of(world_.stragglers, [&](const Straggler& each) {
    if (has_cleared(situation_, each.host, id_)) return true;
    std::set<Outwaited>& outwaited = by_survivors[each.incarnation];
    if (outwaited.empty()) outwaited = outwaited_by_survivors(each.incarnation);
    const StragglerFacts facts{.leased_at = situation_.leased_at(each.host),
                               .opened_at = times_.opened,
                               .is_outwaited_by_all = !outwaited.empty() && !outwaited.contains(Outwaited::kNothing),
                               .is_deserted = outwaited.contains(Outwaited::kDesertion)};
    return situation_.survey.now > end_of_old_ranks(record_, situation_.periods, each.bound, facts);
  });
}

std::set<Outwaited> WorldPlan::outwaited_by_survivors(Incarnation incarnation) const {
  std::set<Outwaited> outwaited;
  for (const Straggler& each : world_.stragglers) {
    const bool was_lost = each.incarnation == incarnation && each.bound != Straggler::Bound::kLease;
    if (was_lost || incarnation < each.since || incarnation > each.incarnation) continue;
    const Observation* seen = situation_.survey.of(each.host);
    const WorldReport* report = seen ? seen->report.of(id_) : nullptr;
    const bool has_answered = report && report->outwaited.contains(incarnation);
    outwaited.insert(has_answered ? report->outwaited.at(incarnation) : Outwaited::kNothing);
  }
  return outwaited;
}

std::optional<Cause> WorldPlan::reason_to_leave() const {
  std::optional<Cause> reason;
  if (times_.yields_to)
    reason = {.kind = Cause::Kind::kMove,
              .text = fmt::format("task {}, which began earlier, needs its slots", *times_.yields_to)};
  for (const Token host : hosts_) {
    const Member* member = record_.member(host);
    if (!member || member->stays() || (!world_.closed && situation_.has_finished(host, id_))) continue;
    const Observation* seen = situation_.survey.of(host);
    const bool has_notice = seen && seen->report.notice;
    reason = has_notice ? *seen->report.notice : Cause{.text = fmt::format("host {} is being drained", member->index)};
    reason->kind = Cause::Kind::kMove;
    reason->host = host;
    reason->rank = loss_of(host).rank;
    if (has_notice) break;
  }
  return reason;
}

std::optional<Cause> WorldPlan::reason_to_move() const {
  const auto is_shunned = [&](Token host) { return record_.member(host) && record_.member(host)->shunned; };
  if (record_.restarts == 0 || record_.has_tasks() || situation_.objection() ||
      (hosts_.size() == record_.hosts && std::ranges::none_of(hosts_, is_shunned)))
    return std::nullopt;
  const std::optional<Layout> layout = lay_out(situation_);
  for (HostIndex index = 0; layout && index < record_.hosts; ++index) {
    const Share& share = world_.share_of(record_.shape.block_of(index).first);
    const bool is_guest = share.index != index;
    if (layout->holders[index] == (is_guest ? kNoToken : share.host) || situation_.is_pinned(share.host)) continue;
    return Cause{.kind = Cause::Kind::kMove,
                 .rank = share.ranks.first,
                 .host = share.host,
                 .text = is_guest ? fmt::format("a spare has come for the ranks of host {}", index)
                                  : fmt::format("host {} is slow or unreliable, and gives up its ranks", index)};
  }
  return std::nullopt;
}

Entry WorldPlan::plan_move() {
  const std::optional<Cause> leaver = reason_to_leave();
  std::optional<Cause> reason = leaver ? leaver : reason_to_move();
  const bool is_resizing = !reason && (reason = reason_to_resize(situation_));
  if (!reason) {
    times_.move_wanted = times_.first_stood = times_.move_planned = kNever;
    if (world_.move != 0 && situation_.is_settled()) return {AskToMove{id_, false}};
    return {};
  }
  times_.move_wanted = std::min(times_.move_wanted, situation_.survey.now);
  if (world_.move != 0) {
    stop_clocks_while_saving();
    // A move for speed is not worth unsaved work, so its time runs only while some loop stands still for it.
    if (!leaver && std::ranges::none_of(reports_, &WorldReport::stands)) {
      times_.move_wanted = situation_.survey.now;
      if (std::ranges::count(reports_, WorldReport::Readiness::kUnsaved, &WorldReport::readiness) > 0) return {};
    }
    if (!is_ready_to_move() || (is_resizing && !record_.recut.is_possible())) return {};
    reason->at_checkpoint = times_.first_stood != kNever && std::ranges::none_of(reports_, &WorldReport::is_busy);
    return {close(*reason)};
  }
  if (leaver || situation_.since(times_.move_wanted) >= kToBatchMoves) return {AskToMove{id_, true}};
  return {};
}

// The deadlines are for ranks that never come to their save, and not for a save that takes long.
void WorldPlan::stop_clocks_while_saving() {
  const Time now = situation_.survey.now;
  const Duration passed = now - std::min(now, std::exchange(times_.move_planned, now));
  const auto is_sending = [&](const auto& each) {
    return std::ranges::count(each.second.report.store.moving, id_) > 0 &&
           situation_.silence_of(each.first) < situation_.periods.long_silence;
  };
  if (std::ranges::none_of(situation_.survey.hosts, is_sending)) return;
  times_.move_wanted += passed;
  if (times_.first_stood != kNever) times_.first_stood += passed;
}

// Ranks that wait may need those that stand still. One that computes is on its way to its save, unless it only polls,
// or waits inside MPI.
bool WorldPlan::has_stood_long() const {
  if (times_.first_stood == kNever || situation_.since(times_.first_stood) <= kLongestStandstill) return false;
  return times_.computed < situation_.survey.now - kLongestStandstill ||
         situation_.since(times_.first_stood) > situation_.periods.startup;
}

bool WorldPlan::is_ready_to_move() {
  size_t ready = 0;
  for (const WorldReport* report : reports_) {
    if (report->move != world_.move) continue;
    ready += !report->is_busy();
    if (report->computes) times_.computed = situation_.survey.now;
    if (report->stands()) times_.first_stood = std::min(times_.first_stood, situation_.survey.now);
  }
  const auto cannot_wait = [&](Token host) {
    const Observation* seen = situation_.survey.of(host);
    return seen && seen->report.cannot_wait && !situation_.has_finished(host, id_);
  };
  // Such a host has a deadline of its own, and says when that comes.
  const auto has_notice = [&](Token host) {
    const Observation* seen = situation_.survey.of(host);
    return seen && seen->report.notice && situation_.silence_of(host) < situation_.periods.startup;
  };
  return ready == hosts_.size() || std::ranges::any_of(hosts_, cannot_wait) || has_stood_long() ||
         (situation_.since(times_.move_wanted) > situation_.periods.startup &&
          std::ranges::none_of(hosts_, has_notice));
}

Entry WorldPlan::while_closed() {
  if (record_.failure) {
    const Entry losses = drop_silent_hosts();
    return losses.empty() ? plan_last_saves() : losses;
  }
  if (std::optional<Entry> losses = call_the_roll()) return *losses;
  const Duration waited = situation_.since(times_.closed);
  const Cause cause = final_cause();
  if (cause.kind == Cause::Kind::kConsequence && waited < kForBetterAccount) return {};
  if (record_.has_tasks()) return reopen_task(cause);
  if (record_.restarts == 0) return give_up(cause, "");
  const auto has_notice = [](const auto& each) { return each.second.leaving == Member::Leaving::kNotice; };
  if (std::ranges::all_of(record_.members, has_notice)) {
    // A host that is lost among notices has most likely had one too.
    for (const auto& [host, seen] : situation_.survey.hosts)
      if (cause.kind < Cause::Kind::kExit && seen.report.notice && record_.member(host))
        return give_up(*seen.report.notice, "");
    return give_up(cause, "");
  }

  Record next = record_;
  const bool goes_back = go_back_if_failed(situation_, cause, !why_not_restart(cause).empty(), next);
  const bool counts =
      cause.kind != Cause::Kind::kMove && !goes_back && !is_absent(cause.host) && !lay_blame(cause, next);
  if (const std::string_view why = why_not_restart(cause); counts && !why.empty()) return give_up(cause, why);
  if (!goes_back) avoid_failed_starts(cause, next);
  if (cause.host == host_without_memory() && situation_.has_free_spare()) next.members.at(cause.host).shunned = true;
  if ((counts && backs_off()) || situation_.awaits_a_spare()) return {};
  if (!goes_back) take_wanted_shape(situation_, cause, next);
  if (const std::optional<Layout> layout = lay_out({next, situation_.survey, situation_.periods}))
    return awaits_answer_of(*layout) ? Entry() : open(std::move(next), *layout, cause, counts);
  if (waited < situation_.periods.startup) return {};
  return give_up(cause, ", and no host had room for its ranks within HALYARD_STARTUP_TIMEOUT");
}

// A program that names its checkpoints anew at each start saves for ever, and gets nowhere.
std::string_view WorldPlan::why_not_restart(const Cause& cause) const {
  if (restarts_left(cause) == 0) return ", and no restarts are left";
  if (has_lost_checkpoint(record_, situation_.survey, id_))
    return ", and a restart would find its checkpoint lost again";
  if (record_.saves_in_vain(world_, cause))
    return ", and no restarts are left, since the latest ones resumed no checkpoint; raise --restarts if they did get "
           "further";
  return "";
}

// A large job can lose several machines between two saves, which says nothing against a program that has shown that it
// saves. Nor does a host that is lost before a restart has got going.
bool WorldPlan::is_extra(const Cause& cause) const {
  if (cause.kind != Cause::Kind::kHostLost) return false;
  if (world_.progressed_in) return true;
  const bool was_awaited = std::ranges::count(reports_, WorldReport::Phase::kArrived, &WorldReport::phase) > 0;
  return world_.incarnation > 0 && !have_met() && (was_awaited || !situation_.report_of(cause.host, id_));
}

// A program that brings its machines down must still come to an end.
uint32_t WorldPlan::restarts_left(const Cause& cause) const {
  const uint64_t losses = world_.losses_in_a_row + is_extra(cause);
  const uint64_t allowed = record_.restarts + std::min<uint64_t>(losses, world_.ranks);
  return std::min<uint64_t>(allowed - std::min<uint64_t>(allowed, world_.restarts_in_a_row), UINT32_MAX);
}

Entry WorldPlan::give_up(Cause cause, std::string_view why) const {
  cause.text += why;
  if (cause.exit_status == 0) cause.exit_status = 1;
  if (cause.kind <= Cause::Kind::kExit && any(&WorldReport::works_apart))
    return world_.closed ? Entry{NoteFailure{cause}} : Entry{close(cause), NoteFailure{cause}};
  return {record_.has_tasks() ? Change(TaskEnding{id_, cause}) : End{cause}};
}

bool WorldPlan::may_work_apart() const {
  return std::ranges::any_of(hosts_, [&](Token host) {
    const WorldReport* report = situation_.report_of(host, id_);
    return record_.member(host) && (report ? report->works_apart : !situation_.survey.of(host));
  });
}

// After a failure, a notice moves nobody. The groups save as if it did, and are then let go.
Entry WorldPlan::plan_last_saves() {
  bool is_wanted = false;
  bool have_saved = true;
  for (const Token host : hosts_) {
    const WorldReport* report = situation_.report_of(host, id_);
    if (!report || !report->works_apart || !record_.member(host)) continue;
    const Observation& seen = *situation_.survey.of(host);
    is_wanted |= seen.report.notice && !seen.report.cannot_wait && (world_.move != 0 || report->move == 0);
    have_saved &= report->move == world_.move && !report->is_busy();
    if (report->readiness == WorldReport::Readiness::kStanding)
      times_.first_stood = std::min(times_.first_stood, situation_.survey.now);
  }
  if (world_.move == 0) {
    times_.first_stood = times_.move_planned = kNever;
    return is_wanted ? Entry{AskToMove{id_, true}} : Entry();
  }
  times_.move_wanted = std::min(times_.move_wanted, situation_.survey.now);
  stop_clocks_while_saving();
  const bool is_over = situation_.is_settled() && (!is_wanted || have_saved || has_stood_long());
  return is_over ? Entry{AskToMove{id_, false}} : Entry();
}

// The groups that go on then save without them. One that was only behind a full link comes back as a spare.
Entry WorldPlan::drop_silent_hosts() const {
  Entry losses;
  for (const Token host : hosts_)
    if (record_.member(host) && situation_.silence_of(host) > situation_.periods.spare_silence)
      losses.push_back(Departure{host, record_.member(host)->index, true, record_.version + 1});
  return losses;
}

bool WorldPlan::backs_off() const {
  return world_.restarts_in_a_row >= 2 && times_.closed - times_.opened < kLongestBackOff &&
         situation_.since(times_.closed) <
             std::min(kLongestBackOff, kFirstBackOff * (1 << std::min(world_.restarts_in_a_row - 2, 8u)));
}

Entry WorldPlan::reopen_task(const Cause& cause) const {
  const bool counts = cause.kind != Cause::Kind::kMove;
  if (record_.restarts == 0) return give_up(cause, "");
  if (const std::string_view why = why_not_restart(cause); counts && !why.empty()) return give_up(cause, why);
  if (counts && backs_off()) return {};
  return {Open{id_, {}, cause, have_met(), counts, lost_hosts(), is_extra(cause)}};
}

std::optional<Entry> WorldPlan::call_the_roll() const {
  const Duration waited = situation_.since(times_.closed);
  std::optional<Entry> losses;
  for (const Token host : hosts_) {
    const Member* member = record_.member(host);
    const bool is_heard = situation_.hears(host);
    if (!member || (is_heard && situation_.survey.of(host)->version >= world_.closed_in)) continue;
    if (!losses) losses.emplace();
    const bool is_silent = !is_heard && situation_.since(situation_.leased_at(host)) >= situation_.periods.silence;
    const bool is_replaceable = is_silent && any(&WorldReport::has_missed_a_host) && situation_.has_free_spare();
    const Duration patience = is_replaceable ? kRollCallAfterVerdict
                              : is_silent    ? kRollCall
                                             : situation_.periods.long_silence;
    if (situation_.is_settled() && waited >= patience)
      losses->push_back(Departure{host, member->index, true, record_.version + 1});
  }
  return losses;
}

// The roll call of the spares that are to get ranks. One that has died is soon not heard, and so not chosen.
bool WorldPlan::awaits_answer_of(const Layout& layout) const {
  const auto has_not_answered = [&](Token host) {
    return situation_.hears(host) && situation_.survey.of(host)->version < world_.closed_in;
  };
  return situation_.since(times_.closed) < situation_.periods.silence &&
         std::ranges::any_of(layout.holders, has_not_answered);
}

// One for whose ranks another host's have waited in vain in halyard_init.
std::optional<Token> WorldPlan::absent_host() const {
  const auto has_waited = [](const WorldReport* each) {
    return each->is_overdue && each->phase == WorldReport::Phase::kArrived;
  };
  if (!record_.outlives_failures() || std::ranges::none_of(reports_, has_waited)) return std::nullopt;
  for (const Token host : hosts_)
    if (const WorldReport* report = situation_.report_of(host, id_);
        report && report->phase == WorldReport::Phase::kStarting)
      return host;
  return std::nullopt;
}

std::optional<Token> WorldPlan::host_without_memory() const {
  for (const Token host : hosts_)
    if (const WorldReport* report = situation_.report_of(host, id_);
        report && report->lacked_memory && record_.member(host))
      return host;
  return std::nullopt;
}

// What befalls a host that is leaving is part of its move.
Cause WorldPlan::final_cause() const {
  Cause cause = best_account_;
  if (const std::optional<Token> host = absent_host(); host && cause.kind <= Cause::Kind::kExit) {
    const Share& share = *std::ranges::find(world_.placement, *host, &Share::host);
    cause = {.kind = Cause::Kind::kExit,
             .rank = share.ranks.first,
             .host = *host,
             .exit_status = cause.exit_status,
             .text = fmt::format("some rank on host {} did not call halyard_init within HALYARD_STARTUP_TIMEOUT",
                                 share.index)};
  }
  for (const Token host : hosts_)
    if (!record_.member(host) && std::ranges::count(world_.finished, host) == 0 && cause.kind < Cause::Kind::kExit &&
        cause.kind != Cause::Kind::kHostLost)
      cause = loss_of(host);
  if (record_.restarts == 0 && cause.kind == Cause::Kind::kHostLost && best_account_.kind == Cause::Kind::kVerdict)
    cause.text += ": " + best_account_.text;
  // Every member's save fails with it, so the rank that has exited first may be anywhere.
  if (const std::optional<Token> host = host_without_memory(); host && cause.is_programs_error()) {
    cause.host = *host;
    cause.text += fmt::format(", and host {} is short of memory", record_.member(*host)->index);
  }
  if (const Member* culprit = record_.member(cause.host); culprit && !culprit->stays())
    cause = reason_to_leave().value_or(cause);
  cause.at_checkpoint = best_account_.at_checkpoint;
  return cause;
}

// A lasting cut ends an incarnation as soon as the detector can tell.
bool WorldPlan::was_short_lived() const {
  return times_.watched == kNever || times_.closed - times_.watched < situation_.periods.spare_silence;
}

bool WorldPlan::lay_blame(const Cause& cause, Record& next) const {
  // The set-up may take any time to come to a cut, above all if only MPI crosses that.
  const bool recurs = was_short_lived() || (cause.kind == Cause::Kind::kCut && world_.restarts_in_a_row > 0);
  for (auto& [host, member] : next.members) {
    const bool had_part = host == cause.host || host == cause.other_host;
    if (member.proven && (!had_part || !recurs)) member.blames = 0;
    // One that once worked is a better place for a lost host's ranks than the hosts that have their own.
    if (cause.kind == Cause::Kind::kHostLost && member.proven && member.index == kNoHost &&
        !situation_.has_free_spare())
      member.shunned = false;
  }
  const bool is_cut = cause.kind == Cause::Kind::kCut;
  // Ranks that do not hear each other cannot tell whose fault that is.
  const Member* newcomer = cause.kind <= Cause::Kind::kVerdict ? unproven_host() : nullptr;
  // The ranks evict either end. The one that was also at the cut before this is likelier to be at fault.
  const auto blames_of = [&](Token host) { return next.member(host) ? next.member(host)->blames : 0; };
  const bool other_is_likelier =
      blames_of(cause.other_host) > blames_of(cause.host) && !situation_.is_pinned(cause.other_host);
  const bool spares_host =
      is_cut && cause.other_host != kNoToken && (situation_.is_pinned(cause.host) || other_is_likelier);
  const Token blamed = newcomer ? newcomer->token() : spares_host ? cause.other_host : cause.host;
  if (!next.member(blamed) || !(is_cut || newcomer || times_.watched == kNever)) return false;
  Member& culprit = next.members.at(blamed);
  const bool is_excused = !culprit.proven && !culprit.shunned;
  culprit.blames += 1;
  if (is_cut && !spares_host && cause.other_host != cause.host && next.member(cause.other_host))
    next.members.at(cause.other_host).blames += 1;
  // A program that fails by itself does so on any host.
  const bool may_be_at_fault = !culprit.proven || cause.kind != Cause::Kind::kExit || situation_.has_free_spare();
  culprit.shunned |= (is_cut && situation_.has_free_spare()) || (culprit.blames >= 2 && may_be_at_fault);
  return is_excused;
}

// Only another host can show whether it is the program that fails, or the host. So the last restart is made elsewhere.
void WorldPlan::avoid_failed_starts(const Cause& cause, Record& next) const {
  if (!world_.is_failed_start(cause) || !next.member(cause.host)) return;
  Member& culprit = next.members.at(cause.host);
  const size_t failures = std::ranges::count(world_.failed_starts, cause.host) + 1;
  const bool is_last = restarts_left(cause) == 1;
  const bool was_spare = culprit.applicant.asked_index == kNoHost;
  const RankRange own = culprit.index < record_.hosts ? record_.shape.block_of(culprit.index) : RankRange();
  const bool is_guest = cause.rank != kNoRank && (cause.rank < own.first || cause.rank >= own.end());
  const bool fails_anywhere = std::ranges::any_of(
      world_.failed_starts, [&](Token host) { return host != cause.host && (is_guest || world_.uses(host)); });
  const bool is_hopeless = !fails_anywhere && failures >= (is_last ? kFailedStartsToYield : kFailedStartsToCrowd);
  culprit.unpinned |= is_hopeless;
  if (situation_.has_free_spare() || (was_spare && !fails_anywhere)) {
    culprit.shunned |= failures >= kFailedStartsToYield || is_last;
  } else if (!fails_anywhere) {
    culprit.shunned |= is_hopeless;
  } else if (!is_last) {
    for (const Token host : world_.failed_starts)  // they were not to blame
      if (next.member(host) && next.member(host)->proven) next.members.at(host).shunned = false;
  }
}

// Ranks are watched only once every host's have met.
LostHosts WorldPlan::lost_hosts() const {
  std::set<Token> lost;
  for (const Token host : hosts_)
    if (!record_.member(host) && std::ranges::count(world_.finished, host) == 0) lost.insert(host);
  if (lost.empty() || !have_met()) return {};
  return {{lost.begin(), lost.end()}, bound_for(record_, world_, lost)};
}

// Whether halyard_init may have returned anywhere. The hosts that are left have all answered since the closing.
bool WorldPlan::have_met() const {
  return std::ranges::all_of(hosts_, [&](Token host) {
    const WorldReport* report = situation_.report_of(host, id_);
    return !record_.member(host) || (report && report->phase >= WorldReport::Phase::kMet);
  });
}

Entry WorldPlan::open(Record next, const Layout& layout, const Cause& cause, bool counts) const {
  for (auto& [host, member] : next.members) member.index = kNoHost;
  for (HostIndex index = 0; index < next.hosts; ++index)
    if (layout.holders[index] != kNoToken) next.members.at(layout.holders[index]).index = index;
  Entry entry;
  if (encoding::encode(next.resizing) != encoding::encode(record_.resizing))
    entry.push_back(SetResizing{next.resizing, next.shape == record_.shape ? std::nullopt : std::optional(next.shape)});
  for (const auto& [host, member] : next.members)
    if (encoding::encode(member) != encoding::encode(*record_.member(host))) entry.push_back(SetMember{member});
  entry.push_back(Open{id_, layout.guests, cause, have_met(), counts, lost_hosts(), is_extra(cause)});
  return entry;
}

}  // namespace halyard::launcher::record
