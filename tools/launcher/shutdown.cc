#include "launcher/shutdown.h"

#include <csignal>

#include "launcher/core/wording.h"
#include "launcher/host/host.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

bool is_ctrl_c(const Cause& cause) {
  return cause.kind == Cause::Kind::kInterrupt && cause.exit_status == 128 + SIGINT;
}

// Any host of a pool may be given a task at any moment.
bool runs_ranks_on(const Record& record, Token host) {
  return record.has_tasks() ||
         std::ranges::any_of(record.worlds, [&](const auto& each) { return each.second.uses(host); });
}

bool can_do_without(const Record& record, Token host) {
  return !record.ending && (!runs_ranks_on(record, host) || (record.outlives_failures() && record.hosts > 1));
}

// Returns for how long the condition has held.
Duration time_while(bool holds, Time& since, Time now) {
  since = holds ? std::min(since, now) : kNever;
  return holds ? now - since : 0s;
}

}  // namespace

Shutdown::Shutdown(const JobOptions& options, const Settings& settings, Token self, Surroundings& around)
    : options_(options),
      settings_(settings),
      self_(self),
      around_(around),
      index_(options.spare ? kNoHost : options.host_index) {}

// The record has no version after its ending, so a Ctrl-C that comes later goes straight to the other launchers.
void Shutdown::on_message(Token from, ByteView message, Time now) {
  if (message.empty()) farewells_.insert(from);
  if (!message.empty() && stop_) interrupt_ranks(now);
}

// Ctrl-C means the whole job, except on a spare. The other signals mean this host. If the job cannot do without it,
// only SIGTERM leaves the ranks time to save.
void Shutdown::on_signal(int signal, const Record* record, Time now) {
  if (is_repeated_signal(now)) return;
  const std::string name = options_.hosts > 1 ? name_of_host(index_) : "the job";
  const Cause cause{.kind = Cause::Kind::kInterrupt,
                    .host = self_,
                    .exit_status = 128 + signal,
                    .text = fmt::format("{} was ended by {}", name, signal_name(signal))};
  const bool can_save = signal == SIGTERM && around_.keeps_checkpoints();
  // Even a host with nothing to save may be needed for the others' saves.
  if (signal == SIGTERM && record && record->failure && !record->ending && !leaving_) {
    leaving_ = leaving_for(cause, signal, now);
    leaving_->owes_signal = can_save;
    if (!can_save) around_.signal_ranks(signal);
    return;
  }
  if (record && !stop_ && (signal != SIGINT || !runs_ranks_on(*record, self_))) {
    if (can_save || can_do_without(*record, self_)) {
      if (around_.has_ranks())
        around_.say(can_do_without(*record, self_) ? fmt::format("draining {}, on {}", name, signal_name(signal))
                                                   : "ending the job at a checkpoint, on SIGTERM");
      return leave(cause, signal, now);
    }
  }
  around_.signal_ranks(signal);
  around_.signal_ranks(SIGCONT);
  end_job(cause, now);
  if (!record || !record->outcome() || signal != SIGINT || is_ctrl_c(*record->outcome())) return;
  for (const auto& [token, member] : record->members) around_.send(token, encoding::encode(signal));
}

// The reader is often an ssh or a scheduler's daemon that is dying with this machine, so a job that can do without the
// host goes on.
void Shutdown::on_reader_left(const Record* record, Time now) {
  const Cause cause{.kind = Cause::Kind::kAbort, .exit_status = 128 + SIGPIPE, .text = "nothing reads the output"};
  if (!leaving_) record&& can_do_without(*record, self_) ? leave(cause, 0, now) : end_job(cause, now);
}

bool Shutdown::is_repeated_signal(Time now) {
  if (signalled_at_ == kNever) {
    signalled_at_ = now;
    return false;
  }
  if (now - signalled_at_ <= kSameSignal) return true;
  if (leaving_) leaving_->save_by = leaving_->exit_by = now;
  if (stop_) stop_->kill_time = now;
  around_.cut_core_dumps_short();
  return true;
}

void Shutdown::end_job(const Cause& cause, Time now) {
  if (!ending_ && !stop_) ending_ = cause;
  begin_to_stop(cause, now);
}

Shutdown::Leaving Shutdown::leaving_for(const Cause& cause, int signal, Time now) const {
  const Duration notice = options_.notice;
  if (signal != SIGTERM) return {cause, now, now + kLeavingTimeout};
  return {cause, now + notice * kPercentOfNoticeToSave / 100, now + notice * kPercentOfNoticeToExit / 100};
}

// In a job that has failed, the keepers call the move off once the groups have saved. Only this host's ranks then end.
void Shutdown::follow_last_saves(const Record& record, Time now) {
  if (!record.failure || !leaving_) return;
  const record::Version before = std::exchange(leaving_->move, record.worlds.at(0).move);
  if (record.ending || (before != 0 && before != leaving_->move)) leaving_->save_by = kLongAgo;
  if (now >= leaving_->save_by && std::exchange(leaving_->owes_signal, false)) around_.signal_ranks(SIGTERM);
}

