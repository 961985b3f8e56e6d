#include "launcher/takeover.h"

#include "launcher/capacity.h"
#include "launcher/wording.h"
#include "path/interfaces.h"

namespace halyard::launcher {

using rendezvous::RunningJob;
using rendezvous::Topic;

Takeover::Takeover(Loop& loop, Self& self, const Parts& parts)
    : self_(self),
      parts_(parts),
      abort_watch_(loop, abort_notices_.read.get(), [this] { read_abort_notice(); }),
      asker_(loop),
      table_asker_(loop),
      duplicate_deadline_(loop) {
  parts.rendezvous.subscribe<rendezvous::WantJob>([this](Token from, rendezvous::WantJob& /*request*/) {
    RunningJob job = parts_.admissions.describe_job();
    if (parts_.admissions.empty() || parts_.shutdown.ending()) return;
    job.over = parts_.admissions.over();
    job.next_round = parts_.rendezvous.next_round(Topic::kEndpoints);
    job.input = parts_.input.copy();
    job.runs = parts_.files.runs();
    parts_.rendezvous.reply(from, std::move(job));
  });
  parts.rendezvous.subscribe<InputCopy>(
      [this](Token /*from*/, InputCopy& copy) { parts_.input.keep_copy(std::move(copy)); });
  parts.rendezvous.subscribe<RunningJob>([this](Token /*from*/, RunningJob& job) { on_running_job(job); });
}

void Takeover::begin(const IpAddress& address, bool founder) {
  const Settings& settings = self_.settings;
  address_ = address;
  if (self_.options.hosts == 1 || settings.interfaces.empty())
    parts_.spawner.set_variable("HALYARD_INTERFACES", address_text(address));
  if (!settings.ip_version && address.version() == IpVersion::k6)
    parts_.spawner.set_variable("HALYARD_IP_VERSION", "6");

  if (self_.options.hosts > 1) {
    const placement::Holder holder = parts_.placement.begin(address, founder, parts_.input.digest_if_large());
    if (founder)
      parts_.rendezvous.contribute(
          Topic::kLaunchers,
          rendezvous::launchers_part(holder, self_.host == 0 ? std::optional(parts_.input.make_copy()) : std::nullopt));
  }
  if (founder) {
    take_index(self_.host, placement::kFirstVersion);
    const RankRange block = self_.options.block_of(self_.host);
    for (Rank rank = block.first; rank < block.end() && !parts_.shutdown.ending(); ++rank) {
      parts_.admissions.add(rank);
      parts_.ranks.start(rank);
    }
  } else if (self_.options.spare) {
    parts_.output.say("this machine waits as a spare");
  } else {
    parts_.output.say(
        fmt::format("the job is already running; until host {} fails or is drained, this machine waits as a spare",
                    self_.options.host_index));
    may_be_duplicate_ = true;
    duplicate_deadline_.set(settings.startup_timeout, [this] {
      if (!unneeded_index()) return;
      parts_.shutdown.end(
          {.kind = Ending::Kind::kAbort,
           .text = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): a job is already running "
                               "there, and is not waiting for a new host {}; to stand by, give --spare",
                               in_seconds(self_.settings.startup_timeout), self_.options.host_index)},
          Tell::kNobody);
    });
  }
}

// If the launcher that started with this index never fails, then this one was started by mistake, or for another job.
// So were all those that have made a full set with such a one.
std::optional<HostIndex> Takeover::unneeded_index() const {
  if (!may_be_duplicate_) return std::nullopt;
  const auto was_never_lost = [&](HostIndex host) {
    return !self_.placement || self_.placement->holder(host).since == placement::kFirstVersion;
  };
  if (was_never_lost(self_.options.host_index)) return self_.options.host_index;
  for (HostIndex host = 0; parts_.rendezvous.is_in_full_set() && host < self_.options.hosts; ++host)
    if (was_never_lost(host)) return host;
  return std::nullopt;
}

// The first hosts, if they all come back together, cannot be told from a second job. They stand by, but claim no
// success.
std::string Takeover::describe_duplicate() const {
  if (const std::optional<HostIndex> unneeded = unneeded_index())
    return fmt::format(
        "nothing was run: a job was already running at the rendezvous, and has ended without needing a new host {}; to "
        "stand by, give --spare",
        *unneeded);
  if (!may_be_duplicate_ || !parts_.rendezvous.may_be_of_second_job()) return {};
  return "nothing was run: every host was started anew while an earlier job was running at the rendezvous, and that "
         "job "
         "has ended; to stand by, give --spare";
}

void Takeover::on_launchers_gathered(ByteView bytes) {
  std::vector<placement::Holder> holders(self_.options.hosts);
  const ByteSpan space = std::as_writable_bytes(std::span(holders));
  if (bytes.size() < space.size()) return;
  std::ranges::copy(bytes.last(space.size()), space.begin());
  InputCopy copy;
  encoding::take(bytes, copy);
  parts_.input.keep_copy(std::move(copy));
  parts_.placement.found(std::move(holders));
}

