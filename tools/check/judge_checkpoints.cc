// Saved, and the rules for spares and drains. Was every restore whole, the same at every member, and recent enough?
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

// What the records say of one group in one incarnation.
struct EpochSummary {
  const std::vector<EpochMember>* members = nullptr;
  const Event* latest_saved = nullptr;
  uint64_t latest_in_directory = 0;  // a step
  std::set<std::string> origins;     // that the members were told
  UnixTime resumed = 0;
  uint64_t first_step = 0;
  uint64_t steps_done = 0;  // the most steps that any member completed, counted from step 0
};
using Epochs = std::map<uint64_t, EpochSummary>;  // by epoch, which is also the order in time

std::map<int, Epochs> summarise_by_group(const Records& records) {
  std::map<int, Epochs> groups;
  for (const ProcessLog& log : records.logs) {
    const Event* joined = log.first(Kind::kJoined);
    if (!joined || !log.first(Kind::kRestored)) continue;
    Epochs& epochs = groups[joined->group.first];
    const Event* restored = nullptr;
    for (const Event& event : log.events) {
      if (event.kind == Kind::kRestored) {
        restored = &event;
      } else if (event.kind == Kind::kResumed) {
        EpochSummary& epoch = epochs[event.epoch];
        if (restored) epoch.origins.insert(restored->origin);
        if (!event.members.empty()) epoch.members = &event.members;
        epoch.resumed = event.time;
        epoch.first_step = event.step;
      } else if (event.kind == Kind::kSaved && event.epoch != 0) {
        const Event*& latest = epochs[event.epoch].latest_saved;
        if (!latest || event.step > latest->step) latest = &event;
        uint64_t& on_disk = epochs[event.epoch].latest_in_directory;
        if (event.level.in_directory) on_disk = std::max(on_disk, event.step);
      }
    }
    if (!log.traffic) continue;
    for (const Entry& entry : *log.traffic) {
      uint64_t& done = epochs[entry.epoch].steps_done;
      done = std::max(done, entry.number + 1);
    }
  }
  return groups;
}

// The launchers hold a checkpoint, so its level must cover each that ran a member then, and runs none now.
bool must_survive(const Level& level, const std::vector<EpochMember>& holders, const std::vector<EpochMember>& now) {
  std::set<uint64_t> lost;
  for (const EpochMember& member : holders) lost.insert(member.launcher_id);
  for (const EpochMember& member : now) lost.erase(member.launcher_id);
  return std::ssize(lost) <= level.hosts;
}

class CheckpointJudge {
 public:
  CheckpointJudge(const Records& records, const JudgeOptions& options, Judgement& judgement)
      : records_(records), options_(options), judgement_(judgement) {}

  void judge_restores(const ProcessLog& log);
  void judge_group(const Epochs& epochs);

 private:
  void judge_agreement(uint64_t epoch, const std::vector<EpochMember>& members);
  void judge_holders(uint64_t epoch, const std::vector<EpochMember>& members);
  void judge_survival(const EpochSummary& saved_in, uint64_t epoch, const EpochSummary& restored);
  void judge_origin(uint64_t epoch, const EpochSummary& restored, bool had_saved, uint64_t in_directory);
  void judge_drain(const EpochSummary& before, uint64_t epoch, const EpochSummary& after);
  void violate(std::string promise, std::string text) {
    judgement_.violations.push_back({std::move(promise), std::move(text)});
  }

  const Records& records_;
  const JudgeOptions& options_;
  Judgement& judgement_;
};

void CheckpointJudge::judge_restores(const ProcessLog& log) {
  for (const Event& event : log.events) {
    if (event.kind != Kind::kRestored) continue;
    ++judgement_.restores[event.origin];
    if (event.wrong > 0)
      violate("Saved", fmt::format("at {:.3f} {} was restored to step {} from {}, with {} wrong bytes", event.time,
                                   describe(log.process), event.step, event.origin, event.wrong));
  }
}

void CheckpointJudge::judge_group(const Epochs& epochs) {
  const EpochSummary* saved_in = nullptr;
  const EpochSummary* previous = nullptr;
  uint64_t in_directory = 0;
  for (const auto& [name, epoch] : epochs) {
    if (epoch.members) {
      judge_agreement(name, *epoch.members);
      judge_holders(name, *epoch.members);
      if (saved_in) judge_survival(*saved_in, name, epoch);
      judge_origin(name, epoch, saved_in != nullptr, in_directory);
      if (previous && options_.faults_known) judge_drain(*previous, name, epoch);
    }
    if (epoch.latest_saved) saved_in = &epoch;
    in_directory = std::max(in_directory, epoch.latest_in_directory);
    previous = &epoch;
  }
}

