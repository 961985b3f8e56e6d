#include "launcher/record/change.h"

#include <fmt/format.h>

#include <map>

#include "bootstrap/launcher_page.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {
namespace {

template <typename Item>
void add_to_latest(std::vector<Item>& latest, const Item& item) {
  if (latest.size() == kAnswersKept) latest.erase(latest.begin());
  latest.push_back(item);
}

// It can no longer be asked what it had heard of the lost ones.
void drop_straggler(World& world, Token host) {
  if (std::erase_if(world.stragglers, [&](const Straggler& each) { return each.host == host; }) == 0) return;
  for (Straggler& each : world.stragglers)
    if (each.bound == Straggler::Bound::kOwnLease) each.bound = Straggler::Bound::kVerdict;
}

void carry_out(Record& record, const SetMember& change) {
  const Token host = change.member.token();
  record.members[host] = change.member;
  std::erase_if(record.departures, [&](const Departure& each) { return each.host == host; });
}

void carry_out(Record& record, const Departure& departure) {
  record.members.erase(departure.host);
  // However many go together, each has some versions in which to read of it.
  while (record.departures.size() >= kAnswersKept && record.departures.front().version + kEntriesKept < record.version)
    record.departures.erase(record.departures.begin());
  record.departures.push_back(departure);
  if (departure.lost) return;
  for (auto& [id, world] : record.worlds) {
    drop_straggler(world, departure.host);
    if (world.uses(departure.host)) world.finished.push_back(departure.host);
  }
}

void carry_out(Record& record, const Refusal& refusal) { add_to_latest(record.refusals, refusal); }

void carry_out(Record& record, const SetKeepers& change) { record.keepers = change.keepers; }

void carry_out(Record& record, const AskToMove& change) {
  record.worlds.at(change.world).move = change.wanted ? record.version : 0;
}

void carry_out(Record& record, const Close& change) {
  World& world = record.worlds.at(change.world);
  HALYARD_ASSERT(!world.closed);
  world.closed = true;
  world.closed_in = record.version;
  world.cause = change.cause;
  world.move = 0;
  std::map<Token, size_t> places;
  for (const Straggler& each : world.stragglers) places.emplace(each.host, places.size());
  for (const Token host : world.hosts()) {
    if (const auto place = places.find(host); place != places.end())
      world.stragglers[place->second] = {host, world.stragglers[place->second].since, world.incarnation};
    else if (std::ranges::count(world.finished, host) == 0)
      world.stragglers.push_back({host, world.incarnation, world.incarnation});
  }
}

void carry_out(Record& record, const Open& change) {
  World& world = record.worlds.at(change.world);
  reopen(world, change);
  if (record.has_tasks()) return note_cut(record.cuts, change.cause);
  world.former.clear();
  world.ranks = record.ranks;
  world.placement = change.guests;
  for (const auto& [host, member] : record.members)
    if (member.index != kNoHost) world.placement.push_back({host, member.index, record.shape.block_of(member.index)});
  std::ranges::sort(world.placement, {}, [](const Share& share) { return share.ranks.first; });
}

void carry_out(Record& record, const PlaceTask& change) {
  Tasks& tasks = record.tasks;
  if (tasks.began == 0 && tasks.list().is_blank()) {
    tasks.began = record.choice.date;
    tasks.began_empty = record.catalog.least_run == 0;
    tasks.has_begun_here = true;
  }
  if (!record.worlds.contains(change.task)) {
    HALYARD_ASSERT(change.task == tasks.first_unbegun(0));
    if (tasks.reopened.empty()) tasks.next = tasks.done.first_missing(change.task + 1);
    tasks.reopened = tasks.reopened.within(change.task + 1, TaskSet::kNoEnd);
  }
  World& world = record.worlds[change.task];
  HALYARD_ASSERT(world.waits());
  world.ranks = tasks.ranks;
  world.placement = change.placement;
  world.former.clear();
}

void carry_out(Record& record, const TaskEnding& ending) {
  if (ending.cause.exit_status == 0) {
    record.note_progress(ending.task);
    record.tasks.done.add(ending.task);
    if (ending.is_in_doubt) record.tasks.marks.in_doubt.add(ending.task);
    if (ending.has_own_inputs) record.tasks.marks.with_own_inputs.add(ending.task);
  } else {
    record.tasks.failed.add(ending.task);
    add_to_latest(record.tasks.failures, ending);
    note_cut(record.cuts, ending.cause);
  }
  record.worlds.erase(ending.task);
}

void carry_out(Record& record, const DoneEarlier& change) {
  record.tasks.take_up(change.tasks);
  record.tasks.has_own_redo |= change.has_own_redo;
}

void carry_out(Record& record, const Release& change) { record.worlds.at(change.world).stragglers.clear(); }

void carry_out(Record& record, const SetResizing& change) {
  record.resizing = change.resizing;
  if (!change.shape) return;
  HALYARD_ASSERT(record.worlds.at(0).closed && (record.recut.obstacle.empty() || *change.shape == record.recut.needed));
  record.take_shape(*change.shape);
}

void carry_out(Record& record, const RecutFacts& facts) { record.recut = facts; }

void carry_out(Record& record, const NoteFlaw& change) { record.flaw = change.flaw; }

void carry_out(Record& record, const NoteFailure& change) { record.failure = change.cause; }

void carry_out(Record& record, const NoteDoubt& change) { record.doubt = change.doubt; }

void carry_out(Record& record, const End& change) {
  record.ending = change.cause;
  if (!record.tasks.marks.of(record.tasks.inherited).in_doubt.empty())
    record.doubt = fmt::format(
        "the work is done, but restarts may have spoilt files of these tasks: {}; the jobs that did them have named "
        "the files, and --redo does them again",
        record.tasks.marks.of(record.tasks.done).in_doubt.text());
  if (change.cause.exit_status != 0 || record.doubt.empty()) return;
  record.ending->exit_status = kFileInDoubtStatus;
  record.ending->text = record.doubt;
}

void carry_out(Record& record, const CatalogChange& change) { record::apply(record, change); }

}  // namespace

void note_cut(std::vector<Cut>& cuts, const Cause& cause) {
  if (cause.kind != Cause::Kind::kCut || cause.host == cause.other_host) return;
  std::erase_if(cuts, [&](const Cut& each) {
    return std::minmax(each.host, each.other_host) == std::minmax(cause.host, cause.other_host);
  });
  add_to_latest(cuts, {cause.host, cause.other_host});
}

void reopen(World& world, const Open& change) {
  HALYARD_ASSERT(world.closed);
  world.closed = false;
  world.cause = change.cause;
  if (world.is_failed_start(change.cause)) add_to_latest(world.failed_starts, change.cause.host);
  world.losses_in_a_row += change.counts && change.is_extra;
  world.unresumed.restarts += change.counts && change.cause.kind != Cause::Kind::kHostLost;
  world.unresumed.errors += change.counts && change.cause.is_programs_error();
  world.finished.clear();
  world.incarnation += 1;
  world.shown += change.met;
  world.failures += change.counts;
  world.restarts_in_a_row += change.counts;
  for (Straggler& each : world.stragglers)
    if (std::ranges::count(change.lost.hosts, each.host) > 0) each.bound = change.lost.bound;
  world.former = std::exchange(world.placement, {});
}

void advance(Record& record, const Entry& entry) {
  HALYARD_ASSERT(!record.ending);
  record.version += 1;
  for (const Change& change : entry) std::visit([&](const auto& each) { carry_out(record, each); }, change);
}

}  // namespace halyard::launcher::record