void Takeover::on_placement_changed() {
  const placement::Placement& placement = *self_.placement;
  const std::optional<HostIndex> index = placement.index_of(self_.token);
  const placement::Version held_since = index ? placement.holder(*index).since : placement::kNoVersion;
  if (held_since != held_since_ && held_since_ != placement::kNoVersion) lose_index();
  if (held_since != held_since_ && index) {
    parts_.output.say(fmt::format("joining the running job in place of host {}", *index));
    take_index(*index, held_since);
    parts_.rendezvous.rejoin();
  }
  report_departures();
  note_former_owners();
  if (placement.version() > placement::kFirstVersion || self_.came_as_spare) follow_placement();
}

// Only host 0 reports them: its output is the one that people watch, and a scheduler merges the output of all hosts.
void Takeover::report_departures() {
  const placement::Placement& placement = *self_.placement;
  const placement::Version previous = std::exchange(reported_version_, placement.version());
  if (self_.host != 0 || previous == placement::kNoVersion) return;
  for (HostIndex host = 1; host < placement.host_count(); ++host)
    if (placement.holder(host).since > previous)
      parts_.output.say(fmt::format("host {} has left the job, and {} spare has taken its ranks", host,
                                    placement.held(host) ? "a" : "no"));
}

void Takeover::take_index(HostIndex host, placement::Version since) {
  parts_.output.events().record("holding {}", host);
  self_.host = host;
  held_since_ = since;
  may_be_duplicate_ = false;
  parts_.spawner.bind_cores(self_.options.block_of(host));
  serve_status();
}

void Takeover::drop_job() {
  for (const Rank rank : parts_.admissions.ranks()) drop(rank);
  parts_.admissions.forget_job();
  parts_.missing_ranks.forget();
}

void Takeover::lose_index() {
  drop_job();
  status_server_.reset();
  asker_.cancel();
  unanswered_since_ = kNever;
  self_.host = kNoHost;
  held_since_ = placement::kNoVersion;
  parts_.rendezvous.rejoin();
}

// A launcher with no ranks hears nothing of the job's processes, which may even have finalized and begun another job.
// So it asks for the table again when it gets some.
void Takeover::follow_placement() {
  if (self_.host == kNoHost || parts_.shutdown.ending()) return;
  if (parts_.admissions.empty() && self_.placement->runs_ranks(self_.host)) parts_.admissions.forget_job();
  parts_.admissions.rank_table() || !parts_.admissions.empty() ? match_ranks() : ask_for_job();
}

void Takeover::match_ranks() {
  for (const Rank rank : parts_.admissions.ranks())
    if (self_.host_of(rank) != self_.host) drop(rank);
  for (const Rank rank : self_.placement->ranks_on(self_.host)) {
    if (parts_.admissions.owns(rank)) continue;
    if (const HostIndex home = self_.options.host_of(rank); home != self_.host)
      parts_.output.say(fmt::format("running rank {} here until a spare takes host {}", rank, home));
    parts_.admissions.add(rank);
    parts_.ranks.start(rank);
  }
  parts_.missing_ranks.review();
}

void Takeover::drop(Rank rank) {
  parts_.ranks.cancel_start(rank);
  if (RankProcess* process = parts_.ranks.find(rank)) process->dismiss();
  parts_.restarts.forget(rank);
  parts_.admissions.remove(rank);
}

void Takeover::ask_for_job() {
  const bool has_ranks = self_.placement->runs_ranks(self_.host);
  unanswered_since_ = has_ranks ? std::min(unanswered_since_, now()) : kNever;
  if (has_ranks && now() - unanswered_since_ > self_.settings.startup_timeout &&
      !parts_.rendezvous.may_be_cut_off(unanswered_since_))
    return parts_.shutdown.end({.text = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): no host is left "
                                                    "that could bring the ranks of host {} into the job",
                                                    in_seconds(self_.settings.startup_timeout), self_.host)},
                               Tell::kNobody);
  parts_.rendezvous.send_to(placement::kAnyHolder, rendezvous::WantJob{});
  asker_.set(kAttentionInterval, [this] { ask_for_job(); });
}

void Takeover::ask_for_missed_table() {
  if (!parts_.admissions.awaits_first_job() || !parts_.admissions.replaces_ranks() || table_asker_.pending()) return;
  table_asker_.set(kStandbyInterval, [this] {
    if (parts_.admissions.awaits_first_job()) parts_.rendezvous.send_to(placement::kAnyHolder, rendezvous::WantJob{});
    ask_for_missed_table();
  });
}

