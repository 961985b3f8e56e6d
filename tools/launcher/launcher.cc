#include "launcher/launcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <system_error>

#include "base/command.h"
#include "launcher/core/descriptors.h"
#include "launcher/host/job_choice.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

// Such an incarnation could only fail. No task is given to a host that has never been heard.
bool places_absent_host(const Record& record) {
  return !record.has_tasks() && record.worlds.at(0).incarnation == 0 &&
         std::ranges::any_of(record.worlds.at(0).placement, is_absent, &record::Share::host);
}

// Where the keepers are few, a spare may be the only host that two of them both reach.
std::vector<Token> relays_of(const Record& record) {
  std::vector<Token> relays = record.keepers;
  for (auto each = record.members.begin(); each != record.members.end() && relays.size() < record::kMostKeepers; ++each)
    if (!each->second.silent && !record.is_keeper(each->first)) relays.push_back(each->first);
  return relays;
}

// A survey in another folder has other data and other results, though its command is the same.
uint64_t folder_to_share(const JobOptions& options, const Settings& settings) {
  return options.tasks > 0 && !settings.same_work ? CommandIdentity::of("", {}).folder : 0;
}

constexpr const char* kOtherStart =
    "leaving the job, since it has started the survey afresh, and this host's --checkpoint-dir holds an earlier start; "
    "empty that to join. To go on from it instead, stop the job, empty the other hosts' and begin with this one";

}  // namespace

Launcher::Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
                   const LaunchHooks& hooks)
    : token_(random_word() | Token{1} << 63),
      timing_{settings.failure_timeout == 0s ? settings.rejoin_timeout : settings.failure_timeout,
              settings.startup_timeout, settings.failure_timeout != 0s},
      spawner_(options, settings, command),
      children_(2 * options.ranks + record::kMostRanksByResizing, settings),
      slots_(options.tasks > 0 ? options.block_of(0).count : 0),
      output_(loop_, hooks, options),
      signals_(loop_, [this](int signal) { on_signal(signal); }),
      tether_(options.tethered ? std::make_unique<hostfile::Tether>(loop_, output_, settings) : nullptr),
      metrics_server_(options.metrics.empty() ? nullptr : std::make_unique<metrics::Server>(options.metrics)),
      input_(loop_, options),
      trace_(settings.trace_file),
      mesh_(loop_, settings, token_,
            descriptors_for(options.block_of(options.host_index).count) +
                (metrics_server_ ? metrics::Server::kMostClients : 0)),
      store_(loop_, mesh_,
             {.self = token_,
              .timing = timing_,
              .directory = options.checkpoint_dir,
              .command = fmt::format("{}", fmt::join(command, " ")),
              .window = settings.checkpoint_window_bytes,
              .forces_resumption = settings.force_resume},
             {.on_change = [] {}, .on_warning = [this](const std::string& text) { output_.say(text); }}),
      relay_(loop_, Secret(settings.secret), [this](const std::string& text) { output_.say(text); }),
      input_watch_(options, settings),
      host_{options,
            settings,
            Secret(settings.secret),
            token_,
            loop_,
            output_,
            trace_,
            {spawner_, children_, input_, output_, hooks, slots_},
            gathers_,
            store_,
            relay_,
            input_watch_},
      ledger_(options.tasks > 0 ? std::make_unique<TaskLedger>(host_, command) : nullptr),
      rendezvous_(loop_, settings, mesh_,
                  {options.rendezvous,
                   options.ranks,
                   options.hosts,
                   options.work,
                   {record::first_keepers(options.hosts), options.tasks > 0},
                   options.allows_missing,
                   folder_to_share(options, settings),
                   options.declared_inputs},
                  {{token_},
                   options.spare ? kNoHost : options.host_index,
                   options.restarts,
                   options.command,
                   input_.kind(),
                   own_choice(options, settings),
                   options.allows_missing ? input_.digest_of_file() : 0},
                  *this) {
  mesh_.subscribe(Channel::kRecord, [this](Token from, ByteView message) {
    if (node_) node_->handle(from, message, now());
  });
  mesh_.subscribe(Channel::kEnding,
                  [this](Token from, ByteView message) { shutdown_.on_message(from, message, now()); });
  mesh_.watch_bad_links([this](Token peer) { name_bad_link(peer); });
}

int Launcher::run() {
  output_.events().record("launched {}", name_of_host(host_.options.spare ? kNoHost : host_.options.host_index));
  post_metrics();
  for (;;) {
    const Time next = node_ ? keep_record() : kNever;
    if (tether_) tether_->update();
    output_.warn_of_lost_events();
    if (output_.error() == EPIPE) shutdown_.on_reader_left(own_record(), now());
    const bool is_writing = store_.is_writing() || (ledger_ && ledger_->is_writing());
    if (std::optional<Cause> outcome =
            shutdown_.outcome(is_member_ ? std::optional(standing()) : std::nullopt, is_writing, now()))
      return finish(std::move(*outcome));
    children_.tree().forget();
    loop_.run_once(std::min({next, shutdown_.poll(now()), now() + kDeadlineCheck}));
  }
}

