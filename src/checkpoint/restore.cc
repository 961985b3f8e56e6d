#include "checkpoint/restore.h"

#include <algorithm>
#include <random>
#include <thread>

#include "base/digest.h"
#include "checkpoint/agreement.h"
#include "checkpoint/directory_restore.h"
#include "checkpoint/hand_over.h"
#include "checkpoint/reassembly.h"
#include "collective/groups.h"

namespace halyard::checkpoint {
namespace {

std::vector<uint64_t> machines_of(const Group& group) {
  std::vector<uint64_t> machines(group.members().size());
  for (Member member = 0; member < group.members().size(); ++member)
    machines[member] = machine_of(group.agent().view().endpoint(group.members().rank_of(member)));
  return machines;
}

bool is_symmetric(const KeptMemory& memory, const Regions& regions) {
  for (uint32_t index = 0; index < regions.count(); ++index)
    if (index != Address::kArena && memory.began_in(regions.region(index))) return true;
  return false;
}

// Once such a group has recovered, a member that is still in the loop's body can write to a replacement that has yet to
// come to the loop. The world does not count, since every group's loop would pay for it.
bool overlaps_another_group(Group& group) {
  const Rank self = group.agent().self().rank;
  return std::ranges::any_of(group.groups().living_groups(), [&](const std::shared_ptr<Group>& other) {
    return other.get() != &group && other.get() != &group.groups().world() &&
           std::ranges::any_of(other->members().ranks(),
                               [&](Rank rank) { return rank != self && group.members().contains(rank); });
  });
}

class Restore {
 public:
  Restore(Store& store, Session& session, std::optional<Error> earlier_error)
      : store_(store), session_(session), group_(session.group()), agreement_(group_, std::move(earlier_error)) {}

  Restored run(const Timings& timings, FunctionRef<void(halyard_origin)> apply);

 private:
  struct Proposals {
    uint64_t complement_of_oldest = 0;  // ~id of a proposal, so that the maximum is the oldest; 0 for none
    GenerationId newest_stable = kNoGeneration;
  };
  struct Summary {
    History history;
    Timings timings;
    Proposals proposals;
    uint64_t token = 0;
    uint64_t twin = 0;  // as proposed
    uint64_t wants_to_move = 0;
    uint64_t is_symmetric = 0;
    uint64_t overlaps_another_group = 0;
    uint64_t is_outside_loop = 0;
    uint64_t has_start = 0;
    uint64_t largest_state = 0;
    uint64_t complement_of_room = 0;  // ~bytes that a member has for shards
    Unanimous options;
    Unanimous earlier_loops;
    Unanimous repeats_a_title;
    Unanimous earlier_groups;
    Unanimous machines;
    SymmetricLevels::Report levels;
  };

  Summary open_session(const Timings& timings);
  [[noreturn]] void fail_different_options(uint64_t greatest);
  Proposals propose_left_parts();
  const std::vector<OfferedPart>& left_parts();
  halyard_origin find_checkpoint(const Proposals& proposals);
  halyard_origin find_elsewhere();
  bool had_nothing_to_lose();
  bool restore_from_memory(GenerationId id);
  void recover_start();
  bool claim_directory();
  void find_out_if_directory_is_shared(const Directory& directory);