void Takeover::on_running_job(RunningJob& job) {
  const bool has_missed_table = parts_.admissions.awaits_first_job() && !job.endpoints.empty();
  if (!(asker_.pending() || has_missed_table) || parts_.shutdown.ending()) return;
  if (job.over && self_.placement->runs_ranks(self_.host))
    return parts_.shutdown.end(
        {.text = fmt::format("lost host {} as the job finalized, too late for its ranks to be replaced", self_.host)},
        Tell::kEveryHost);
  const bool ranks_have_met = !job.endpoints.empty();
  if (job.over || (ranks_have_met ? !parts_.admissions.enter(job) : !self_.placement->runs_ranks(self_.host))) return;
  asker_.cancel();
  unanswered_since_ = kNever;
  ranks_have_met ? parts_.output.events().record("endpoints") : parts_.admissions.enter_early();
  for (const RunRecord& run : job.runs) parts_.files.keep(run);
  parts_.rendezvous.skip_to_round(Topic::kEndpoints, job.next_round);
  parts_.input.keep_copy(std::move(job.input));
  match_ranks();
  if (has_missed_table) on_ranks_met();
  ask_for_missed_table();
}

void Takeover::on_ranks_met() {
  for (const auto& [rank, launcher] : former_owners_) fence_if_deposed(rank);
}

// This must follow every version, even while this launcher is a spare: a former owner can get its ranks back.
void Takeover::note_former_owners() {
  const placement::Placement& placement = *self_.placement;
  owners_.resize(self_.options.ranks);
  for (Rank rank = 0; rank < self_.options.ranks; ++rank) {
    const Token token = placement.holder(placement.host_of(rank)).token;
    const uint32_t owner = token == 0 ? 0 : launcher_id_of(token);
    const uint32_t former = std::exchange(owners_[rank], owner);
    if (former == owner) continue;
    if (former != 0) former_owners_.insert({rank, former});
    former_owners_.erase({rank, owner});
    fence_if_deposed(rank);
  }
}

// A host can be cut off after it has started a replacement, and that process can join in the moment between the cut's
// healing and the spare's own replacement. It is enough that a few launchers tell the job to evict it.
// This launcher may have missed the change that gave the rank back to its former owner, as when it was stopped, so it
// first has a new version confirmed. That version is later than the start of the process that it asked about, and so
// can condemn it. It says nothing of a process that is heard of meanwhile, which gets a question of its own.
void Takeover::fence_if_deposed(Rank rank) {
  const std::optional<Token> suspect = process_under_former_owner(rank);
  if (!suspect || !parts_.placement.is_coordinator()) return;
  parts_.placement.ask(placement::Question::Kind::kStillHolder, [this, rank, suspect](bool /*yes*/) {
    if (process_under_former_owner(rank) == suspect)
      parts_.admissions.announce_failure_of(rank, HALYARD_CAUSE_UNREACHABLE);
  });
}

std::optional<Token> Takeover::process_under_former_owner(Rank rank) const {
  const RankTable* table = parts_.admissions.rank_table();
  if (!table || table->is_missing(rank)) return std::nullopt;
  const Endpoint& endpoint = table->endpoints()[rank];
  return former_owners_.contains({rank, endpoint.launcher_id}) ? std::optional(endpoint.token) : std::nullopt;
}

placement::Capacity Takeover::capacity() const {
  if (!self_.placement || parts_.admissions.over() || parts_.ranks.empty()) return {};
  std::vector<pid_t> members;
  size_t guests = 0;
  for (const Rank rank : self_.placement->ranks_on(self_.host)) {
    const RankProcess* process = parts_.ranks.find(rank);
    const bool is_measurable = parts_.admissions.joined(rank) || parts_.admissions.awaits_first_job();
    members.push_back(process && is_measurable ? process->member_pid() : 0);
    guests += self_.options.host_of(rank) != self_.host;
  }
  return measure_capacity(members, self_.options.most_guests - std::min<size_t>(guests, self_.options.most_guests),
                          self_.settings.ports);
}

// On the ranks' first address, which is where a tool on another host will look. The job can run without it.
void Takeover::serve_status() {
  const Settings& settings = self_.settings;
  parts_.spawner.set_variable("HALYARD_STATUS_PORT", "0");  // and not that of a job which this one was started from
  if (self_.options.hosts == 1) return;
  try {
    const PortRange ports = settings.ports;
    if (ports.first != 0 && ports.last - ports.first < self_.options.block_of(self_.host).count)
      fail(HALYARD_NO_RESOURCES, "the ranks need all of HALYARD_PORTS");
    const IpAddress address =
        settings.interfaces.empty() ? address_ : select_addresses(settings, address_.version())[0];
    status_server_.emplace(Secret(settings.secret), self_.host, address, ports, [this](const AbortNotice& notice) {
      std::ignore = write(abort_notices_.write.get(), &notice, sizeof notice);
    });
    parts_.spawner.set_variable("HALYARD_STATUS_PORT", std::to_string(status_server_->port()));
  } catch (const Error& error) {
    parts_.output.say(fmt::format("halyard top will not see this host from the others: {}", error.what()));
  }
}

void Takeover::read_abort_notice() {
  if (AbortNotice notice; read(abort_notices_.read.get(), &notice, sizeof notice) == sizeof notice)
    parts_.on_abort_notice(notice);
}

}  // namespace halyard::launcher