Shutdown::Standing Launcher::standing() const { return {*node_->record(), node_->lease_end(), node_->may_exit(now())}; }

void Launcher::on_met(const mesh::Meeting& meeting) {
  station_.set_route(meeting.route);
  noted_ = 0;
  if (meeting.founders.empty()) {
    node_ = &nodes_.come_late(meeting.job, meeting.self, timing_, meeting.members, now());
    if (!host_.options.spare) latecomer_.emplace(host_);
    return;
  }
  const record::Tasks tasks{.count = host_.options.tasks, .ranks = host_.options.ranks_per_task};
  const record::HostRange range{host_.options.least_hosts, host_.options.most_hosts, host_.options.block_of(0).count};
  node_ = &nodes_.found(meeting.self, timing_,
                        record::found_job(meeting.job, host_.options.ranks, meeting.founders, tasks, range), now());
  if (!node_->record()) return;
  latecomer_.reset();
  // The spare may have died since it called.
  if (meeting.has_spare && meeting.founders.size() == 2 && node_->record()->outlives_failures())
    awaits_vote_until_ = now() + std::min(record::kLongestWaitForVote, timing_.startup_timeout / 4);
  note_version(*node_->record());
  // An empty first report would say that this host's disk holds nothing.
  node_->set_report({.done_earlier = ledger_ ? ledger_->done_earlier(*node_->record()) : record::DoneTasks(),
                     .own_redo = ledger_ ? ledger_->own_redo(*node_->record()) : record::Redos(),
                     .doubts_ledger = ledger_ && ledger_->doubts_ledger(),
                     .ledger = ledger_ ? ledger_->ledger_report() : std::nullopt,
                     .store = store_.report()},
                    0);
}

void Launcher::on_failure(int exit_status, const std::string& text) {
  has_failed_to_meet_ = true;
  shutdown_.end_job({.kind = Cause::Kind::kAbort, .exit_status = exit_status, .text = text}, now());
}

// Both ends hear of it, and each says so once.
void Launcher::name_bad_link(Token peer) {
  const Record* record = own_record();
  const record::Member *self = record ? record->member(token_) : nullptr,
                       *other = self ? record->member(peer) : nullptr;
  if (!other || !bad_links_.insert(peer).second) return;
  const auto name = [](const record::Member& each) {
    return fmt::format("{} [{}]", name_of_host(each.index), address_text(each.applicant.contact.addresses[0]));
  };
  output_.say(
      fmt::format("warning: the network between {} and {} keeps damaging data, so the launchers treat it as cut; "
                  "check their cards and the switches between them",
                  name(*self), name(*other)));
}

void Launcher::suspect_translation() {
  if (!rendezvous_.translation().empty() && !std::exchange(has_suspected_translation_, true))
    output_.say("if the hosts cannot reach each other: " + rendezvous_.translation());
}

// Returns when the node is next due. With one keeper, a report makes a new version at once.
Time Launcher::keep_record() {
  Time next = poll_node();
  for (std::optional<record::Version> followed; followed != noted_;) {
    followed = noted_;
    node_->set_report(follow_record(), noted_);
    next = poll_node();
  }
  const Time lease_end = node_->lease_end();
  const Time duty = now() < lease_end ? lease_end : lease_end + record::kWatchedBeyondLease;
  return now() < duty ? std::min(next, duty) : next;
}

Time Launcher::poll_node() {
  const Time next = node_->poll(now());
  if (const Record* record = node_->record(); record && record->version != noted_) note_version(*record);
  for (record::Outgoing& each : node_->take_outbox()) mesh_.send(each.to, Channel::kRecord, std::move(each.message));
  return next;
}

// A latecomer's disk says nothing against a survey that is running.
void Launcher::settle_doubts(const Record& record) try {
  ledger_->settle_doubts(record, host_.options.spare || latecomer_);
} catch (const Error& refusal) {
  if (latecomer_) throw;
  shutdown_.end_job({.kind = Cause::Kind::kAbort, .text = refusal.what()}, now());
}

