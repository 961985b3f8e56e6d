#include "launcher/mesh/hub.h"

#include <fmt/format.h>

#include <utility>

#include "base/digest.h"
#include "bootstrap/bootstrap.h"
#include "launcher/core/wording.h"
#include "launcher/mesh/callee.h"
#include "path/translation.h"

namespace halyard::launcher::mesh {
namespace {

// By then the keepers of a running job have called an address that had been refusing them, several times.
constexpr Duration kHoldBeforeFounding = 500ms;
// By then they have found a new hub in any case: after a connect timeout and a backoff.
constexpr Duration kTimeToHearOfRunningJob = 10s;
constexpr Duration kLongestSilence = 30s;
constexpr Duration kLongestSilenceOfMember = 10s;  // the remains of a job keep the next one waiting
constexpr Duration kSuspectSilence = 2s;
constexpr size_t kMostNamed = 8;
constexpr size_t kMostMembersShown = 64;

std::string name_of(HostIndex index) { return index == kNoHost ? "a spare" : fmt::format("host {}", index); }

}  // namespace

JobId Roster::job() const { return digest(encoding::encode(founders)) | 1; }

void Hub::send_where(Message message, auto wants) {
  std::vector<ConnectionId> to;
  for (auto& [id, caller] : callers_)
    if (wants(caller)) to.push_back(id);
  if (std::holds_alternative<Roster>(message))
    std::stable_partition(to.begin(), to.end(),
                          [&](ConnectionId id) { return tree_.is_head(callers_.at(id).index()); });
  if (!to.empty()) deliveries_.push_back({std::move(to), std::move(message)});
}

void Hub::note_stranger(std::string_view what) {
  status_.refusal = fmt::format("its {} differs from that of {}", what, name_of(self_.asked_index));
}

void Hub::handle(ConnectionId id, const Message& message) {
  if (const Join* join = std::get_if<Join>(&message)) admit(id, *join);
  const auto found = callers_.find(id);
  if (found == callers_.end()) return;
  Caller& caller = found->second;
  caller.silence = {};
  caller.is_owed_status |= std::holds_alternative<Ping>(message);
  if (const Pledge* pledge = std::get_if<Pledge>(&message)) caller.pledge = pledge->number;
  if (const Ended* ended = std::get_if<Ended>(&message)) {
    spread(*ended, &caller);
    hang_up(id);
  }
}

// Only a host that the others need can fail them: not a spare, one that was refused, or one that came to a running job.
void Hub::spread(const Ended& ended, const Caller* sender) {
  if (ended.job == 0 && (!sender || !sender->wants_index() || founded_ != 0 || find_running().job != 0)) return;
  send_where(ended, [&](Caller& each) {
    return !each.join.membership && (ended.job == 0 || each.saw_founded == ended.job) &&
           !std::exchange(each.ended, true);
  });
}

void Hub::close(const std::optional<Ended>& ended) {
  const auto own = connection_of_.find(self_.contact.token);
  const bool has_called = own != connection_of_.end();
  if (ended) spread(*ended, has_called ? &callers_.at(own->second) : nullptr);
  if (has_called) hang_up(own->second);
}

void Hub::hang_up(ConnectionId id) {
  if (const auto caller = callers_.extract(id)) connection_of_.erase(caller.mapped().token());
}

std::vector<ConnectionId> Hub::tick() {
  age_ += kTick;
  std::vector<ConnectionId> silent;
  for (auto& [id, caller] : callers_) {
    caller.silence += kTick;
    if (caller.silence > (caller.join.membership ? kLongestSilenceOfMember : kLongestSilence)) silent.push_back(id);
  }
  for (const ConnectionId id : silent) hang_up(id);
  return silent;
}

void Hub::admit(ConnectionId id, const Join& join) {
  const Token token = join.applicant.contact.token;
  if (const auto known = callers_.find(id); known != callers_.end() && known->second.token() != token) return;
  if (const auto other = connection_of_.find(token); other != connection_of_.end() && other->second != id) {
    // What a launcher sent during a cut, on a connection that it has since given up, can arrive after its new call.
    if (other->second > id) return;
    if (describe_mismatch(join.fit, join.applicant.asked_index).empty()) hang_up(other->second);
  }
  if (const std::string reason = describe_mismatch(join.fit, join.applicant.asked_index); !reason.empty())
    return refuse_mismatch(id, join, reason);
  callers_[id].join = join;
  connection_of_[token] = id;
}

// Empty if the caller can be of one job with this hub's launcher.
std::string Hub::describe_mismatch(const Fit& fit, HostIndex index) const {
  const std::string own = name_of(self_.asked_index);
  if (fit.ranks != fit_.ranks || fit.hosts != fit_.hosts || (index >= fit_.hosts && index != kNoHost))
    return fmt::format("{} was started with -n {} --hosts {}, and this one with -n {} --hosts {}", own, fit_.ranks,
                       fit_.hosts, fit.ranks, fit.hosts);
  if (fit.work == fit_.work && fit.folder != fit_.folder && fit.folder != 0 && fit_.folder != 0)
    return fmt::format(
        "{} and {} were started in different working directories; give each survey a --rendezvous of its "
        "own, or if it is one survey, set HALYARD_SAME_WORK=on",
        own, name_of(index));
  if (fit.work != fit_.work || fit.inputs != fit_.inputs)
    return fmt::format(
        "{} and {} were started with different commands or inputs; if that is meant, give halyard run --mixed on every "
        "host",
        own, name_of(index));
  if (fit.failure_timeout != fit_.failure_timeout)
    return describe_timeout_mismatch(name_of(index), fit.failure_timeout, own, fit_.failure_timeout);
  if (fit.sealing != fit_.sealing)
    return describe_sealing_mismatch(name_of(index), fit.sealing == Sealing::kEncrypted, own);
  if (fit.rejoin_timeout != fit_.rejoin_timeout)
    return fmt::format("with HALYARD_FAILURE_TIMEOUT off, {} and {} need the same HALYARD_REJOIN_TIMEOUT", own,
                       name_of(index));
  return {};
}

// A caller with another command may belong to the job before or after this one, so it can try again. One that differs
// only in a setting was meant for this job. If it is the caller whose job is running, the mistake is at this end.
void Hub::refuse_mismatch(ConnectionId id, const Join& join, const std::string& reason) {
  Fit corrected = join.fit;
  corrected.failure_timeout = fit_.failure_timeout;
  corrected.rejoin_timeout = fit_.rejoin_timeout;
  corrected.sealing = fit_.sealing;
  const bool only_a_setting = describe_mismatch(corrected, join.applicant.asked_index).empty();
  if (!join.membership) status_.refusal = reason;
  if (const auto own = connection_of_.find(self_.contact.token); own != connection_of_.end())
    if (only_a_setting && join.membership && !join.membership->cut_off && !knows_of_job())
      refuse(own->second, true, reason);
  refuse(id, !join.membership && (only_a_setting || !knows_of_job()), reason);
}

void Hub::refuse(ConnectionId id, bool final, std::string reason) {
  hang_up(id);
  deliveries_.push_back({{id}, Refusal{final, std::move(reason)}});
}

bool Hub::knows_of_job() const {
  return founded_ != 0 ||
         std::ranges::any_of(callers_, [](const auto& each) { return each.second.join.membership.has_value(); });
}

// Of two jobs, one that has moved is the earlier. Members that are calling come first, since they are alive.
Running Hub::find_running() const {
  const auto missed_roster = [&](const Contact& keeper) {
    const auto found = connection_of_.find(keeper.token);
    return found != connection_of_.end() && !callers_.at(found->second).join.membership;
  };
  const Membership* best = nullptr;
  std::vector<const Join*> speakers;
  for (const auto& [id, caller] : callers_) {
    const std::optional<Membership>& each = caller.join.membership;
    // A job may be cut off only for want of that keeper's vote.
    if (!each || (!caller.speaks_for() && std::ranges::none_of(each->keepers, missed_roster))) continue;
    speakers.push_back(&caller.join);
    if (!best || (each->has_moved && !best->has_moved)) best = &*each;
  }
  if (!best) return {};
  Running running{.job = best->job};
  const auto show = [&](const Contact& member) {
    if (running.members.size() < kMostMembersShown && !is_absent(member.token) &&
        std::ranges::count(running.members, member.token, &Contact::token) == 0)
      running.members.push_back(member);
  };
  std::erase_if(speakers, [&](const Join* each) { return each->membership.value().job != running.job; });
  for (const Join* each : speakers) show(each->applicant.contact);
  for (const Join* each : speakers) std::ranges::for_each(each->membership.value().keepers, show);
  return running;
}

// The first hosts of a job that has moved can come back together, and found another before it has called. It takes a
// majority to show that, since one keeper may have slept through its job's end.
void Hub::supersede_rivals(JobId job) {
  size_t calling = 0;
  size_t keepers = 0;
  for (const auto& [id, caller] : callers_) {
    const Membership* each = caller.speaks_for();
    if (!each || each->job != job || !each->has_moved) continue;
    calling += std::ranges::count(each->keepers, caller.token(), &Contact::token);
    keepers = std::max(keepers, each->keepers.size());
  }
  if (2 * calling <= keepers) return;
  send_where(Superseded{}, [&](const Caller& each) {
    return each.is_owed_status && each.speaks_for() && each.speaks_for()->job != job && !each.speaks_for()->has_moved;
  });
}

// Two machines that have held one index in turn may both come back, before this hub has heard that their job is still
// running. Or the first may have lost its power. So the second is at first only told to try again.
std::vector<const Hub::Caller*> Hub::fill_slots() {
  std::vector<const Caller*> slots(fit_.hosts);
  std::vector<ConnectionId> seconds;
  for (const auto& [id, caller] : callers_) {
    if (!caller.wants_index()) continue;
    if (slots[caller.index()])
      seconds.push_back(id);
    else
      slots[caller.index()] = &caller;
  }
  for (const ConnectionId id : seconds) {
    const HostIndex index = callers_.at(id).index();
    refuse(id, age_ >= kTimeToHearOfRunningJob && slots[index]->silence < kSuspectSilence,
           fmt::format("another launcher was also started with --host-index {}", index));
  }
  return slots;
}

// Only a majority of a job's keepers can go on, or choose others. So it is over if half have ended as those keepers.
std::set<JobId> Hub::ended_jobs() const {
  std::map<std::pair<JobId, std::vector<Token>>, std::set<Token>> ended_keepers;
  std::set<JobId> jobs;
  for (const auto& [id, caller] : callers_) {
    for (const auto& [job, token, keepers] : caller.join.ended_keepers) {
      if (std::ranges::count(keepers, token) == 0) continue;
      std::set<Token>& known = ended_keepers[{job, keepers}];
      known.insert(token);
      if (2 * known.size() >= keepers.size()) jobs.insert(job);
    }
  }
  return jobs;
}

// It is no refusal, since one of the two may be a machine that has just gone, and left its address to the other.
std::string Hub::find_clash(std::span<const Caller* const> slots) {
  std::map<IpAddress, const Join*> firsts;
  for (const Caller* caller : slots) {
    if (!caller) continue;
    const AddressList& addresses = caller->join.applicant.contact.addresses;
    const Join& first = *firsts.try_emplace(addresses[0], &caller->join).first->second;
    if (addresses_clash(addresses, caller->join.network, first.applicant.contact.addresses, first.network))
      return describe_clash(first.applicant.asked_index, caller->index(), addresses[0]);
  }
  return {};
}

// Two such starts have a host in common, which pledges itself to one. An earlier job that still runs has either lost
// most of its first keepers at once, which it cannot survive, or has replaced one, and then some host here has a note.
// But a disk may be empty, so the user must vouch as well, unless the job is on loopback, where no cut could hide one.
bool Hub::may_start_short(std::span<const Caller* const> slots) {
  const std::vector<HostIndex>& keepers = short_start_.first_keepers;
  const size_t keepers_here = std::ranges::count_if(keepers, [&](HostIndex index) { return slots[index]; });
  if (2 * keepers_here <= keepers.size() || 2 * status_.missing >= fit_.hosts) return false;
  if (age_ < kTimeToHearOfRunningJob || knows_of_job()) return false;
  const std::set<JobId> ended = ended_jobs();
  size_t spares = 0;
  bool is_due = false, restarts = false, is_allowed = true;
  HostIndex doubter = kNoHost;
  for (const auto& [id, caller] : callers_) {
    const Join& join = caller.join;
    if (join.knows_running_job || join.applicant.command != 0)
      return false;  // with --mixed, nobody knows their commands
    spares += !caller.wants_index() && caller.silence < kSuspectSilence;
    if (!caller.wants_index()) continue;
    is_due |= join.is_impatient;
    is_allowed &=
        join.allows_missing || (join.applicant.contact.addresses.size() > 0 && is_on_loopback(join.applicant.contact));
    restarts |= join.applicant.restarts > 0;
    if (join.suspected_job != 0 && !ended.contains(join.suspected_job)) doubter = caller.index();
  }
  if (!is_due || !(short_start_.is_pool || (restarts && spares >= status_.missing))) return false;
  if (doubter != kNoHost)
    status_.obstacle = fmt::format(
        "the job cannot start with {} of its {} hosts, since host {} was in an earlier one that may still be running "
        "on the others and on spares; if that has ended, start again with a new secret",
        fit_.hosts - status_.missing, fit_.hosts, doubter);
  else if (!is_allowed)
    status_.obstacle = name_some("host", status_.first_missing, status_.missing) +
                       " did not turn up; to start all the same, give --allow-missing on every host, if this job "
                       "cannot be running already";
  return doubter == kNoHost && is_allowed;
}

// Returns an empty one if no job can be founded, and notes why in the status.
Roster Hub::propose() {
  const std::vector<const Caller*> slots = fill_slots();
  for (HostIndex index = 0; index < fit_.hosts; ++index)
    if (!slots[index] && status_.missing++ < kMostNamed) status_.first_missing.push_back(index);
  status_.obstacle = find_clash(slots);
  if (!status_.obstacle.empty() || (status_.missing > 0 && !may_start_short(slots))) return {};
  const std::set<JobId> ended = ended_jobs();
  Roster roster;
  for (const Caller* caller : slots) {
    if (const auto index = static_cast<HostIndex>(roster.founders.size()); !caller) {
      roster.founders.push_back({.contact = {absent_host(index)}, .asked_index = index});
      continue;
    }
    const Join& join = caller->join;
    const bool suspects = join.suspects_earlier_job && !ended.contains(join.suspected_job);
    if (suspects) status_.held_back_by = caller->index();
    // Only a job with restarts can have outlived all its first hosts.
    const bool is_early = join.applicant.restarts > 0 && age_ < kHoldBeforeFounding;
    if (suspects || join.knows_running_job || is_early) return {};
    roster.founders.push_back(join.applicant);
  }
  return roster;
}

void Hub::found_if_pledged(Roster roster) {
  const JobId job = roster.founders.empty() ? 0 : roster.job();
  if (job != proposal_.job) proposal_ = {job, proposal_.number + 1};
  const auto hesitates = [&](const auto& each) {
    return each.second.wants_index() && each.second.pledge != proposal_.number;
  };
  if (job == 0 || std::ranges::any_of(callers_, hesitates)) return;
  founded_ = job;
  roster_ = std::move(roster);
  roster_.has_spare = std::ranges::any_of(
      callers_, [](const auto& each) { return each.second.index() == kNoHost && !each.second.join.membership; });
  for (auto& [id, caller] : callers_) caller.saw_founded = job;
}

std::vector<Delivery> Hub::poll() {
  const auto is_founder = [&](const Caller& each) {
    return each.index() < roster_.founders.size() && roster_.founders[each.index()].contact.token == each.token();
  };
  if (std::ranges::none_of(callers_, [&](const auto& each) {
        return is_founder(each.second) && (each.second.wants_index() || each.second.speaks_for());
      })) {
    founded_ = 0;
    roster_ = {};
  }
  Running running = find_running();
  supersede_rivals(running.job);
  status_ = {.address = status_.address, .refusal = status_.refusal};
  found_if_pledged(running.job == 0 && founded_ == 0 ? propose() : Roster{});
  if (running.job == 0 && founded_ != 0) {
    running.job = founded_;
    for (const Applicant& founder : roster_.founders)
      if (running.members.size() < kMostMembersShown && !is_absent(founder.contact.token))
        running.members.push_back(founder.contact);
  }

  // The status goes first, since its address may change a caller's contact. The roster goes before the news that its
  // proposal no longer stands.
  const uint64_t news = running.job == 0 ? 0 : digest(encoding::encode(running));
  send_where(status_, [&](Caller& each) {
    return std::exchange(each.is_owed_status, false) || (each.wants_index() && each.proposal != proposal_.number) ||
           (!each.join.membership && each.running != news);
  });
  send_where(running, [&](Caller& each) {
    const bool is_looking = each.join.membership ? each.join.membership->cut_off : !is_founder(each);
    return is_looking && std::exchange(each.running, news) != news;
  });
  send_where(roster_, [&](Caller& each) {
    return each.wants_index() && is_founder(each) && std::exchange(each.roster, founded_) != founded_;
  });
  send_where(proposal_, [&](Caller& each) {
    return each.wants_index() && std::exchange(each.proposal, proposal_.number) != proposal_.number;
  });
  return std::exchange(deliveries_, {});
}

}  // namespace halyard::launcher::mesh