void Shutdown::leave(const Cause& cause, int signal, Time now) {
  if (leaving_) return;
  leaving_ = leaving_for(cause, signal, now);
  around_.give_notice(cause, signal, now);
}

void Shutdown::interrupt_ranks(Time now) {
  if (signalled_at_ == kNever) {
    signalled_at_ = now;
    around_.signal_ranks(SIGINT);
  }
  if (stop_) stop_within(kAfterInterrupt, stop_->cause, now);
}

void Shutdown::begin_to_stop(const Cause& cause, Time now) {
  stop_within(cause.kind == Cause::Kind::kAbort ? kAfterAbort
              : is_ctrl_c(cause)                ? kAfterInterrupt
                                                : settings_.grace,
              cause, now);
}

void Shutdown::stop_within(Duration grace, const Cause& cause, Time now) {
  if (!stop_) stop_ = {cause};
  if (stop_->cause.kind < Cause::Kind::kExit && cause.kind > stop_->cause.kind && cause.kind <= Cause::Kind::kExit)
    stop_->cause = cause;
  // Ranks that were going on beyond the first grace are given the new one.
  const bool is_failure_of_some =
      cause.kind <= Cause::Kind::kExit && (leaving_ ? leaving_->owes_signal : signalled_at_ == kNever);
  if (!is_failure_of_some && std::exchange(stop_->spares_groups, false) && stop_->kill_time <= now)
    stop_->kill_time = kNever;
  if (now + grace >= stop_->kill_time) return;
  stop_->kill_time = now + grace;
  explain_at_ = grace > kBeforeExplaining ? now + kBeforeExplaining : kNever;
  explained_grace_ = grace;
}

Time Shutdown::poll(Time now) {
  if (now >= check_init_at_) check_init_at_ = kNever;
  if (now >= explain_at_) {
    explain_at_ = kNever;
    // A job that is done may still wait for a core dump.
    if (stop_ && !stop_->cause.text.empty() && around_.has_ranks())
      around_.say(
          fmt::format("{}; the other ranks have {:g}s to exit", stop_->cause.text, in_seconds(explained_grace_)));
  }
  return std::min(check_init_at_, explain_at_);
}

void Shutdown::follow(const Standing& standing, Time now) {
  const Record& record = standing.record;
  if (const record::Member* self = record.member(self_); self && (self->index != kNoHost || self->stays()))
    index_ = self->index;
  if (leaving_ && now >= leaving_->exit_by) stop_within(0s, leaving_->cause, now);
  if (!record.ending) {
    follow_own_failures(record, now);
    limit_time_out_of_touch(standing, now);
  }
  const Cause* outcome = record.outcome();
  if (!outcome) return;
  follow_last_saves(record, now);
  begin_to_stop(*outcome, now);
  if (stop_) stop_->cause = *outcome;
  if (is_ctrl_c(*outcome)) interrupt_ranks(now);
  // An abort that follows the failure changes no status, but leaves every group only its grace.
  if (record.failure && around_.was_aborted()) ending_.emplace(*record.failure).kind = Cause::Kind::kFatal;
}

// No restart can follow these, so the ranks need not wait for the keepers to agree.
void Shutdown::follow_own_failures(const Record& record, Time now) {
  for (const record::WorldReport* report : around_.reports())
    if (report->failure && !record.outlives_failures() && !report->failure->is_abort_with_0() &&
        !record.worlds.at(0).is_aborted_with_0())
      begin_to_stop(*report->failure, now);
}

// While the ranks' own detector is content, the launchers may merely be stopped, or starved by a full link.
void Shutdown::limit_time_out_of_touch(const Standing& standing, Time now) {
  const Record& record = standing.record;
  const bool is_watched =
      settings_.failure_timeout != 0s && std::ranges::any_of(around_.reports(), &record::WorldReport::watched);
  std::vector<HostIndex> lost;
  size_t gone = 0;
  for (const Token keeper : record.keepers) {
    if (!farewells_.contains(keeper) && !around_.is_gone(keeper)) continue;
    ++gone;
    if (const record::Member* member = record.member(keeper); member && member->index != kNoHost)
      lost.push_back(member->index);
  }
  std::ranges::sort(lost);
  const bool have_gone = !is_watched && 2 * gone >= record.keepers.size();
  const bool must_answer = must_answer_init(standing, now);
  if (time_while(have_gone, keepers_gone_since_, now) > kWithoutKeepers || (have_gone && must_answer))
    lose_touch(lost.empty() ? "the job's other launchers have gone" : describe_lost_hosts(lost), now);
  if (must_answer) lose_touch("lost touch with half or more of the job's hosts during halyard_init", now);

  if (!std::exchange(was_cut_off_, is_cut_off(now)) && was_cut_off_ && record.outlives_failures() && !stop_)
    around_.say(fmt::format("this machine is cut off from the job, and keeps trying for {:g}s",
                            in_seconds(settings_.rejoin_timeout)));
  const Duration patience = record.outlives_failures() ? settings_.rejoin_timeout : kSilenceWithoutRestarts;
  if (time_while(!is_watched && now >= standing.lease_end, unleased_since_, now) > patience)
    lose_touch(fmt::format("lost touch with half or more of the job's hosts for {:g}s{}", in_seconds(patience),
                           record.outlives_failures() ? " (HALYARD_REJOIN_TIMEOUT)" : ""),
               now);
}

