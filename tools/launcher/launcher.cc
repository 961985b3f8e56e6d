#include "launcher/launcher.h"

#include <sys/wait.h>

#include <system_error>

#include "path/interfaces.h"

namespace halyard::launcher {

using rendezvous::Offer;
using rendezvous::Topic;

Launcher::Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
                   const LaunchHooks& hooks)
    : options_(options),
      settings_(settings),
      hooks_(hooks),
      block_(options.block_of(options.host_index)),
      spawner_(options, settings, command),
      orphan_killer_(block_.count),
      output_(loop_, hooks,
              [this] {
                end({.kind = Ending::Kind::kAbort, .exit_status = 128 + SIGPIPE, .text = "nothing reads the output"},
                    Tell::kEveryHost);
              }),
      signals_(loop_, [this](int signal) { on_signal(signal); }),
      pmi_(loop_, options, *this),
      admissions_(options, settings.secret),
      rendezvous_(loop_, options, settings, *this) {
  if (block_.holds(0)) input_.emplace(loop_);
}

int Launcher::run() {
  const std::optional<Ending>& ending = outcome_.first();
  while (!processes_.empty() || !(all_started_ || ending)) loop_.run_once();
  while (!ending && !output_.flushed()) loop_.run_once(now() + 1ms);
  if (const int error = output_.error(); error != 0 && error != EPIPE)
    end({.text = "some output was lost: " + std::generic_category().message(error)}, Tell::kEveryHost);
  // Waiting for the other hosts gives them all one exit status, and keeps a hub here until it is no longer needed.
  if (!ending) rendezvous_.report_done();
  while (!ending && !rendezvous_.finished()) loop_.run_once();
  while (ending && !ending->firsthand && account_due_ && now() < *account_due_) loop_.run_once(*account_due_);
  rendezvous_.leave();
  if (const std::optional<std::string> remark = trace_.finish()) output_.say(*remark);
  if (!ending) return 0;
  if (ending->exit_status != 0) output_.say(ending->text);
  return ending->exit_status;
}

void Launcher::on_begin(IpAddress address, std::optional<Offer> running) {
  if (options_.hosts == 1 || settings_.interfaces.empty())
    spawner_.set_variable("HALYARD_INTERFACES", address_text(address));
  if (!settings_.ip_version && address.version() == IpVersion::k6) spawner_.set_variable("HALYARD_IP_VERSION", "6");
  serve_status(address);
  if (running) {
    output_.say(fmt::format("joining the running job in place of host {}", options_.host_index));
    admissions_.take_over(running->job, std::move(running->endpoints));
    review_vacancies();
  }
  start_some(block_.first);
}

// On the ranks' first address, which is where a tool on another host will look. The job can run without it.
void Launcher::serve_status(IpAddress address) {
  spawner_.set_variable("HALYARD_STATUS_PORT", "0");  // and not that of a job which this one was started from
  if (options_.hosts == 1) return;
  try {
    const PortRange ports = settings_.ports;
    if (ports.first != 0 && ports.last - ports.first < block_.count)
      fail(HALYARD_NO_RESOURCES, "the ranks need all of HALYARD_PORTS");
    if (!settings_.interfaces.empty()) address = select_addresses(settings_, address.version())[0];
    status_server_.emplace(Secret(settings_.secret), options_.host_index, address, ports);
    spawner_.set_variable("HALYARD_STATUS_PORT", std::to_string(status_server_->port()));
  } catch (const Error& error) {
    output_.say(fmt::format("halyard top will not see this host from the others: {}", error.what()));
  }
}

// A few at a time, so that output and signals are seen while thousands start.
void Launcher::start_some(Rank first) {
  if (outcome_.first()) return;
  const RankRange batch{first, std::min(Spawner::kBatch, block_.end() - first)};
  start(batch);
  all_started_ = batch.end() == block_.end();
  if (!all_started_) starter_.set(0s, [this, batch] { start_some(batch.end()); });
}

void Launcher::start(RankRange ranks) {
  try {
    for (Spawned& spawned : spawner_.spawn(ranks, input_ ? input_->descriptor() : -1)) adopt(spawned);
  } catch (const Error& error) {
    end({.kind = Ending::Kind::kAbort, .text = error.what()}, Tell::kEveryHost);
  }
}

void Launcher::adopt(Spawned& spawned) {
  const Rank rank = spawned.rank;
  if (!spawned.failure.empty())
    return end({.kind = Ending::Kind::kAbort, .rank = rank, .text = fmt::format("rank {}: {}", rank, spawned.failure)},
               Tell::kEveryHost);
  orphan_killer_.set(rank - block_.first, spawned.pid);
  children_[spawned.pid] = rank;
  processes_.try_emplace(rank, loop_, rank, spawned.pid, std::move(spawned.control),
                         static_cast<RankProcess::Listener&>(*this));
  output_.open(rank, Stream::kOut, std::move(spawned.out));
  output_.open(rank, Stream::kError, std::move(spawned.error));
  pmi_.open(rank, std::move(spawned.pmi));
  if (hooks_.on_start) hooks_.on_start(rank, spawned.pid);
}