void CheckpointJudge::judge_agreement(uint64_t epoch, const std::vector<EpochMember>& members) {
  const EpochMember& first = members.front();
  const auto other = std::ranges::find_if(
      members, [&](const EpochMember& member) { return member.step != first.step || member.history != first.history; });
  if (other == members.end()) return;
  violate("Saved", fmt::format("in epoch {}, rank {} was restored to step {}, and rank {} to {} {}", epoch, first.rank,
                               first.step, other->rank,
                               other->step == first.step ? "another computation of step" : "step", other->step));
}

// A drain moves one group at a time, so two machines may share an index across groups, but never within one.
void CheckpointJudge::judge_holders(uint64_t epoch, const std::vector<EpochMember>& members) {
  std::map<int, const EpochMember*> by_host;
  for (const EpochMember& member : members) {
    const EpochMember* other = by_host.try_emplace(member.host, &member).first->second;
    if (other->launcher_id != member.launcher_id)
      return violate("Spares",
                     fmt::format("in epoch {}, ranks {} and {} ran under two launchers that both held index {}", epoch,
                                 other->rank, member.rank, member.host));
  }
}

void CheckpointJudge::judge_survival(const EpochSummary& saved_in, uint64_t epoch, const EpochSummary& restored) {
  const Event& saved = *saved_in.latest_saved;
  const bool covered =
      saved.level.in_directory || (saved_in.members && must_survive(saved.level, *saved_in.members, *restored.members));
  judgement_.restores_that_had_to_succeed += covered;
  // Beyond the level it may be lost, but an older one from memory would be a step back in silence.
  if (restored.first_step >= saved.step || !(covered || restored.origins.contains("memory"))) return;
  violate("Saved", fmt::format("step {} was reported saved at {:.3f}, against the loss of {} hosts or {} ranks{}, but "
                               "epoch {} went back to step {}",
                               saved.step, saved.time, saved.level.hosts, saved.level.ranks,
                               saved.level.in_directory ? " and in the directory" : "", epoch, restored.first_step));
}

// Whatever has been lost, every member is told the same, and the directory's newest checkpoint is still there.
void CheckpointJudge::judge_origin(uint64_t epoch, const EpochSummary& restored, bool had_saved,
                                   uint64_t in_directory) {
  if (restored.origins.size() > 1)
    violate("Saved", fmt::format("in epoch {}, the members were told of different origins: {}", epoch,
                                 fmt::join(restored.origins, ", ")));
  if (had_saved && restored.origins.contains("start"))
    violate("Saved", fmt::format("epoch {} started afresh, and was not told that a checkpoint had been lost", epoch));
  if (restored.first_step < in_directory)
    violate("Saved", fmt::format("step {} was reported to be in the directory, but epoch {} went back to step {}",
                                 in_directory, epoch, restored.first_step));
}

// Applies only if drains were the only harm to the job between the two epochs.
void CheckpointJudge::judge_drain(const EpochSummary& before, uint64_t epoch, const EpochSummary& after) {
  constexpr Range kAll{0, std::numeric_limits<int>::max()};
  const Event job{.group = kAll, .group_hosts = kAll};
  bool drained = false;
  for (const Fault& fault : records_.faults) {
    if (fault.at > after.resumed || fault.until < before.resumed || !may_fail(fault)) continue;
    if (!touches_group(fault, job)) continue;
    if (fault.kind != Fault::Kind::kDrain) return;
    drained = true;
  }
  judgement_.clean_drains += drained;
  if (drained && after.first_step < before.steps_done)
    violate("Drain", fmt::format("{} steps had been made before a drain, but epoch {} went back to step {}",
                                 before.steps_done, epoch, after.first_step));
}

}  // namespace

void judge_checkpoints(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  CheckpointJudge judge(records, options, judgement);
  for (const ProcessLog& log : records.logs) judge.judge_restores(log);
  for (const auto& [first_rank, epochs] : summarise_by_group(records)) judge.judge_group(epochs);
}

}  // namespace halyard::check