void Launcher::note_version(const Record& record) {
  for (const auto& [token, member] : record.members) mesh_.learn(member.applicant.contact);
  // One that has only just left has yet to be told so.
  for (const record::Departure& each : record.departures)
    if (each.host != token_ && each.version + kVersionsBeforeForgetting > noted_ &&
        each.version + kVersionsBeforeForgetting <= record.version)
      mesh_.forget(each.host);
  mesh_.set_relays(relays_of(record));
  noted_ = record.version;

  const record::Member* self = record.member(token_);
  if (self && !std::exchange(is_member_, true)) {
    output_.events().record("met");
    post_metrics();  // so that the front hears of it before any rank's output
  }
  if (!is_member_) return;
  std::vector<Applicant> keepers;
  for (const Token keeper : record.keepers)
    if (const record::Member* member = record.member(keeper)) keepers.push_back(member->applicant);
  const Cause* outcome = record.outcome();
  outcome ? rendezvous_.end_job(outcome->exit_status, outcome->text) : rendezvous_.follow(keepers);
  ledger_ ? settle_doubts(record) : store_.set_record(record);
  const bool is_founder = !host_.options.spare && !latecomer_;
  const bool may_be_refused = record.ending || (is_founder && ledger_ && ledger_->doubts_ledger());
  if (!may_be_refused && !std::exchange(follows_choice_, true)) follow_choice(host_, record, is_founder);
  narrator_.follow(record);
  meter_.follow(record);
  if (latecomer_) latecomer_->follow(record);
  station_.set_index(self ? self->index : kNoHost, record.shape);
  ledger_ ? ledger_->follow(record) : balance_.follow(record);
  for (const auto& [id, world] : record.worlds)
    if (world.uses(token_)) worlds_.try_emplace(id, host_, id, record.tasks, now());
}

record::HostReport Launcher::follow_record() {
  record::HostReport report{.most_guests = station_.most_guests()};
  const Record* record = own_record();
  // Even before it knows that it is a member, since it may be drained at once.
  if (ledger_) report.ledger = ledger_->ledger_report();
  if (!record) return report;
  if (const auto reason = latecomer_ ? latecomer_->reason_to_leave() : std::nullopt) shutdown_.leave(*reason, 0, now());
  shutdown_.follow(standing(), now());
  const bool is_cut_off = shutdown_.is_cut_off(now());
  if (is_cut_off) store_.drop_claims();
  if (is_cut_off || record->has_lost_host()) suspect_translation();
  rendezvous_.set_cut_off(is_cut_off);
  if (const Token shown = is_cut_off ? rendezvous_.member_to_try() : kNoToken;
      shown != kNoToken && !record->member(shown))
    node_->handle(shown, encoding::encode(record::Envelope{0, record::Redirect{shown}}), now());
  if (record->keepers.size() > 2) awaits_vote_until_ = kLongAgo;
  report.relays = relay_.has_served_since(now() - kRelayInUse);
  report.lacks_ports = station_.lacks_ports(*record);
  const Circumstances circumstances{node_->lease_end(),    now() < node_->lease_end(),
                                    node_->next_keepers(), input_copies_.update(*record),
                                    shutdown_.stop(),      now() < awaits_vote_until_ || places_absent_host(*record),
                                    mesh_.heard_at(),      report.lacks_ports};
  for (auto& [id, world] : worlds_) world.free_slots();
  for (auto& [id, world] : worlds_) {
    world.update(*record, circumstances, now());
    if (doubt_.empty()) doubt_ = world.doubt();
    if (!ledger_) report.recut = world.recut_facts();
    if (world.report()) report.worlds.push_back(*world.report());
  }
  for (record::WorldReport& world : report.worlds)
    if (const std::string_view obstacle = store_.obstacle_to(world.world, world.incarnation);
        !obstacle.empty() && !world.failure && record->member(token_))
      world.failure = {.kind = Cause::Kind::kHostLost,
                       .host = token_,
                       .text = fmt::format("{} {}", name_of_host(record->member(token_)->index), obstacle)};
  if (ledger_) {
    if (const std::string change = input_watch_.findings().change; !change.empty())
      shutdown_.end_job({.kind = Cause::Kind::kAbort, .text = change}, now());
    for (auto& [id, world] : worlds_)
      if (record->tasks.done.contains(id)) ledger_->note_inputs(world.take_inputs());
    std::erase_if(worlds_, [](const auto& each) { return each.second.is_over(); });
    ledger_->update(*record);
    report.done_earlier = ledger_->done_earlier(*record);
    report.own_redo = ledger_->own_redo(*record);
    report.doubts_ledger = ledger_->doubts_ledger();
    if (ledger_->has_other_start(*record))
      shutdown_.leave({.kind = Cause::Kind::kAbort, .text = kOtherStart}, 0, now());
  }
  report.store = store_.report();
  // A first host's old files refuse the job. A newcomer that stayed could write no share, and so spoil every save.
  if (report.store.has_old_files && (host_.options.spare || latecomer_))
    shutdown_.leave({.kind = Cause::Kind::kAbort, .text = "leaving the job, since " + report.store.search_error}, 0,
                    now());
  shutdown_.add_to(report, now());
  report.doubt = doubt_;
  report.has_input = input_copies_.has_copy();
  report.forgoes_input = input_copies_.forgoes_copies();
  balance_.add_to(report);
  drains_.update(*record, report);
  report.flaw = output_.loss();  // after the worlds, which finish only once their output is written
  if (record->restarts > 0 && input_.is_bound_here() && record->worlds.at(0).runs_on(0, token_))
    report.objection = "rank 0 has a standard input that could not be given to it again";
  return report;
}

