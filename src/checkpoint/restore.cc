#include "checkpoint/restore.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/digest.h"
#include "checkpoint/agreement.h"
#include "checkpoint/reassembly.h"

namespace halyard::checkpoint {
namespace {

uint64_t digest_of(std::string_view text) { return digest(std::as_bytes(std::span(text))); }

// The program's name and the directory's path may differ from host to host.
uint64_t digest_of(const Options& options) {
  return mix(options.directory.empty(), digest_of(options.name), digest_of(options.description), options.interval_steps,
             options.time_between_failures.count(), options.redundancy.kind, options.redundancy.hosts_lost,
             options.start_again_if_lost);
}

std::vector<uint64_t> machines_of(const Group& group) {
  std::vector<uint64_t> machines(group.members().size());
  for (Member member = 0; member < group.members().size(); ++member) {
    const Endpoint endpoint = group.agent().view().endpoint(group.members().rank_of(member));
    machines[member] = uint64_t{endpoint.host} << 32 | endpoint.launcher_id;
  }
  return machines;
}

class Restore {
 public:
  Restore(Store& store, Session& session, std::optional<Error> earlier_error)
      : store_(store), session_(session), group_(session.group()), agreement_(group_, std::move(earlier_error)) {}

  Restored run(const Timings& timings, FunctionRef<void(halyard_origin)> apply);

 private:
  struct Summary {
    History history;
    Timings timings;
    uint64_t complement_of_oldest = 0;  // ~id of a proposal, so that the maximum is the oldest; 0 for none
    uint64_t token = 0;
    uint64_t wants_to_move = 0;
    Unanimous options;
    Unanimous earlier_loops;
    Unanimous machines;
  };

  struct Folder {
    Directory directory;
    std::vector<Directory::Entry> files;
  };

  Summary open_session(const Timings& timings);
  [[noreturn]] void fail_different_options(uint64_t greatest);
  bool restore_from_memory(GenerationId id);
  void find_out_if_directory_is_shared(const Directory& directory);
  bool restore_from_directory(const Directory& own);
  GenerationId agree_on_newest_below(GenerationId limit);
  std::shared_ptr<Generation> load(Member member, GenerationId id);

