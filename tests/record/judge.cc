#include "record/judge.h"

#include <fmt/format.h>

#include "base/digest.h"

namespace halyard::sim {

namespace {

bool is_yield(const Cause& cause) { return cause.kind == Cause::Kind::kMove && cause.host == kNoToken; }

}  // namespace

void demand(bool holds, std::string_view invariant) {
  if (!holds) throw std::logic_error(std::string(invariant));
}

std::vector<Life> Judge::see_version(const Record& record, bool compare) {
  std::vector<Life> placed;
  if (compare || !digests_.contains(record.version)) {
    const uint64_t mine = digest(encoding::encode(record));
    demand(digests_.emplace(record.version, mine).first->second == mine, "two copies of one version are equal");
    for (const auto& [id, world] : record.worlds) {
      if (world.waits()) continue;
      const auto [known, is_new] = hosts_.try_emplace({id, world.incarnation}, world.hosts());
      demand(known->second == world.hosts(), "an incarnation's hosts never change");
      if (is_new) placed.push_back(known->first);
    }
  }
  if (record.version <= latest_.version) return placed;
  see_new_version(record);
  latest_ = record;
  return placed;
}

void Judge::see_new_version(const Record& record) const {
  demand(!latest_.ending, "a job ends once");
  for (const auto& [id, world] : record.worlds) {
    Rank next = 0;
    for (const Share& share : world.placement) {
      demand(std::exchange(next, share.ranks.end()) == share.ranks.first, "each rank has one place");
      // A task learns from the record that another has missed one of its hosts.
      const bool was_placed =
          record.has_tasks() && latest_.worlds.contains(id) && latest_.worlds.at(id).uses(share.host);
      demand(world.closed || record.member(share.host) || was_placed ||
                 finished_.contains({{id, world.incarnation}, share.host}),
             "an open incarnation is placed on members");
    }
    demand(record.has_tasks() ? next == record.tasks.ranks || next == 0 : next == record.ranks,
           "every rank has a place");
  }
  std::set<HostIndex> held;
  for (const auto& [token, member] : record.members)
    demand(member.index == kNoHost || held.insert(member.index).second, "an index has one holder");
  for (const Departure& departure : record.departures)
    demand(departure.lost || !record.is_keeper(departure.host), "a host that leaves has handed over its vote");
  if (record.has_tasks()) return see_tasks(record);
  if (record.ending && record.ending->exit_status == 0) see_done(0, record.worlds.at(0));
}

void Judge::see_tasks(const Record& record) const {
  const Tasks& tasks = record.tasks;
  std::map<Token, Rank> load;
  for (const auto& [id, world] : record.worlds) {
    demand(!tasks.done.contains(id) && !tasks.failed.contains(id), "a task that has ended is never placed again");
    for (const Share& share : world.placement)
      demand((load[share.host] += share.ranks.count) <= slots_of(record, share.index), "nobody is overloaded");
  }
  uint32_t newly_done = 0;
  for (const auto& [id, before] : latest_.worlds) {
    if (tasks.done.contains(id)) {
      see_done(id, before);
      newly_done += 1;
      continue;
    }
    const auto after = record.worlds.find(id);
    if (!troubled || before.waits() || (after != record.worlds.end() && after->second.is_open(before.incarnation)))
      continue;
    if (before.closed && is_yield(before.cause)) {  // that was judged at its closing
      demand(after != record.worlds.end(), "a task that yields does not fail");
      continue;
    }
    if (after != record.worlds.end() && after->second.closed && is_yield(after->second.cause)) {
      see_yield(id, after->second.cause);
      continue;
    }
    demand(std::ranges::any_of(before.placement, [&](const Share& share) { return troubled->contains(share.host); }),
           "a task on healthy hosts goes on");
  }
  demand(tasks.done.includes(latest_.tasks.done) && tasks.done.size() == latest_.tasks.done.size() + newly_done,
         "a task is done once, and only by running");
  demand(tasks.done.size() + tasks.failed.size() + record.worlds.size() == tasks.next, "no task is forgotten");
  demand(!record.ending || record.ending->exit_status != 0 || tasks.done.size() == tasks.count,
         "status 0 means that every task is done");
}

// One that has itself yielded stands for the task to which it did.
void Judge::see_yield(WorldId id, const Cause& cause) const {
  const auto was_lost = [&](const auto& each) {
    const auto& [earlier, world] = each;
    const auto is_troubled = [&](const Share& share) { return troubled->contains(share.host); };
    return earlier < id && cause.text.starts_with(fmt::format("task {},", earlier)) && world.waits() &&
           (is_yield(world.cause) || std::ranges::any_of(world.former, is_troubled));
  };
  demand(std::ranges::any_of(latest_.worlds, was_lost),
         "a task yields only to an earlier one that was lost, and waits");
}

void Judge::see_done(WorldId id, const World& world) const {
  demand(!world.closed, "only an open incarnation can be done");
  for (const Token host : hosts_of({id, world.incarnation}))
    demand(finished_.contains({{id, world.incarnation}, host}), "status 0 means that every rank has finished");
}

void Judge::see_start(const Machine& machine, Life life) {
  demand(started_.emplace(life, machine.token).second, "an incarnation never gains a member");
  demand(!latest_.tasks.done.contains(life.world), "a task that is done never runs again");
}

std::set<Token> Judge::hosts_before(Life life) const {
  std::set<Token> hosts;
  for (auto each = hosts_.lower_bound({life.world, 0}); each != hosts_.lower_bound(life); ++each)
    hosts.insert(each->second.begin(), each->second.end());
  return hosts;
}

// Nothing can end the processes of a machine that is paused.
void Judge::see_admission(Life life, const Machine& earlier, Time now) const {
  const auto part = earlier.parts.find(life.world);
  const bool is_clear = part == earlier.parts.end() || part->second.processes.stage == Processes::Stage::kNone ||
                        part->second.processes.incarnation >= life.incarnation;
  if (const Record* record = earlier.node->record(); record && record->worlds.contains(life.world)) {
    const World& world = record->worlds.at(life.world);
    // Its lease can start nothing, since no host starts an incarnation twice. It is not excused for being paused.
    const Departure* departure = latest_.departure_of(earlier.token);
    const bool has_finished_and_left = departure && !departure->lost && is_clear &&
                                       finished_.contains({{life.world, world.incarnation}, earlier.token});
    if (world.incarnation < life.incarnation && !world.closed && world.uses(earlier.token) && !has_finished_and_left)
      demand(earlier.node->lease_end() <= now + earlier.clock_offset, "no host has a lease on an earlier incarnation");
  }
  demand(!earlier.runs(now) || is_clear,
         "every process of an earlier incarnation has ended before the next first step");
}

}  // namespace halyard::sim
