#include "launcher/record/duties.h"

namespace halyard::launcher::record {

Duties::Order Duties::review(const Record& record, const Facts& facts) {
  const auto found = record.worlds.find(report_.world);
  const World* world = found == record.worlds.end() ? nullptr : &found->second;
  is_placed_ = world && world->uses(self_);
  if (is_placed_ && world->incarnation != report_.incarnation)
    report_ = {.world = report_.world, .incarnation = world->incarnation};

  const Order order = advance(record, is_placed_ ? world : nullptr, facts);
  const bool is_running = state_ == State::kRunning;
  may_admit_ = is_running && facts.has_lease && world && world->stragglers.empty();
  report_.oldest_process = facts.has_processes || order == Order::kStart ? started_ : kNoIncarnation;
  report_.watched = is_running && facts.watched;
  report_.congested = report_.watched && facts.congested;
  report_.waits_in_init = is_running && facts.waits_in_init;
  report_.works_apart = facts.works_apart && !record.outlives_failures();
  report_.computes = is_running && facts.computes;
  report_.keeps_local_file = facts.keeps_local_file;
  report_.standstill = is_running ? facts.standstill : std::nullopt;
  report_.still_groups = is_running ? facts.still_groups : decltype(facts.still_groups)();
  report_.outwaited = facts.outwaited;
  report_.is_in_doubt = facts.is_in_doubt;
  report_.has_own_inputs = facts.has_own_inputs;
  report_.move = world ? world->move : 0;
  report_.readiness = is_running || report_.works_apart ? facts.readiness : WorldReport::Readiness::kIdle;
  return order;
}

// `world` is null unless it is placed here.
Duties::Order Duties::advance(const Record& record, const World* world, const Facts& facts) {
  const bool is_open = world && !world->closed && !record.ending;
  if (state_ == State::kRunning && !(is_open && world->incarnation == started_)) {
    state_ = State::kEnding;
    return Order::kEnd;
  }
  if ((state_ == State::kRunning || state_ == State::kEnding) && facts.has_processes && facts.is_out_of_time) {
    const Member* member = record.member(self_);
    const std::string name = member && member->index != kNoHost ? fmt::format("host {}", member->index) : "a host";
    note_failure({.kind = Cause::Kind::kConsequence, .host = self_, .text = name + " lost touch with the job"});
    state_ = State::kKilled;
    return Order::kKill;
  }
  if (state_ != State::kRunning && !facts.has_processes) state_ = State::kIdle;
  if (state_ == State::kIdle && is_open && world->incarnation != started_ && facts.has_lease && facts.can_start &&
      (!record.has_tasks() || world->stragglers.empty())) {
    started_ = world->incarnation;
    state_ = State::kRunning;
    return Order::kStart;
  }
  return Order::kNone;
}

void Duties::note_phase(WorldReport::Phase phase) {
  if (report_.incarnation == started_) report_.phase = std::max(report_.phase, phase);
}

void Duties::note_failure(const Cause& cause) {
  if (report_.incarnation == started_ && (!report_.failure || cause.kind > report_.failure->kind))
    report_.failure = cause;
}

void Duties::note_overdue() { report_.is_overdue |= report_.incarnation == started_ && state_ == State::kRunning; }

}  // namespace halyard::launcher::record