int Launcher::finish(Cause outcome) {
  if (!node_ && !has_failed_to_meet_) rendezvous_.announce_failure(outcome.exit_status, outcome.text);
  loop_.run_once(now());  // for the store's last warnings
  if (const Record* record = own_record()) shutdown_.say_farewell(*record);
  mesh_.flush(kTimeForLastOutput);
  rendezvous_.leave();
  if (outcome.exit_status == 0 && latecomer_) outcome = latecomer_->disclaimer().value_or(outcome);
  // A later job may go on from this one, and succeed.
  if (outcome.exit_status != 0 && !output_.loss().empty() && !outcome.text.ends_with(output_.loss()))
    output_.say(output_.loss());
  if (outcome.exit_status == 0 && !flush_output()) outcome = {.text = "some output was lost: nothing was reading it"};
  if (outcome.exit_status == 0 && !output_.loss().empty()) outcome = {.text = output_.loss()};
  const bool is_only_in_doubt =
      outcome.exit_status == kFileInDoubtStatus && own_record() && outcome.text == own_record()->doubt;
  if ((outcome.exit_status == 0 && outcome.kind != Cause::Kind::kMove) || is_only_in_doubt) store_.mark_finished();
  if (outcome.exit_status != 0 && node_ && outcome.kind != Cause::Kind::kInterrupt) suspect_translation();
  if (const uint64_t damaged = mesh_.damaged_records())
    output_.say(fmt::format(
        "warning: the network damaged {} of the other launchers' messages to this host; none of those was used",
        damaged));
  if (const std::optional<std::string> remark = trace_.finish()) output_.say(*remark);
  if (const Record* record = own_record(); record && outcome.exit_status != 0) warn_of_unrecorded_redo(host_, *record);
  say_last_line(outcome);
  output_.events().record("ended {}", outcome.exit_status);
  const bool is_read = flush_output();
  output_.events().close();
  output_.warn_of_lost_events();
  if (is_read) flush_output();
  return outcome.exit_status;
}

// Under --hostfile the front says it, once for all hosts.
void Launcher::say_last_line(const Cause& outcome) {
  const bool is_drained = outcome.kind == Cause::Kind::kMove;
  if (outcome.exit_status == 0 && !is_drained)
    output_.events().record("succeeded");
  else
    tether_ ? output_.events().record("said {}", outcome.text) : output_.say(outcome.text);
  if (!tether_) return;
  const Record* record = own_record();
  const record::Departure* departure = record ? record->departure_of(token_) : nullptr;
  tether_->finish({record && record->ending && (!departure || departure->lost), outcome.exit_status, outcome.text});
}

void Launcher::post_metrics() {
  metrics_due_.set(metrics::kInterval, [this] { post_metrics(); });
  const Record* record = own_record();
  const inspect::Metrics metrics = record ? meter_.read(*record) : inspect::Metrics();
  if (metrics_server_) metrics_server_->publish(metrics);
  if (tether_) tether_->report(record ? &metrics : nullptr);
}

// A slow reader is waited for, but a launcher that has been signalled gives it no more time than it gave the ranks.
bool Launcher::flush_output() {
  const Time earliest = now() + kTimeForLastOutput;
  while (!output_.flushed() && now() < std::max(earliest, shutdown_.exit_deadline())) loop_.run_once(now() + 1ms);
  return output_.flushed();
}

void Launcher::on_signal(int signal) {
  switch (signal) {
    case SIGCHLD:
      return children_.reap();
    case SIGPIPE:
      return;
    case SIGTSTP:
      return suspend();
    case SIGUSR1:
    case SIGUSR2:
      for (auto& [id, world] : worlds_) world.ranks().signal_all(signal);
      return;
    default:
      return shutdown_.on_signal(signal, own_record(), now());
  }
}

// On one host this stops the whole job, so its ranks are told that the pause is no failure. On several, the other hosts
// run on, and rightly give these ranks up.
void Launcher::suspend() {
  for (auto& [id, world] : worlds_) {
    world.set_suspended(host_.options.hosts == 1);
    world.ranks().signal_all(SIGSTOP);
  }
  raise(SIGSTOP);
  for (auto& [id, world] : worlds_) world.ranks().signal_all(SIGCONT);
  suspension_over_.set(host_.settings.failure_timeout, [this] {
    for (auto& [id, world] : worlds_) world.set_suspended(false);
  });
}

}  // namespace halyard::launcher
