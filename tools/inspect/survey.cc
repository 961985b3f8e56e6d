#include "inspect/survey.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <thread>

#include "inspect/proc.h"
#include "inspect/query.h"
#include "inspect/thresholds.h"
#include "inspect/wording.h"
#include "path/sockets.h"

namespace halyard::inspect {
namespace {

using Jobs = std::vector<const Reader*>;  // one rank of each

// See record::job_id_of.
bool is_restart_of(JobId later, JobId earlier) {
  return later >> 32 == earlier >> 32 && static_cast<int32_t>(later - earlier) > 0;
}

void add_if_new(Jobs& jobs, const Reader* reader) {
  const auto same_job = [&](const Reader* known) { return reader->shares_job_with(known->facts(), known->secret()); };
  if (std::ranges::none_of(jobs, same_job)) jobs.push_back(reader);
}

std::string list(const Jobs& jobs) {
  std::string text;
  for (const Reader* reader : jobs) {
    const Snapshot rank = reader->read(Detail::kBrief);
    text += fmt::format("\n  --job {}   {}, {} ranks, for {:.0f} s", job_text(rank.facts.job), rank.program.data(),
                        rank.facts.ranks, in_seconds(rank.age(rank.facts.started)));
  }
  return text;
}

// If HALYARD_SECRET is set and is the secret of some of the jobs, this removes the others.
void prefer_own_secret(Jobs& jobs) {
  const char* passphrase = std::getenv("HALYARD_SECRET");
  if (!passphrase) return;
  const Secret own(passphrase);
  const auto differs = [&](const Reader* job) { return !job->secret().same_as(own); };
  if (!std::ranges::all_of(jobs, differs)) std::erase_if(jobs, differs);
}

const Reader& choose(const std::vector<const Reader*>& readers, const JobChoice& choice) {
  Jobs all;
  Jobs chosen;
  for (const Reader* reader : readers) {
    const JobId job = reader->facts().job;
    add_if_new(all, reader);
    if (fmt::format("{:016x}", job).starts_with(choice.job) &&
        (choice.pid == 0 || descends_from(reader->pid(), choice.pid)))
      add_if_new(chosen, reader);
  }
  std::erase_if(chosen, [before = chosen](const Reader* job) {
    return std::ranges::any_of(before, [&](const Reader* other) {
      return is_restart_of(other->facts().job, job->facts().job) && other->secret().same_as(job->secret());
    });
  });
  prefer_own_secret(chosen);
  if (all.empty())
    fail(HALYARD_NOT_STARTED,
         "no job of yours is running on this machine; one shows once all its ranks have called halyard_init");
  if (chosen.empty()) fail(HALYARD_INVALID_ARGUMENT, "there is no such job; these are running here:{}", list(all));
  if (chosen.size() > 1) fail(HALYARD_INVALID_ARGUMENT, "several jobs are running here; choose one:{}", list(chosen));
  // Its page says which addresses to call, and how much to take from them.
  if (const uid_t owner = chosen.front()->owner(); owner != geteuid() && choice.job.empty() && choice.pid == 0)
    fail(HALYARD_INVALID_ARGUMENT, "the only job here is user {}'s; choose it if you trust that user:{}", owner,
         list(chosen));
  return *chosen.front();
}

// Raises the limit on descriptors, so that hosts that do not answer are all waited for at once.
size_t most_connections() {
  constexpr rlim_t kOtherUses = 16;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return std::max(limit.rlim_cur, kOtherUses + 1) - kOtherUses;
}

std::string unreachable(int error) { return fmt::format("cannot be reached: {}", std::strerror(error)); }

// A damaged handshake looks like a refusal. A host that is down, or silent, is not asked again.
bool may_be_damaged(const Query& query) {
  const int error = query.error();
  return query.closed() && !query.answer() && (error == 0 || error == EBADMSG || error == ECONNRESET);
}

// Adds the answer to the survey, or says what is wrong with it.
std::optional<std::string> accept_answer(const Query& query, Survey& survey) {
  if (!query.closed()) return "did not answer in time";
  if (query.error() != 0 && query.error() != EBADMSG && query.error() != EMSGSIZE) return unreachable(query.error());
  if (!query.proven()) return "did not prove the job's secret";
  const std::optional<Bytes>& answer = query.answer();
  if (!answer) return "gave an answer that was cut short or changed on its way";
  std::optional<std::vector<Snapshot>> snapshots = decode(*answer, survey.size());
  if (!snapshots) return "gave an answer that is from another version of Halyard";
  for (Snapshot& snapshot : *snapshots) survey.add(std::move(snapshot));
  return std::nullopt;
}

// Whether all its ranks run on other hosts, as they do after a drain with no spare. Nobody need hold its index then.
bool is_vacated(const Survey::UnseenHost& host, const Survey& survey) {
  if (host.record.port == 0) return false;  // its ranks need not be consecutive
  const auto runs_elsewhere = [&](const std::optional<Snapshot>& each) {
    return each && each->condition == Condition::kRunning && each->facts.host != host.index;
  };
  const Rank first = host.record.first_rank, count = host.record.ranks;
  if (first < 0 || count <= 0 || count > std::ssize(survey.ranks) - first) return false;
  return std::ranges::all_of(std::span(survey.ranks).subspan(first, count), runs_elsewhere);
}

}  // namespace

const Survey::UnseenHost* Survey::unseen_host_of(Rank rank) const {
  const auto found = std::ranges::find_if(unseen, [&](const UnseenHost& host) {
    return rank >= host.record.first_rank && rank < host.record.first_rank + host.record.ranks;
  });
  if (found != unseen.end()) return &*found;
  // Another launcher may not give a host consecutive ranks, and then only this host's are known.
  const auto unserved = std::ranges::find_if(unseen, [](const UnseenHost& host) { return host.record.port == 0; });
  return unserved == unseen.end() ? nullptr : &*unserved;
}

void Survey::keep_waits_of(const Survey& earlier) {
  for (Rank rank = 0; rank < size(); ++rank) {
    const std::optional<Snapshot>& before = earlier.ranks.at(rank);
    if (std::optional<Snapshot>& snapshot = ranks[rank])
      std::erase_if(snapshot->waits, [&](const SeenWait& wait) {
        return !before || std::ranges::count(before->waits, wait.since, &SeenWait::since) == 0;
      });
  }
}

void Survey::add(Snapshot snapshot) {
  std::optional<Snapshot>& place = ranks[snapshot.facts.rank];
  if (snapshot.condition == Condition::kExited) return;
  if (!place || snapshot.age(snapshot.facts.started) < place->age(place->facts.started)) place = std::move(snapshot);
}

Surveyor::Surveyor(const JobChoice& choice) : timeout_(choice.timeout), chosen_pid_(choice.pid) {
  std::vector<const Reader*> readers = finder_.find();
  const auto is_chosen = [&](const Reader* each) { return descends_from(each->pid(), choice.pid); };
  const Time deadline = now() + kForRanksOfLauncher;
  for (;; readers = finder_.find()) {
    const bool may_wait = choice.pid != 0 && is_launcher(choice.pid) && read_process(choice.pid) && now() < deadline;
    try {
      turn_to(choose(readers, choice));
      return;
    } catch (const Error&) {
      if (!may_wait || std::ranges::any_of(readers, is_chosen)) throw;
    }
    std::this_thread::sleep_for(kRestartCheck);
  }
}

void Surveyor::turn_to(const Reader& reader) {
  launcher_ = launcher_above(reader.pid());
  facts_ = reader.facts();
  secret_ = reader.secret();
  hosts_ = reader.hosts();
  if (chosen_pid_ != 0) only_host_ = facts_.host;
}

bool Surveyor::follow_restart() {
  const std::vector<const Reader*> readers = finder_.find();
  const auto later = std::ranges::find_if(readers, [&](const Reader* each) {
    return is_restart_of(each->facts().job, facts_.job) && each->secret().same_as(secret_.value()) &&
           (chosen_pid_ == 0 || descends_from(each->pid(), launcher_));
  });
  if (later != readers.end()) turn_to(**later);
  return later != readers.end();
}

bool Surveyor::may_restart() const { return launcher_ != 0 && read_process(launcher_); }

Survey Surveyor::take(Detail detail) {
  Survey survey{.job = facts_.job,
                .hosts = facts_.hosts,
                .unix_time = unix_now(),
                .seen_from = facts_.host,
                .hostname = host_name(),
                .ranks = std::vector<std::optional<Snapshot>>(facts_.ranks)};
  std::vector<bool> here(facts_.hosts);
  here[facts_.host] = true;
  const Reader* best_informed = nullptr;  // its table of hosts is the most recent
  Time latest{};
  for (const Reader* reader : finder_.find()) {
    const ProcessInfo& facts = reader->facts();
    if (!reader->shares_job_with(facts_, secret_.value()) || facts.host != only_host_.value_or(facts.host)) continue;
    here[facts.host] = true;
    Snapshot snapshot = reader->read(detail);
    if (snapshot.condition == Condition::kRunning && snapshot.last_ran() > latest) {
      latest = snapshot.last_ran();
      best_informed = reader;
    }
    survey.add(std::move(snapshot));
  }
  if (best_informed) hosts_ = best_informed->hosts();

  std::vector<HostIndex> others;
  for (HostIndex host = 0; host < facts_.hosts; ++host)
    if (!here[host]) others.push_back(host);
  ask(std::move(others), detail, survey);
  std::erase_if(survey.unseen, [&](const Survey::UnseenHost& host) { return is_vacated(host, survey); });
  std::ranges::sort(survey.unseen, {}, &Survey::UnseenHost::index);
  return survey;
}

void Surveyor::ask(std::vector<HostIndex> hosts, Detail detail, Survey& survey) const {
  Hello question{.purpose = Purpose::kStatus, .ordinal = static_cast<uint16_t>(detail), .job = facts_.job};
  const auto give_up = [&](HostIndex host, std::string trouble) {
    survey.unseen.push_back({host, hosts_[host], std::move(trouble)});
  };
  std::list<std::pair<HostIndex, Query>> queries;
  std::map<HostIndex, int> repeats;
  for (const size_t most = most_connections(); !hosts.empty() || !queries.empty();) {
    for (; !hosts.empty() && queries.size() < most; hosts.pop_back()) {
      const HostRecord& host = hosts_[hosts.back()];
      if (host.ranks == 0) continue;  // they are guests elsewhere
      if (host.port == 0) {
        give_up(hosts.back(), "has no launcher to ask, so it can be seen only from there");
      } else if (Fd socket = connect_tcp(host.address, host.port)) {
        const size_t longest = (2 * host.ranks + 1) * sizeof(StatusPage);  // each rank may have two incarnations
        question.to = launcher_of(hosts.back());
        queries.emplace_back(hosts.back(), Query(std::move(socket), Handshake(secret_.value(), question), longest));
      } else {
        give_up(hosts.back(), unreachable(errno));
      }
    }

    std::vector<pollfd> interests;
    Time deadline = kNever;
    for (const auto& [host, query] : queries) {
      interests.push_back(query.interest());
      deadline = std::min(deadline, query.last_progress() + timeout_);
    }
    if (!queries.empty()) await_any(interests, deadline);

    const Time looked = now();  // the time that the work below takes must not count against a host
    auto interest = interests.begin();
    queries.remove_if([&](auto& entry) {
      auto& [host, query] = entry;
      if (interest++->revents != 0) query.pump(host);
      if (!query.closed() && looked - query.last_progress() < timeout_) return false;
      if (may_be_damaged(query) && repeats[host]++ < kRepeatsOfAQuestion)
        hosts.push_back(host);
      else if (std::optional<std::string> trouble = accept_answer(query, survey))
        give_up(host, std::move(*trouble));
      return true;
    });
  }
}

}  // namespace halyard::inspect
