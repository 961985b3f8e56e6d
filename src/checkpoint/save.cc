#include "checkpoint/save.h"

#include "base/digest.h"
#include "base/threads.h"
#include "checkpoint/remote_files.h"
#include "checkpoint/shard_exchange.h"

namespace halyard::checkpoint {
namespace {

constexpr size_t kRoomForLabels = 16 * kKiB;  // more than a file's header and the labels of its shards

}  // namespace

void spread(Messenger& messenger, Store& store, const ShardMap& shard_map, Generation& generation,
            const Generation* previous) {
  Group& group = messenger.session().group();
  const Member self = group.members().self();
  Label label = generation.label;
  label.checksum = digest(generation.state());
  label.code = shard_map.code();
  const ByteView snapshot = generation.snapshot.bytes();
  const size_t parity_bytes = label.code.is_copies() ? 0 : label.code.parity * label.shard_bytes();
  const SharedBuffer parities = parity_bytes > 0 ? store.private_pool.take(parity_bytes) : SharedBuffer();
  label.code.encode(snapshot, label.shard_bytes(), parities.bytes());

  std::vector<OutgoingShard> outgoing;
  for (const Member holder : shard_map.holders_of(self)) {
    const auto index = static_cast<int32_t>(outgoing.size());
    OutgoingShard& shard = outgoing.emplace_back(OutgoingShard{
        holder, {label, self, index}, label.code.shard(index, snapshot, label.shard_bytes(), parities.bytes())});
    if (!previous) continue;
    shard.changes = changed_ranges(label.code, index, label.shard_bytes(), previous->snapshot.bytes(), snapshot);
    if (shard.changes.empty() || shard.changes.front().bytes < label.shard_bytes()) shard.base = previous->label;
  }
  const Group::UseGuard use(group);
  generation.held = exchange_shards(messenger, outgoing, shard_map.owners_held_by(self), store.receive_pool,
                                    previous ? previous->held : std::span<const Shard>());
  generation.label = label;
  generation.is_complete = true;
}

// Where each host has a directory of its own, a disk is lost with its host, so the files hold the shards too.
Save::Save(Store& store, std::shared_ptr<Session> session, std::shared_ptr<const ShardMap> shard_map,
           bool leaves_others, int hosts_that_job_survives, MoveConsent& consent)
    : store_(store),
      generation_(store.pending),
      previous_(store.stable),
      previous_in_directory_(store.history.in_directory),
      older_in_directory_(store.history.previous_in_directory),
      without_room_(store.history.without_room()),
      file_(store.history.name_next_file(generation_->label)),
      directory_is_local_(!store.directory_is_shared),
      shard_map_(std::move(shard_map)),
      leaves_others_(leaves_others),
      hosts_that_job_survives_(hosts_that_job_survives),
      consent_(consent),
      task_(std::move(session), "halyard-save", [this](Messenger& messenger) { run(messenger); }) {}

Save::Outcome Save::wait() {
  task_.wait();
  return outcome_;
}

void Save::run(Messenger& messenger) {
  outcome_.tolerance = shard_map_->tolerance();
  spread(messenger, store_, *shard_map_, *generation_, previous_.get());
  consent_.hand_over().on_spread(generation_);

  struct {
    Unanimous step;
    Unanimous hosts;
    DiskError disk_error;
  } vote{Unanimous(generation_->label.step), Unanimous(hosts_that_job_survives_), {}};
  if (store_.directory) {
    if (const int error = write_file(messenger.session()))
      vote.disk_error = {generation_->label.id, messenger.session().group().members().self(), error};
  }
  messenger.maximum(Topic::kVote, vote);
  if (!vote.step.holds()) {
    // Otherwise a restore would choose this mixture of steps, and drop the checkpoint before it.
    const Group::UseGuard use(messenger.session().group());
    messenger.session().check();
    generation_->is_complete = false;
    fail(HALYARD_MISMATCH, "the members saved steps from {} to {} as one checkpoint; all must save the same step",
         vote.step.least(), vote.step.greatest);
  }

  outcome_.tolerance.hosts = std::min(outcome_.tolerance.hosts, static_cast<int>(vote.hosts.least()));
  outcome_.disk_error = vote.disk_error;
  outcome_.progress = file_.progress;
  if (store_.directory) commit_file(messenger.session());
  const bool is_in_directory = store_.directory && vote.disk_error.word == 0;
  consent_.hand_over().on_saved(generation_, is_in_directory ? file_.run.lineage : 0);
  consent_.on_saved(generation_->label.id, is_in_directory);
  outcome_.processor_time = thread_processor_time();
}

// A full disk first loses what other groups have left there and superseded. A save for a move can give a member more
// shards than the documented room allows for. If such a file leaves none for this one, the older of the two checkpoints
// goes first, since otherwise no save would ever fit again.
int Save::write_file(const Session& session) const {
  Directory& directory = *store_.directory;
  if (!store_.is_mount_checked && was_unmounted_earlier(session, directory) && !has_earlier_file()) return ENODEV;
  if (!session.is_broken()) store_.is_mount_checked = true;  // a failure cuts the question short
  const auto remove = [&](GenerationId id) {
    directory.remove(file_.run.lineage, own_directories(session), [&](const FileName& each) { return each.id == id; });
  };
  if (without_room_ != kNoGeneration) remove(without_room_);
  const std::span<const Shard> shards = directory_is_local_ ? generation_->held : std::span<const Shard>();
  int error = directory.write(file_, *generation_, shards);
  if (error == 0) note_mount_of_a_write(session, directory, store_.mount_depth);
  const auto is_full = [&] { return error == ENOSPC || error == EDQUOT; };
  for (const FileQuery::Kind kind : {FileQuery::Kind::kRemoveOlder, FileQuery::Kind::kRemoveLast})
    if (is_full() && make_room(session, store_.options, file_.run.lineage, kind))
      error = directory.write(file_, *generation_, shards);
  if (!is_full() || !directory_is_local_ || !keeps_larger_file()) return error;
  remove(older_in_directory_);
  return directory.write(file_, *generation_, shards);
}

// A directory that has been moved has this run's files, and a bare mount point has none.
bool Save::has_earlier_file() const {
  const Directory& directory = *store_.directory;
  bool is_found = false;
  capture_error([&] {
    for (const auto& entry : std::filesystem::directory_iterator(directory.folder_of(directory.provenance().member)))
      if (const std::optional<FileName> name = FileName::parse(entry.path().filename().string()))
        is_found |= name->run.lineage == file_.run.lineage;
  });
  return is_found;
}

bool Save::keeps_larger_file() const {
  const Directory& directory = *store_.directory;
  const Provenance& provenance = directory.provenance();
  size_t bytes = generation_->state().size() + provenance.description.size() + provenance.layout.size();
  for (const Shard& shard : generation_->held) bytes += shard.data.bytes().size();
  bool is_kept = false;
  capture_error([&] {
    for (const std::string& file : directory.list(provenance.member))
      if (const std::optional<FileName> name = FileName::parse(file); name && name->run.lineage == file_.run.lineage)
        is_kept |= std::filesystem::file_size(directory.folder_of(provenance.member) / file) > bytes + kRoomForLabels;
  });
  return is_kept;
}

// As Directory takes them.
std::span<const uint64_t> Save::own_directories(const Session& session) const {
  return directory_is_local_ ? session.machines() : std::span<const uint64_t>();
}

// The two newest whole checkpoints stay, so that a damaged one has another to fall back on.
void Save::commit_file(const Session& session) const {
  const Directory& directory = *store_.directory;
  if (outcome_.disk_error.word != 0)
    return directory.remove(file_.run.lineage, {}, [&](const FileName& each) { return each.id == file_.id; });
  directory.mark_saved(file_);
  if (directory_is_local_ && leaves_others_) directory.note_departure(file_);
  directory.remove(file_.run.lineage, own_directories(session), [&](const FileName& each) {
    return each.position() < file_.position() && each.id != previous_in_directory_;
  });
}

}  // namespace halyard::checkpoint