void Shutdown::lose_touch(std::string text, Time now) {
  has_lost_touch_ = true;
  begin_to_stop({.kind = Cause::Kind::kHostLost, .text = std::move(text)}, now);
}

// With restarts, such ranks are killed when the lease ends.
bool Shutdown::must_answer_init(const Standing& standing, Time now) {
  if (standing.lease_end == kNever || standing.record.outlives_failures() || stop_) return false;
  const bool is_renewed = std::exchange(lease_end_, standing.lease_end) != standing.lease_end;
  const Duration unrenewed = time_while(!is_renewed && now + kLastOfLease >= lease_end_, unrenewed_since_, now);
  if (std::ranges::none_of(around_.reports(), &record::WorldReport::waits_in_init)) return false;
  check_init_at_ = now + kDeadlineCheckInInit;
  return unrenewed > kUnrenewedInInit;
}

void Shutdown::say_farewell(const Record& record) {
  if (record.ending || !record.is_keeper(self_)) return;
  for (const auto& [token, member] : record.members) around_.send(token, {});
}

Time Shutdown::exit_deadline() const {
  if (signalled_at_ == kNever) return kNever;
  return std::min(stop_ ? stop_->kill_time : kNever, leaving_ ? leaving_->exit_by : kNever);
}

bool Shutdown::is_cut_off(Time now) const { return unleased_since_ != kNever && now - unleased_since_ > kBeforeCutOff; }

void Shutdown::add_to(record::HostReport& report, Time now) const {
  report.ending = ending_;
  if (!leaving_) return;
  report.notice = leaving_->cause;
  report.cannot_wait = now >= leaving_->save_by;
}

std::optional<Cause> Shutdown::outcome(const std::optional<Standing>& standing, bool is_writing, Time now) {
  if (!standing) return stop_ ? std::optional(stop_->cause) : std::nullopt;
  const Record& record = standing->record;
  const record::Departure* departure = record.departure_of(self_);
  const bool has_left = departure && !departure->lost;
  if (around_.has_ranks() || (!stop_ && !has_left)) return std::nullopt;
  // A group that has lost nobody may be working through this host's relay.
  const bool others_may_go_on =
      stop_ && stop_->spares_groups && stop_->cause.exit_status != 0 && !record.outlives_failures();
  if (others_may_go_on && around_.has_relayed_since(now - settings_.grace)) return std::nullopt;
  const bool is_out_of_touch = has_lost_touch_ && now >= standing->lease_end;
  const bool is_handing_over = leaving_ && now < (record.is_keeper(self_) ? leaving_->exit_by : leaving_->save_by);
  if (record.failure && !record.ending && !has_left)
    return (others_may_go_on || is_handing_over) && !is_out_of_touch ? std::nullopt : record.failure;
  // What has stopped this host's ranks has followed from that abort, whose caller may take its time.
  const bool awaits_settlement =
      !record.ending && !has_left && !record.has_tasks() && record.worlds.at(0).is_aborted_with_0();
  if (awaits_settlement && stop_ && !stop_->cause.is_final() && !is_out_of_touch) return std::nullopt;
  const Duration waited = time_while(true, ranks_gone_at_, now);
  const bool must_go = leaving_ ? now >= leaving_->exit_by : waited > kLeastWaitForEnding && now >= exit_deadline();

  if (has_left || record.ending) {
    const bool is_needed = !standing->may_exit || is_writing;
    const bool has_time = waited < settings_.startup_timeout || (leaving_ && is_writing);
    if (is_needed && !must_go && has_time) return std::nullopt;
    if (!has_left) return record.ending;
    return leaving_ ? leaving_->cause
                    : Cause{.kind = Cause::Kind::kMove,
                            .exit_status = options_.drained_status,
                            .text = name_of_host(index_) + " is drained"};
  }
  if (!must_go && waited < (now < standing->lease_end ? kMostWaitForEnding : kLeastWaitForEnding)) return std::nullopt;
  Cause own = stop_ ? stop_->cause : Cause{};
  if (own.exit_status == 0 || own.kind < Cause::Kind::kExit) own.exit_status = 1;
  return own;
}

}  // namespace halyard::launcher