void Launcher::on_report(RankProcess& process, const Report& report, const Fd& attachment) {
  const RankRange job{0, options_.ranks};
  switch (report.kind) {
    case Report::Kind::kEndpoint:
      if (std::optional<Bytes> endpoints = admissions_.request(process.rank(), report.endpoint, process.control()))
        rendezvous_.contribute(Topic::kEndpoints, std::move(*endpoints));
      if (const std::optional<Endpoint> endpoint = process.rank() == 0 ? admissions_.successor(0) : std::nullopt)
        rendezvous_.announce(rendezvous::Founder{admissions_.rank_table()->job(), *endpoint});
      return review_waits();
    case Report::Kind::kOverdue:
      return admissions_.refuse_as_overdue(process.rank());
    case Report::Kind::kJoined:
      if (job.holds(report.rank)) admissions_.note_joined(report.rank, report.endpoint);
      return review_vacancies();
    case Report::Kind::kVerdict:
      if (!job.holds(report.verdict.process.rank)) return;
      if (!process.heard && report.verdict.process.rank != process.rank()) process.heard = report.verdict;
      return on_verdict(report.verdict, process.rank());
    case Report::Kind::kEviction:
      return on_eviction(process.rank(), report.eviction);
    case Report::Kind::kOut:
      return on_out(process, report.verdict);
    case Report::Kind::kFinalized:
      process.heard.reset();
      admissions_.note_finalized(process.rank());
      return review_vacancies();
    case Report::Kind::kPage:
      return trace_.keep(attachment);
    case Report::Kind::kAbort:
      process.aborting = true;
      on_abort(process.rank(), report.exit_status);
      if (rendezvous_.all_heard()) on_all_heard();
      return;
  }
}

void Launcher::on_barrier_full(Bytes news) { rendezvous_.contribute(Topic::kPmi, std::move(news)); }

void Launcher::on_gathered(Topic topic, ByteView bytes) {
  if (topic == Topic::kPmi) return pmi_.release(bytes);
  admissions_.admit(bytes);
  review_vacancies();
}

// Nobody is left to wait for a rank that will never come.
void Launcher::review_waits() {
  for (const auto& [topic, waits] :
       {std::pair(Topic::kEndpoints, admissions_.anyone_waits()), std::pair(Topic::kPmi, pmi_.barrier_in_progress())}) {
    const std::optional<Rank> absent = rendezvous_.absent(topic);
    if (!waits || !absent || outcome_.first()) continue;
    end({.firsthand = false,
         .rank = *absent,
         .text = fmt::format("rank {} exited while others waited for it", *absent)},
        Tell::kEveryHost);
  }
  const std::optional<Ending>& ending = outcome_.first();
  if (!ending || !admissions_.anyone_waits()) return;
  admissions_.refuse(ending->rank == kNoRank ? Error(HALYARD_LAUNCH_FAILED, ending->text)
                                             : Error(Verdict{{ending->rank, 0}, HALYARD_CAUSE_EXITED}));
}

std::optional<Offer> Launcher::offer_for(HostIndex host) {
  const RankTable* rank_table = admissions_.rank_table();
  if (!admissions_.replaces_ranks() || outcome_.first() || admissions_.over() || !has_vacancy(host))
    return std::nullopt;
  return Offer{.job = rank_table->job(), .endpoints = {rank_table->endpoints().begin(), rank_table->endpoints().end()}};
}

void Launcher::on_signal(int signal) {
  switch (signal) {
    case SIGCHLD:
      return reap();
    case SIGPIPE:
      return;
    case SIGTSTP:
      signal_all(SIGSTOP);
      raise(SIGSTOP);
      return signal_all(SIGCONT);
    case SIGUSR1:
    case SIGUSR2:
      return signal_all(signal);
    default:
      return on_interrupt(signal);
  }
}

// Only this thread's children, so that the caller's other threads can have their own.
void Launcher::reap() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED | __WNOTHREAD)) > 0;) {
    const auto child = children_.find(pid);
    if (child == children_.end()) continue;
    RankProcess& process = processes_.at(child->second);
    if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
      process.time_stop(WIFSTOPPED(status) ? settings_.failure_timeout : 0s);
    } else {
      children_.erase(child);
      process.exited(status);
    }
  }
}

void Launcher::signal_all(int signal) {
  for (const auto& [rank, process] : processes_) process.signal(signal);
}

}  // namespace halyard::launcher
