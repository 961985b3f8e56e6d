#include "checkpoint/hand_over.h"

#include <algorithm>
#include <cstdio>
#include <set>

#include "base/digest.h"
#include "base/private_files.h"
#include "checkpoint/remote_files.h"

namespace halyard::checkpoint {
namespace {

// A file in memory has this, then the snapshot, and then each shard after its label.
struct HandOverHeader {
  Label label;
  uint64_t shards;
  Exchanged exchanged;
};

Fd pack(const Generation& generation, std::span<const ExchangeNote> notes) {
  const auto note = std::ranges::find(notes, generation.label.id, &ExchangeNote::id);
  const HandOverHeader header{generation.label, generation.held.size(),
                              note == notes.end() ? generation.exchanged : note->exchanged};
  std::vector<ByteView> parts{bytes_of(header), generation.state()};
  for (const Shard& shard : generation.held)
    parts.insert(parts.end(), {bytes_of(shard.label), shard.data.bytes().first(shard.label.state.shard_bytes())});
  size_t bytes = 0;
  for (const ByteView part : parts) bytes += part.size();

  Fd file = make_memory_file("halyard-shards", bytes);
  const Mapping mapping(file, Mapping::Access::kReadWrite);
  std::byte* next = mapping.data();
  for (const ByteView part : parts) next = std::ranges::copy(part, next).out;
  return file;
}

std::shared_ptr<Generation> unpack(const Fd& file, GenerationId id, BufferPool& pool) {
  const Mapping mapping(file, Mapping::Access::kRead);
  ByteView rest(mapping.data(), mapping.size());
  const auto read = [&](ByteSpan into) {
    if (into.size() > rest.size()) return false;
    std::ranges::copy(rest.first(into.size()), into.begin());
    rest = rest.subspan(into.size());
    return true;
  };
  HandOverHeader header{};
  if (!read(writable_bytes_of(header)) || header.label.id != id) return nullptr;
  auto generation = std::make_shared<Generation>(Generation::with_snapshot(header.label, pool));
  if (!read(generation->state()) || digest(generation->state()) != header.label.checksum) return nullptr;
  generation->is_complete = true;
  generation->exchanged = header.exchanged;
  generation->held.resize(header.shards);
  for (Shard& shard : generation->held) {
    if (!read(writable_bytes_of(shard.label))) return nullptr;
    shard.data = pool.take(shard.label.state.shard_bytes());
    if (!read(shard.data.bytes().first(shard.label.state.shard_bytes()))) return nullptr;
  }
  return generation;
}

std::atomic<uint64_t> saves_of_process;
std::atomic<bool> has_any_taken_over;

// The objects that have a directory, and may yet need an earlier job's files.
struct Unrestored {
  std::mutex mutex;
  std::set<const HandOver*> objects;
};

// It is never destroyed, since a program may finalize in an exit handler.
Unrestored& unrestored() {
  static auto* const all = new Unrestored;
  return *all;
}

}  // namespace

uint64_t kind_of_object(const Store& store, const Group& group) {
  return mix(group.agent().job_id(), group.members().digest(), digest_of(store.options), store.memory.layout_digest(),
             store.earlier_loops);
}

HandOver::HandOver(const Group& group, const Options& options) : agent_(group.agent()) {
  if (options.directory.empty()) return;
  name_ = options.name;
  const auto machine = [&](Rank rank) { return machine_of(agent_.view().endpoint(rank)); };
  if (std::ranges::all_of(group.members().ranks(),
                          [&](Rank rank) { return machine(rank) == machine(agent_.self().rank); }))
    only_folder_ = checkpoint_folder(options.directory, options.name, group.members().self());
  const std::lock_guard lock(unrestored().mutex);
  unrestored().objects.insert(this);
}

HandOver::~HandOver() {
  capture_error([&] { stop_needing_files(); });
}

void HandOver::leave_unrestored(Bootstrap& bootstrap) {
  capture_error([&] {
    const std::lock_guard lock(unrestored().mutex);
    for (const HandOver* object : unrestored().objects)
      if (!object->only_folder_.empty() &&
          std::ranges::any_of(list_privately(object->only_folder_), is_named_as_checkpoint))
        bootstrap.leave_shards({.rank = object->agent_.self().rank, .incarnation = object->agent_.self().incarnation},
                               {});
  });
}

// A group on one machine cannot tell whether other machines share its directory.
void HandOver::on_restored(const Store& store, const Session& session, halyard_origin origin) {
  if (!agent_.bootstrap().replaces_ranks()) return;
  const bool is_local = !store.directory_is_shared || session.is_on_one_machine();
  const std::lock_guard lock(mutex_);
  twins_ = &store.twins;
  twin_ = store.history.twin;
  saves_at_end_.reset();
  medium_ = !store.directory ? Medium::kMemory : is_local ? Medium::kLocalDisk : Medium::kNone;
  parts_ = {Part{}, Part{store.stable}};
  if (!has_taken_over_ && agent_.self().incarnation > 0 && medium_ == Medium::kLocalDisk) {
    // The files may only have been out of reach. A later job can have them, if their machine is kept.
    const bool has_failed = origin == HALYARD_ORIGIN_LOST && !store.options.start_again_if_lost;
    const GenerationId written = store.history.in_directory;
    const bool writes_fail = store.stable && written != kNoGeneration && store.stable->label.id != written;
    rests_on_old_files_ |= origin == HALYARD_ORIGIN_DIRECTORY || has_failed || writes_fail;
    if (has_failed) return agent_.bootstrap().report_files_still_needed();
  }
  if (!store.stable) note_taken_over();
}

void HandOver::on_spread(const std::shared_ptr<const Generation>& generation) {
  const std::lock_guard lock(mutex_);
  ++saves_of_process;
  parts_[0] = {generation};
  if (is_going()) leave();
}

void HandOver::on_saved(const std::shared_ptr<const Generation>& generation, uint64_t lineage) {
  const std::lock_guard lock(mutex_);
  if (parts_[0].generation.lock() != generation) return;  // a restore has come between
  parts_ = {Part{}, parts_[0]};
  if (rests_on_old_files_ && lineage == 0) return agent_.bootstrap().report_files_still_needed();
  rests_on_old_files_ = false;
  note_taken_over(generation->label.id, lineage);
}

void HandOver::on_next_step_made(const ExchangeNote& note) {
  const std::lock_guard lock(mutex_);
  notes_ = {note, notes_[0]};
}

void HandOver::on_loop_ended() {
  const std::lock_guard lock(mutex_);
  saves_at_end_ = saves_of_process;
}

void HandOver::leave_if_going() {
  const std::lock_guard lock(mutex_);
  capture_error([&] {
    if (is_going()) leave();
  });
}

// If the whole group is put out or moved after its loop, the replacements must do the last steps again. But once the
// program has saved something else, they would go on to that, and take it for a new object with nothing saved.
bool HandOver::is_going() const {
  if (medium_ == Medium::kNone || (saves_at_end_ && *saves_at_end_ != saves_of_process)) return false;
  if (agent_.bootstrap().hand_over_requested()) return true;
  return agent_.view().own_eviction() && (!saves_at_end_ || medium_ == Medium::kMemory);
}

// The newer part goes first, and the older never without it, since it would pass for the last.
void HandOver::leave() {
  Bootstrap& bootstrap = agent_.bootstrap();
  std::array<std::shared_ptr<const Generation>, 2> generations;
  for (size_t index = 0; index < parts_.size(); ++index)
    if (!std::exchange(parts_[index].is_tried, true)) generations[index] = parts_[index].generation.lock();
  for (const std::shared_ptr<const Generation>& generation : generations) {
    if (generation && medium_ == Medium::kLocalDisk) {
      bootstrap.leave_shards(name_part(LeftPart::kOnDisk), {});
    } else if (generation) {
      bootstrap.report_packing_shards();
      bootstrap.leave_shards(name_part(generation->label.id), pack(*generation, notes_));
    }
  }
}

LeftPart HandOver::name_part(GenerationId id) const {
  return {twins_->kind(), agent_.self().rank, agent_.self().incarnation, id, twin_, twins_->birth_order()};
}

void HandOver::note_taken_over(GenerationId saved, uint64_t lineage) {
  if (std::exchange(has_taken_over_, true)) return;
  if (!name_.empty()) announce_settled(agent_.bootstrap(), name_);
  if (twins_ && agent_.self().incarnation > 0) {
    LeftPart part = name_part(saved);
    part.lineage = lineage;
    agent_.bootstrap().report_taken_over(part);
    has_any_taken_over = true;
  }
  stop_needing_files(saved, lineage);
}

void HandOver::stop_needing_files(GenerationId saved, uint64_t lineage) {
  std::unique_lock lock(unrestored().mutex);
  unrestored().objects.erase(this);
  const size_t others = unrestored().objects.size();
  lock.unlock();
  const Identity self = agent_.self();
  if (others == 0 && has_any_taken_over)
    agent_.bootstrap().report_taken_over(
        {.rank = self.rank, .incarnation = self.incarnation, .generation = saved, .lineage = lineage});
}

bool is_first_machine_in_reach(const Session& session) {
  return std::ranges::any_of(list_left_parts(session, {.rank = session.group().agent().self().rank}),
                             [](const OfferedPart& offer) { return offer.part.incarnation == 0; });
}

std::vector<OfferedPart> find_left_parts(const Session& session, const Store& store) {
  const Identity self = session.group().agent().self();
  if (self.incarnation == 0) return {};
  std::vector<OfferedPart> offers = list_left_parts(session, {store.twins.kind(), self.rank});
  std::ranges::sort(offers, {}, &OfferedPart::part);
  return offers;
}

// A launcher that has gone since its offer is one more loss, and no error.
std::shared_ptr<Generation> take_over(const Session& session, Store& store, std::span<const OfferedPart> offers,
                                      GenerationId id) {
  for (const auto& [part, launcher] : offers) {
    if (part.generation != id) continue;
    Fd file;
    try {
      file = fetch_remote_file(session, {.name = part.name()}, {.launcher = launcher});
    } catch (const Error& error) {
      if (error.status() != HALYARD_NO_RESOURCES) throw;
      std::fprintf(stderr, "halyard: warning: %s\n", error.what());
      continue;
    }
    if (std::shared_ptr<Generation> generation = unpack(file, id, store.private_pool)) {
      store.memory.require_fit(generation->label.bytes, generation->label.layout);
      return generation;
    }
  }
  return nullptr;
}

}  // namespace halyard::checkpoint