  Store& store_;
  Session& session_;
  Group& group_;
  Agreement agreement_;
  const bool is_survivor_ = store_.history.has_restored;
  bool is_new_job_ = false;
  std::optional<std::vector<OfferedPart>> left_parts_;
};

Restored Restore::run(const Timings& timings, FunctionRef<void(halyard_origin)> apply) {
  const Summary summary = open_session(timings);
  if (store_.directory) find_out_if_directory_is_shared(*store_.directory);
  std::vector<bool> leaving;
  if (summary.wants_to_move) leaving = agreement_.gather_flags(group_.agent().bootstrap().move_requested());

  store_.is_unknown_twin = false;
  const History& history = store_.history;
  const bool may_be_left =
      history.has_saved && !history.has_restored && !store_.directory && summary.proposals.complement_of_oldest == 0;
  const halyard_origin origin = find_checkpoint(may_be_left ? propose_left_parts() : summary.proposals);
  if (store_.directory) tidy_directory(store_, session_, agreement_, is_survivor_);
  const bool own_start_may_be_wrong =
      history.follows_a_loop || (summary.is_symmetric && summary.overlaps_another_group);
  store_.shares_start = origin == HALYARD_ORIGIN_START && own_start_may_be_wrong && !summary.is_outside_loop;
  if (store_.shares_start && summary.has_start) recover_start();
  agreement_.attempt([&] {
    store_.symmetric_levels.compare(summary.levels, !summary.history.has_restored);
    apply(origin);
  });
  agreement_.maximum_of_each({});
  if (origin == HALYARD_ORIGIN_LOST) agreement_.wait_until_all_know();
  store_.history.has_restored = 1;
  store_.twins.keep_number(store_.history.twin);
  // A member holds the shards of two checkpoints while it saves.
  const uint64_t most_held =
      ~summary.complement_of_room / 2 * kPartsOfState / std::max<uint64_t>(summary.largest_state, 1);
  return {origin, summary.timings, std::move(leaving), most_held, summary.is_symmetric != 0};
}

Restore::Summary Restore::open_session(const Timings& timings) {
  const bool is_first_member = group_.members().self() == 0;
  std::vector<uint64_t> machines = machines_of(group_);
  Summary summary{
      .history = store_.history,
      .timings = timings,
      .token = is_first_member ? std::random_device()() : 0,
      .twin = store_.twins.proposed_number(),
      .wants_to_move = group_.agent().bootstrap().move_requested(),
      .is_symmetric = is_symmetric(store_.memory, group_.agent().regions()),
      .overlaps_another_group = group_.agent().bootstrap().replaces_ranks() && overlaps_another_group(group_),
      .is_outside_loop = !store_.is_in_loop,
      .has_start = store_.start != nullptr,
      .largest_state = store_.memory.bytes(),
      .complement_of_room = ~store_.receive_pool.room(),
      .options = Unanimous(digest_of(store_.options)),
      .earlier_loops = Unanimous(store_.earlier_loops),
      .repeats_a_title = Unanimous(store_.repeats_a_title),
      .earlier_groups = Unanimous(group_.groups().numbering_of(group_).serial),
      .machines = Unanimous(digest(std::as_bytes(std::span(machines)))),
      .levels = store_.symmetric_levels.report(group_.agent().regions(), group_.agent().self().incarnation != 0)};
  const auto& newest = store_.pending && store_.pending->is_complete ? store_.pending : store_.stable;
  if (newest) summary.proposals.complement_of_oldest = ~newest->label.id;
  if (store_.stable) summary.proposals.newest_stable = store_.stable->label.id;
  if (store_.directory) {
    agreement_.attempt([&] {
      if (claim_directory() && is_first_member)
        store_.disk.run(session_,
                        [&directory = *store_.directory, token = summary.token] { directory.leave_marker(token); });
    });
  }

  agreement_.maximum(summary);
  if (!summary.options.holds()) fail_different_options(summary.options.greatest);
  // A replacement's first group recovers with any later one of its list and tag.
  const bool may_be_in_earlier_group = !summary.repeats_a_title.holds() && !summary.earlier_groups.holds();
  if (!summary.earlier_loops.holds() || may_be_in_earlier_group) {
    agreement_.wait_until_all_know();
    fail(HALYARD_MISMATCH,
         "some members have finished more checkpoint loops on this group, or on earlier ones of its list and tag, than "
         "others; give each loop its own "
         "description, and make a replacement skip the loops that have ended");
  }
  // Members that placed shards differently would wait for each other for ever.
  if (!summary.machines.holds()) agreement_.maximum_of_each(machines);
  store_.history = summary.history;
  if (!store_.history.has_restored) store_.history.twin = std::max(store_.history.twin, summary.twin);
  is_new_job_ = store_.history.knows_past && !store_.history.has_restored;
  // If every member is a replacement, nobody can say that nothing had been saved, so it must be assumed lost.
  if (!std::exchange(store_.history.knows_past, 1)) store_.history.has_saved = 1;
  session_.open(summary.token, std::move(machines));
  return summary;
}

void Restore::fail_different_options(uint64_t greatest) {
  std::array<uint64_t, 2> ranks{};
  ranks[digest_of(store_.options) == greatest] = group_.agent().self().rank;
  agreement_.maximum(ranks);
  agreement_.wait_until_all_know();
  const auto [low, high] = std::minmax(ranks[0], ranks[1]);
  fail(HALYARD_MISMATCH,
       "ranks {} and {} gave halyard_checkpoint_create different descriptions or options; here it is '{}'", low, high,
       store_.options.description);
}

// Every member is a replacement, and proposes for the incarnation just before it. The group may have saved again since
// any earlier one left its parts, unless the launchers know better, and they then list those as the later one's.
Restore::Proposals Restore::propose_left_parts() {
  struct {
    Proposals proposals;
    uint64_t sequence;
    uint64_t twin;
    uint64_t is_unknown;
    uint64_t free_twin;  // a number that no other twin's part has: the launcher would drop that part as superseded
  } words{{}, store_.history.sequence, 0, 0, store_.history.twin};
  agreement_.attempt([&] {
    for (const auto& [part, launcher] : left_parts()) {
      if (part.incarnation + 1 != group_.agent().self().incarnation) continue;
      const Twins::Match match = store_.twins.matches(part.birth_order);
      words.is_unknown |= match == Twins::Match::kUnknown;
      if (match == Twins::Match::kNo) words.free_twin = std::max<uint64_t>(words.free_twin, part.twin + 1);
      if (match != Twins::Match::kYes) continue;
      if (words.proposals.newest_stable == kNoGeneration) words.proposals.newest_stable = part.generation;
      words.proposals.complement_of_oldest = ~part.generation;
      words.sequence = std::max(words.sequence, sequence_of(part.generation));
      words.twin = part.twin;
    }
  });
  agreement_.maximum(words);
  store_.history.sequence = words.sequence;
  store_.is_unknown_twin = words.is_unknown;
  if (words.is_unknown) return {};
  store_.history.twin = words.proposals.newest_stable != kNoGeneration ? words.twin : words.free_twin;
  return words.proposals;
}

const std::vector<OfferedPart>& Restore::left_parts() {
  if (!left_parts_) left_parts_ = find_left_parts(session_, store_);
  return *left_parts_;
}

// A save that no member knows to have ended may survive fewer losses than the checkpoint before it, as a drain's does.
// So that one is kept until the search is over, even if the search is interrupted. The directory comes between the two,
// since a member that has failed may have reported the newer as saved there.
halyard_origin Restore::find_checkpoint(const Proposals& proposals) {
  const GenerationId proposed = proposals.complement_of_oldest == 0 ? kNoGeneration : ~proposals.complement_of_oldest;
  const GenerationId earlier = proposals.newest_stable < proposed ? proposals.newest_stable : kNoGeneration;
  const std::shared_ptr<Generation> stable = store_.stable;
  const std::shared_ptr<Generation> pending = store_.pending;
  try {
    if (proposed != kNoGeneration && restore_from_memory(proposed)) return HALYARD_ORIGIN_MEMORY;
    const halyard_origin origin = find_elsewhere();
    if (earlier == kNoGeneration || (store_.stable && store_.stable->label.id >= earlier)) return origin;
    const std::shared_ptr<Generation> from_directory = std::exchange(store_.stable, stable);
    if (restore_from_memory(earlier)) return HALYARD_ORIGIN_MEMORY;
    store_.stable = from_directory;
    return origin;
  } catch (...) {
    if (earlier != kNoGeneration) std::tie(store_.stable, store_.pending) = std::pair(stable, pending);
    throw;
  }
}

halyard_origin Restore::find_elsewhere() {
  store_.stable = store_.pending = nullptr;
  if (store_.directory && restore_from_directory(store_, session_, agreement_, is_new_job_))
    return HALYARD_ORIGIN_DIRECTORY;
  History& history = store_.history;
  if (store_.directory && history.has_saved && !history.has_restored && !store_.missing_step && had_nothing_to_lose())
    history.has_saved = 0;
  return history.has_saved ? HALYARD_ORIGIN_LOST : HALYARD_ORIGIN_START;
}

// Every member is a replacement, and no file has been found. If one was moved in its set-up, this job has saved
// nothing. Nor had an earlier one, if the machines that were left so have been asked.
bool Restore::had_nothing_to_lose() {
  struct {
    uint64_t was_moved;
    uint64_t is_out_of_reach;
  } words{was_moved_in_set_up(group_.agent()), 0};
  if (words.was_moved && (!store_.directory_is_shared || session_.is_on_one_machine()))
    agreement_.attempt([&] { words.is_out_of_reach = !is_first_machine_in_reach(session_); });
  agreement_.maximum(words);
  return words.was_moved && !words.is_out_of_reach;
}

// Any generation but `id` is dropped before the next collective call, so no member still has one at the next save.
bool Restore::restore_from_memory(GenerationId id) {
  if (const auto pending = std::exchange(store_.pending, nullptr); pending && pending->label.id == id)
    store_.stable = pending;
  if (store_.stable && store_.stable->label.id != id) store_.stable = nullptr;
  const auto no_part = [](Member) { return std::shared_ptr<Generation>(); };
  if (reassemble(store_, session_, agreement_, id, no_part)) return true;
  if (store_.directory) return false;
  if (!store_.stable) agreement_.attempt([&] { store_.stable = take_over(session_, store_, left_parts(), id); });
  return reassemble(store_, session_, agreement_, id, no_part);
}

// No checkpoint has been found, so `stable` is free for the reassembly to use.
void Restore::recover_start() {
  HALYARD_ASSERT(!store_.stable);
  store_.stable = store_.start;
  const std::exception_ptr error = capture_error([&] {
    reassemble(store_, session_, agreement_, kStartGeneration, [](Member) { return std::shared_ptr<Generation>(); });
  });
  store_.start = std::exchange(store_.stable, nullptr);
  if (error) std::rethrow_exception(error);
}

// Returns false if another job has the lock. No failure is reported here, since the checkpoint may be whole in memory.
bool Restore::claim_directory() {
  const auto claim = [&directory = *store_.directory] { return directory.claim(); };
  for (const Time end = now() + kLockTimeout; store_.disk.run(session_, claim) == EBUSY; session_.check()) {
    if (is_survivor_ || now() >= end) return false;
    std::this_thread::sleep_for(kFailureCheckPeriod);
  }
  return true;
}

void Restore::find_out_if_directory_is_shared(const Directory& directory) {
  uint64_t is_local =
      !store_.disk.run(session_, [&directory, token = session_.token()] { return directory.sees_marker(token); });
  agreement_.maximum(is_local);
  if (group_.members().self() == 0) store_.disk.run(session_, [&directory] { directory.remove_marker(); });
  store_.directory_is_shared = !is_local;
}

}  // namespace

Restored restore(Store& store, Session& session, const Timings& timings, std::optional<Error> earlier_error,
                 FunctionRef<void(halyard_origin)> apply) {
  return Restore(store, session, std::move(earlier_error)).run(timings, apply);
}

}  // namespace halyard::checkpoint