  Store& store_;
  Session& session_;
  Group& group_;
  Agreement agreement_;
  std::map<Member, Folder> folders_;  // this member's own, and those from Directory::orphans
};

Restored Restore::run(const Timings& timings, FunctionRef<void(halyard_origin)> apply) {
  const Summary summary = open_session(timings);
  if (store_.directory) find_out_if_directory_is_shared(*store_.directory);
  std::vector<bool> leaving;
  if (summary.wants_to_move) leaving = agreement_.gather_flags(group_.agent().bootstrap().move_requested());

  halyard_origin origin = HALYARD_ORIGIN_MEMORY;
  if (summary.complement_of_oldest == 0 || !restore_from_memory(~summary.complement_of_oldest)) {
    store_.stable = store_.pending = nullptr;
    if (store_.directory && restore_from_directory(*store_.directory))
      origin = HALYARD_ORIGIN_DIRECTORY;
    else
      origin = store_.history.has_saved ? HALYARD_ORIGIN_LOST : HALYARD_ORIGIN_START;
  }

  agreement_.attempt([&] { apply(origin); });
  agreement_.maximum_of_each({});
  if (origin == HALYARD_ORIGIN_LOST) agreement_.wait_until_all_know();
  store_.history.has_restored = 1;
  return {origin, summary.timings, std::move(leaving)};
}

Restore::Summary Restore::open_session(const Timings& timings) {
  const bool is_first_member = group_.members().self() == 0;
  std::vector<uint64_t> machines = machines_of(group_);
  Summary summary{.history = store_.history,
                  .timings = timings,
                  .token = is_first_member ? std::random_device()() : 0,
                  .wants_to_move = group_.agent().bootstrap().move_requested(),
                  .options = Unanimous(digest_of(store_.options)),
                  .earlier_loops = Unanimous(store_.earlier_loops),
                  .machines = Unanimous(digest(std::as_bytes(std::span(machines))))};
  const auto& newest = store_.pending && store_.pending->is_complete ? store_.pending : store_.stable;
  if (newest) summary.complement_of_oldest = ~newest->label.id;
  if (store_.directory) {
    Folder& own = folders_.emplace(group_.members().self(), Folder{*store_.directory, {}}).first->second;
    agreement_.attempt([&] { own.files = own.directory.list(); });
    for (const Directory::Entry& file : own.files)
      summary.history.sequence = std::max(summary.history.sequence, sequence_of(file.id));
    if (is_first_member) store_.directory->leave_marker(summary.token);
  }

  agreement_.maximum(summary);
  if (!summary.options.holds()) fail_different_options(summary.options.greatest);
  if (!summary.earlier_loops.holds()) {
    agreement_.wait_until_all_know();
    fail(HALYARD_MISMATCH,
         "some members have finished more checkpoint loops on this group than others; give each loop its own "
         "description, and make a replacement skip the loops that have ended");
  }
  // Members that placed shards differently would wait for each other for ever.
  if (!summary.machines.holds()) agreement_.maximum_of_each(machines);
  store_.history = summary.history;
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

// Any generation but `id` is dropped before the next collective call, so no member still has one at the next save.
bool Restore::restore_from_memory(GenerationId id) {
  if (const auto pending = std::exchange(store_.pending, nullptr); pending && pending->label.id == id)
    store_.stable = pending;
  if (store_.stable && store_.stable->label.id != id) store_.stable = nullptr;
  return reassemble(store_, session_, agreement_, id, [](Member) { return std::shared_ptr<Generation>(); });
}

void Restore::find_out_if_directory_is_shared(const Directory& directory) {
  uint64_t is_local = !directory.sees_marker(session_.token());
  agreement_.maximum(is_local);
  if (group_.members().self() == 0) directory.remove_marker();
  store_.directory_is_shared = !is_local;
}

bool Restore::restore_from_directory(const Directory& own) {
  uint64_t was_whole = 0;
  agreement_.attempt([&] {
    if (!store_.directory_is_shared)
      for (const Directory& orphan : own.orphans(session_.machines()))
        folders_.emplace(orphan.member(), Folder{orphan, orphan.list()});
    // Later in a job, another job's files can only be on a spare's disk, and are passed over.
    if (!store_.history.has_restored)
      for (const auto& [member, folder] : folders_) was_whole |= folder.directory.inspect(folder.files);
  });
  agreement_.maximum(was_whole);
  store_.history.has_saved |= was_whole;

  for (GenerationId id = agree_on_newest_below(UINT64_MAX); id != kNoGeneration; id = agree_on_newest_below(id)) {
    store_.history.sequence = std::max(store_.history.sequence, sequence_of(id));
    agreement_.attempt([&] { store_.stable = load(own.member(), id); });
    const auto find_orphan = [&](Member member) { return member == own.member() ? nullptr : load(member, id); };
    if (reassemble(store_, session_, agreement_, id, find_orphan)) {
      store_.history.has_saved = 1;
      store_.history.in_directory = id;
      return true;
    }
    store_.stable = nullptr;
  }
  return false;
}

GenerationId Restore::agree_on_newest_below(GenerationId limit) {
  GenerationId id = kNoGeneration;
  for (const auto& [member, folder] : folders_)
    for (const Directory::Entry& file : folder.files)
      if (!file.is_temporary && file.id < limit) id = std::max(id, file.id);
  agreement_.maximum(id);
  return id;
}

std::shared_ptr<Generation> Restore::load(Member member, GenerationId id) {
  const auto folder = folders_.find(member);
  if (folder == folders_.end()) return nullptr;
  for (const Directory::Entry& file : folder->second.files)
    if (!file.is_temporary && file.id == id) return folder->second.directory.load(file, store_.private_pool);
  return nullptr;
}

}  // namespace

Restored restore(Store& store, Session& session, const Timings& timings, std::optional<Error> earlier_error,
                 FunctionRef<void(halyard_origin)> apply) {
  return Restore(store, session, std::move(earlier_error)).run(timings, apply);
}

}  // namespace halyard::checkpoint
