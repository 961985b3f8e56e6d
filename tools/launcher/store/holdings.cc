#include "launcher/store/holdings.h"

#include "archive/part.h"
#include "base/assert.h"

namespace halyard::launcher::store {
namespace {

constexpr const char* kCannotReadBack = "cannot read what it has written to its disk";
// A failing disk may take seconds over a read, and retries get only one part in so many of the store's time.
constexpr int kRestAfterRetry = 10;

// As in Finding. It is false if in doubt: only a part's first block is read, which has all but the longest layouts.
bool shows_other_size(const Blob& blob, const record::Record& record) try {
  const Rank ranks = record.has_tasks() ? record.tasks.ranks : record.ranks;
  if (blob.label().checkpoint.world_ranks == ranks || blob.label().shard.index != 0) return false;
  Bytes buffer;
  const std::optional<archive::Layout> layout = archive::Layout::parse(blob.read(0, 1, buffer));
  return layout && layout->has_unmarked_bytes();
} catch (const Unreadable&) {
  return false;
}

}  // namespace

void Holdings::open_disk() try {
  const record::Member* self = context_.record->member(context_.config.self);
  Disk::Contents contents = disk_->open(context_.record->job, self ? self->index : kNoHost);
  least_run_ = contents.least_run;
  receipts_.inherit_choices(*disk_);
  for (const auto& [name, bytes] : disk_->notes(false)) finish_marks_.insert(name);
  unreadable_ = std::move(contents.unreadable);
  tenants_ = std::move(contents.tenants);
  serial_at_opening_ = context_.catalog().last_serial;
  for (const auto& [id, finding] : unreadable_) least_run_ = std::max(least_run_, id.stamp.run + 1);
  for (const std::string& warning : contents.warnings) context_.warn(warning);
  for (Disk::Found& found : contents.found) {
    least_run_ =
        std::max({least_run_, found.label.checkpoint.id.stamp.run + 1, found.receipt ? found.receipt->run + 1 : 0});
    if (found.receipt)
      receipts_.inherit(found.label.checkpoint, *found.receipt, found.writer, std::move(found.file));
    else
      inherit(std::make_shared<Blob>(found.label, std::move(found.file), std::move(found.digests)));
  }
} catch (const std::runtime_error& error) {
  open_error_ = error.what();
  has_old_files_ = dynamic_cast<const OldFormat*>(&error) != nullptr;
  context_.warn("this host " + open_error_);
}

void Holdings::inherit(std::shared_ptr<Blob> blob) {
  const ShardId id = blob->label().id();
  if (!of_other_size_.contains(id.part.checkpoint) && shows_other_size(*blob, *context_.record))
    of_other_size_.insert(id.part.checkpoint);
  held_[id] = {.blob = std::move(blob), .inherited = true, .verified = false};
}

void Holdings::review() {
  if (disk_ && !std::exchange(opened_, true)) open_disk();
  if (disk_ && open_error_.empty()) receipts_.write_new(*disk_);
  released_.clear();
  for (const auto& [host, member] : context_.record->members)
    if (disk_ && member.leaving == record::Member::Leaving::kDrain && !store_needs(*context_.record, host))
      released_.push_back(host);
  receipts_.drop_old();  // first, so that no receipt promises a file that has gone
  for (auto& [id, held] : held_) {
    const CheckpointId& checkpoint = id.part.checkpoint;
    const record::Saved* saved = held.is_unconfirmed ? context_.saved(checkpoint) : nullptr;
    if (saved && saved->on_disk && saved->layout == context_.catalog().of(checkpoint.world).current_layout())
      held.is_unconfirmed = !context_.catalog().object(checkpoint.world, checkpoint.object).is_kept_on_disk();
  }
  const auto remove_if_unwanted = [&](const auto& each) {
    const std::optional<Removal> why = reason_to_drop(each.second);
    if (why) drop(each.second, *why);
    return why.has_value();
  };
  std::erase_if(held_, remove_if_unwanted);
  std::erase_if(aside_, remove_if_unwanted);
}

Time Holdings::poll() {
  if (context_.now >= receipts_.retry_at()) receipts_.write_new(*disk_);
  return std::min(retry_unreadable(), receipts_.retry_at());
}

Time Holdings::retry_unreadable() {
  if (const Time began = std::exchange(retried_at_, kNever); began != kNever)
    retry_at_ = began + std::max(kLongestRetry, kRestAfterRetry * (context_.now - began));
  const auto is_missed = [&](const auto& each) {
    const CheckpointId& id = each.first.part.checkpoint;
    return !held_.contains(each.first) && (context_.saved(id) || context_.catalog().may_resume(id.world, id.object));
  };
  if (std::ranges::none_of(aside_, is_missed)) return kNever;
  if (context_.now < retry_at_) return retry_at_;
  for (const auto& each : std::map(aside_)) {
    if (!is_missed(each)) continue;
    held_.insert(aside_.extract(each.first));
    find_verified(each.first);
  }
  return retried_at_ = context_.now;
}

std::optional<Removal> Holdings::reason_to_drop(const Held& held) const {
  const Checkpoint& checkpoint = held.blob->label().checkpoint;
  if (const record::Saved* saved = context_.saved(checkpoint.id))
    return is_wanted_of_latest(held, *saved) ? std::nullopt : std::optional(Removal::kSurplus);
  if (!held.blob->space().on_disk() || !held.blob->is_complete())
    return may_commit(*context_.record, checkpoint.id) ? std::nullopt : std::optional(Removal::kUnfinished);
  return reason_to_remove(context_, checkpoint, receipts_.has_any_of_branch(checkpoint));
}

// What is in memory, or half written, needs no removing. An earlier job's file is surplus only to a job that has
// accepted it, and has it on the disks of its own holders.
void Holdings::drop(const Held& held, Removal why) const {
  if (!held.blob->space().on_disk() || !held.blob->is_complete()) return;
  const Checkpoint& checkpoint = held.blob->label().checkpoint;
  if (why == Removal::kSurplus && held.inherited) {
    const record::Saved* saved = context_.saved(checkpoint.id);
    HALYARD_ASSERT(saved && saved->on_disk &&
                   context_.catalog().object(checkpoint.id.world, checkpoint.id.object).is_accepted());
  }
  remove_file(context_, checkpoint, held.blob->space(), why);
}

bool Holdings::is_wanted_of_latest(const Held& held, const record::Saved& saved) const {
  const Label& label = held.blob->label();
  const CheckpointId& id = label.checkpoint.id;
  if (held.inherited && !context_.catalog().object(id.world, id.object).is_accepted()) return true;
  // A piece may come ahead of the choice that it was sent for.
  if (!wants_copies(*context_.record, id))
    return !context_.record->ending && held.layout == context_.catalog().of(id.world).current_layout();
  // Until a repair has ended, any shard may be the one that saves a part.
  if (saved.layout == record::kNoSerial || saved.layout != context_.catalog().of(id.world).current_layout())
    return true;
  // A layout from before this launcher's time may count on its predecessor's files.
  if (held.inherited && saved.layout <= serial_at_opening_) return true;
  const record::Member* self = context_.record->member(context_.config.self);
  if (held.blob->space().on_disk() && held.blob->is_complete() && !(saved.on_disk && self && self->stays()))
    return true;
  return std::ranges::count(context_.catalog().holders(saved.checkpoint, saved.layout, label.rank),
                            record::Holder{context_.config.self, label.shard}) > 0;
}

uint64_t Holdings::own_bytes() const {
  std::map<CheckpointId, uint64_t> checkpoints, objects;
  for (const auto& [id, held] : held_)
    if (id.shard == kWhole) checkpoints[id.part.checkpoint] += held.blob->label().part_bytes;
  uint64_t total = 0;
  for (const auto& [id, bytes] : checkpoints)
    if (uint64_t& most = objects[{id.world, id.object}]; bytes > most) total += bytes - std::exchange(most, bytes);
  return total;
}

uint64_t Holdings::shard_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, held] : held_) bytes += id.shard == kWhole ? 0 : held.blob->label().bytes(held.blob->blocks());
  return bytes;
}

size_t Holdings::bytes_on_disk(const CheckpointId& id) const {
  size_t bytes = 0;
  for (const auto& [shard, held] : held_)
    if (shard.part.checkpoint == id && held.blob->space().on_disk())
      bytes += held.blob->label().bytes(held.blob->blocks());
  return bytes;
}

// The disk has room for three checkpoints. One of another branch takes the place of a third, and so may a resumed one
// that lies in two layouts. On a disk that has lacked room, the older of the job's two then makes way for the next
// save.
void Holdings::remove_fallback(const CheckpointId& next) {
  const record::StoredObject& object = context_.catalog().object(next.world, next.object);
  if (!object.is_accepted() || object.on_disk.size() < 2 || context_.saved(next)) return;
  const CheckpointId latest{next.world, next.object, object.on_disk[0]};
  const CheckpointId fallback{next.world, next.object, object.on_disk[1]};
  const auto is_swollen = [&](const CheckpointId& one, const CheckpointId& other) {
    return one.stamp.run != next.stamp.run && bytes_on_disk(one) > bytes_on_disk(other);
  };
  const auto is_of_other_branch = [&](const auto& each) {
    const CheckpointId& its = each.first.part.checkpoint;
    return each.second.inherited && its.world == next.world && its.object == next.object &&
           !object.has_on_disk(its.stamp);
  };
  if (object.abandoned.empty() && std::ranges::none_of(held_, is_of_other_branch) && !is_swollen(fallback, latest) &&
      !is_swollen(latest, fallback))
    return;
  remove_superseded(fallback);
}

// An inner loop's files stay until the loop around it is on the disks beyond it, and that save needs room too.
void Holdings::remove_fallbacks_of_ended_loops(record::WorldId world) {
  const record::WorldCatalog& stored = context_.catalog().of(world);
  for (const auto& [id, object] : stored.objects) {
    if (!object.is_accepted() || object.on_disk.size() < 2 || !object.latest_on_disk()) continue;
    const Checkpoint& last = object.saved.value().checkpoint;
    if (last.outer != 0 && (object.is_destroyed() || is_left_behind(stored, last, false)))
      remove_superseded({world, id, object.on_disk[1]});
  }
}

void Holdings::remove_superseded(const CheckpointId& fallback) {
  receipts_.remove(fallback, Removal::kSuperseded);
  for (auto* files : {&held_, &aside_}) {
    for (auto each = files->lower_bound({{fallback}, {0, 0}});
         each != files->end() && each->first.part.checkpoint == fallback;) {
      drop(each->second, Removal::kSuperseded);
      each = files->erase(each);
    }
  }
}

// The disk has room for three checkpoints. Files of one that other hosts have only in memory are promised to nobody,
// and would leave none for the next save, so they move to memory.
void Holdings::make_room_for(const CheckpointId& id) {
  const record::StoredObject& object = context_.catalog().object(id.world, id.object);
  if (!object.saved || object.saved->checkpoint.id == id || needs_repair(*context_.record, *object.saved)) return;
  const CheckpointId& latest = object.saved->checkpoint.id;
  const bool is_promised = object.has_on_disk(latest.stamp);
  for (auto& [shard, held] : held_) {
    const CheckpointId& its = shard.part.checkpoint;
    if (its.world != id.world || its.object != id.object || !held.blob->space().on_disk() || !held.blob->is_complete())
      continue;
    if (its == latest ? object.saved->on_disk || (is_promised && !held.is_unconfirmed) : !held.is_unconfirmed) continue;
    try {
      std::shared_ptr<Blob> copy = held.blob->copy_in(memory_);
      copy->set_disk_error("has no room on its disk");
      drop({std::exchange(held.blob, std::move(copy))}, Removal::kSurplus);
    } catch (const std::runtime_error&) {
      continue;  // the file stays
    }
  }
}

Holdings::Held Holdings::newly_held(std::shared_ptr<Blob> blob) const {
  const record::Saved* saved = context_.saved(blob->label().checkpoint.id);
  return {.blob = std::move(blob), .is_unconfirmed = saved && needs_repair(*context_.record, *saved)};
}

void Holdings::add_to(record::StoreReport& report) const {
  report.searching = disk_ && !opened_;
  report.least_run = least_run_;
  if (!open_error_.empty()) report.search_error = context_.name_of(context_.config.self) + " " + open_error_;
  report.has_old_files = has_old_files_;
  const bool has_receipts = receipts_.error().empty();
  if (disk_) report.released = has_receipts ? released_ : std::vector<Token>();
  if (!has_receipts && !released_.empty())
    report.drain_error = context_.name_of(context_.config.self) + " " + receipts_.error();
  report.findings = receipts_.findings();
  std::map<CheckpointId, size_t> places;
  for (size_t place = 0; place < report.findings.size(); ++place)
    if (!report.findings[place].is_intent()) places.emplace(report.findings[place].checkpoint.id, place);
  for (const auto& [id, held] : held_) {
    const Checkpoint& checkpoint = held.blob->label().checkpoint;
    if (!held.inherited || !context_.is_news(checkpoint)) continue;
    const auto [place, is_new] = places.emplace(checkpoint.id, report.findings.size());
    if (is_new) report.findings.push_back({checkpoint, context_.has_own_words(checkpoint)});
    report.findings[place->second].fits_other_size = of_other_size_.contains(checkpoint.id);
    add_shard(report.findings[place->second].held, id.part.rank, id.shard);
  }
  for (record::Finding& each : report.findings)
    each.is_finished = !finish_marks_.empty() &&
                       archive::is_marked_finished(finish_marks_, each.checkpoint.label.job, each.checkpoint.id.object);
  for (const auto& [id, finding] : unreadable_)
    if (context_.is_news(finding.checkpoint)) report.findings.push_back(finding);
  for (const auto& [world, stored] : context_.catalog().worlds)
    for (const auto& [id, object] : stored.objects)
      if (opened_ && open_error_.empty() && object.open_run && object.is_accepted())
        report.open_runs.push_back({world, id});
  if (!report.findings.empty() || !report.open_runs.empty()) report.tenants.assign(tenants_.begin(), tenants_.end());
}

std::shared_ptr<Blob> Holdings::find(const ShardId& id) const {
  const auto found = held_.find(id);
  return found != held_.end() && found->second.blob->is_complete() ? found->second.blob : nullptr;
}

std::shared_ptr<Blob> Holdings::find_verified(const ShardId& id) try {
  std::shared_ptr<Blob> blob = find(id);
  if (blob) {
    blob->verify();
    held_.at(id).verified = true;
  }
  return blob;
} catch (const std::runtime_error& error) {
  set_aside(id, error);
  return nullptr;
}

std::shared_ptr<Blob> Holdings::load(const PartId& part) try {
  const std::shared_ptr<Blob> blob = find({part});
  if (!blob || !blob->space().on_disk()) return find_verified({part});
  std::shared_ptr<Blob> copy = blob->copy_in(memory_);
  held_.at({part}).verified = true;
  return copy;
} catch (const Unreadable& error) {
  set_aside({part}, error);
  return nullptr;
} catch (const std::runtime_error&) {
  return find_verified({part});
}

std::optional<ByteView> Holdings::read_blocks(const ShardId& id, uint64_t first, uint64_t count, Bytes& buffer) try {
  const std::shared_ptr<Blob> blob = find(id);
  return blob ? std::optional(blob->read(first, count, buffer)) : std::nullopt;
} catch (const std::runtime_error& error) {
  set_aside(id, error);
  return std::nullopt;
}

// Its file stays, since the error may pass.
void Holdings::set_aside(const ShardId& id, const std::runtime_error& error) {
  context_.warn(fmt::format("this host cannot read what it holds of rank {} at step {}: {}", id.part.rank,
                            held_.at(id).blob->label().checkpoint.step, error.what()));
  if (!held_.at(id).inherited) distrusted_ = id.part.checkpoint;
  if (held_.at(id).blob->space().on_disk()) {
    has_failed_a_read_ = true;
    aside_[id] = held_.at(id);
  }
  held_.erase(id);
}

std::shared_ptr<Blob> Holdings::allocate(const Label& label) {
  std::string disk_error = open_error_;
  if (disk_ && label.checkpoint.id == distrusted_) disk_error = kCannotReadBack;
  if (has_lacked_room_) {
    remove_fallback(label.checkpoint.id);
    remove_fallbacks_of_ended_loops(label.checkpoint.id.world);
    make_room_for(label.checkpoint.id);
  }
  try {
    if (disk_ && disk_error.empty()) return std::make_shared<Blob>(label, disk_->allocate(label));
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_lacked_room_, true)) return allocate(label);
    disk_error = error.what();
  }
  auto blob = std::make_shared<Blob>(label, memory_.allocate(label));
  blob->set_disk_error(disk_error);
  return blob;
}

bool Holdings::append(std::shared_ptr<Blob>& blob, ByteView bytes, uint64_t count) try {
  blob->append(bytes, count, memory_);
  has_lacked_room_ |= !blob->disk_error().empty();
  if (!blob->is_complete() || !blob->space().on_disk()) return true;
  // Elsewhere the shards make up for a bad sector.
  if (!has_failed_a_read_ && context_.record->members.size() > 1) return true;
  aside_[blob->label().id()] = {blob};  // any earlier one has lost its name to this
  blob->space().drop_cache();
  blob->verify();
  aside_.erase(blob->label().id());
  return true;
} catch (const Unreadable& error) {
  has_failed_a_read_ = true;
  distrusted_ = blob->label().checkpoint.id;
  context_.warn(fmt::format("this host {}: {}", kCannotReadBack, error.what()));
  blob = allocate(blob->label());
  return false;
}

void Holdings::keep(std::shared_ptr<Blob> blob) {
  const ShardId id = blob->label().id();
  const std::shared_ptr<Blob> before = find(id);
  if (before && before->space().on_disk()) return;
  if (before && !blob->space().on_disk()) blob->set_disk_error(before->disk_error());
  held_[id] = newly_held(std::move(blob));
}

void Holdings::try_disk_again(const Blob& blob) try {
  if (!disk_ || !open_error_.empty() || blob.space().on_disk()) return;
  auto file = std::make_shared<Blob>(blob.label(), disk_->allocate(blob.label()));
  Bytes buffer;
  if (append(file, blob.read(0, blob.blocks(), buffer), blob.blocks())) keep(std::move(file));
} catch (const std::runtime_error&) {
  return;  // it stays in memory, with the reason that it has
}

std::vector<Label> Holdings::files() const {
  std::vector<Label> labels;
  for (const auto* each : {&held_, &aside_})
    for (const auto& [id, held] : *each)
      if (held.blob->space().on_disk() && held.blob->is_complete()) labels.push_back(held.blob->label());
  return labels;
}

Disk& Holdings::usable_disk() const {
  if (!disk_ || !open_error_.empty()) throw std::runtime_error(disk_ ? open_error_ : "has no --checkpoint-dir");
  return *disk_;
}

std::shared_ptr<Blob> Holdings::allocate_for_other(const Label& label) {
  Disk& disk = usable_disk();
  const std::shared_ptr<Blob> own = find_verified(label.id());
  if (!own || !own->space().on_disk()) return std::make_shared<Blob>(label, disk.allocate(label));
  held_.at(label.id()).inherited = true;  // so it is no longer a copy that could be surplus
  return nullptr;
}

void Holdings::adopt(std::shared_ptr<Blob> blob) {
  if (!blob->space().on_disk()) throw std::runtime_error(blob->disk_error());
  aside_.erase(blob->label().id());  // it has lost its name to this one
  inherit(std::move(blob));
}

void Holdings::adopt(const Checkpoint& checkpoint, const record::Receipt& receipt, Token writer) {
  receipts_.adopt(usable_disk(), checkpoint, receipt, writer);
  tenants_.insert(writer);
  least_run_ = std::max({least_run_, checkpoint.id.stamp.run + 1, receipt.run + 1});
}

void Holdings::adopt_tenant(Token tenant) {
  usable_disk().add_tenant(tenant);
  tenants_.insert(tenant);
}

// The job may have taken it up meanwhile.
void Holdings::give_back(const ShardId& id) {
  const CheckpointId& checkpoint = id.part.checkpoint;
  if (context_.saved(checkpoint) && wants_copies(*context_.record, checkpoint)) return;
  if (const auto held = held_.extract(id))
    remove_file(context_, held.mapped().blob->label().checkpoint, held.mapped().blob->space(), Removal::kSurplus);
}

void Holdings::handle(Token from, const Piece& piece) {
  const ShardId id = piece.label.id();
  const CheckpointId& checkpoint = id.part.checkpoint;
  if (piece.layout != context_.catalog().of(checkpoint.world).current_layout()) return;
  const record::Saved* saved = context_.saved(checkpoint);
  if (!saved && !may_commit(*context_.record, checkpoint)) return;
  // Until this host knows of the drain that wants it on the disks, the next save may move its files to memory.
  if (saved && !saved->on_disk && saved->layout == piece.layout && !needs_repair(*context_.record, *saved)) return;
  if (const auto found = held_.find(id); found != held_.end() && !found->second.verified) find_verified(id);
  if (const std::shared_ptr<Blob> blob = find(id); blob && saved) try_disk_again(*blob);

  Acknowledgement answer{.id = id, .layout = piece.layout, .round = piece.round};
  try {
    if (!held_.contains(id)) held_.emplace(id, newly_held(allocate(piece.label)));
    if (held_.at(id).inherited) disk_->note_tenancy();
    held_.at(id).layout = piece.layout;
    std::shared_ptr<Blob>& blob = held_.at(id).blob;
    if (blob->label().checksum != piece.label.checksum) fail(HALYARD_MISMATCH, "it had another part of that name");
    answer.gap = take(piece, blob);
    answer.blocks = blob->blocks();
    answer.on_disk = blob->space().on_disk();
    answer.disk_error = blob->disk_error();
  } catch (const std::exception& error) {
    held_.erase(id);
    answer.error = error.what();
  }
  context_.send(from, std::move(answer));
}

Acknowledgement::Gap Holdings::take(const Piece& piece, std::shared_ptr<Blob>& blob) {
  if (piece.first > blob->blocks()) return Acknowledgement::Gap::kLostPiece;
  const uint64_t changed_from = piece.first + piece.unchanged;
  if (blob->blocks() < changed_from) {
    ShardId base = piece.label.id();
    base.part.checkpoint.stamp = piece.base.value_or(record::Stamp());
    const std::shared_ptr<Blob> before = find(base);
    if (!before || changed_from > like_stripes(before->label().part_bytes, piece.label.part_bytes, base.shard.data))
      return Acknowledgement::Gap::kNoBase;
    if (const uint64_t count = changed_from - blob->blocks(); !blob->append_shared(*before, count)) {
      Bytes buffer;
      const std::optional<ByteView> bytes = read_blocks(base, blob->blocks(), count, buffer);
      if (!bytes) return Acknowledgement::Gap::kNoBase;
      if (!append(blob, *bytes, count)) return Acknowledgement::Gap::kLostPiece;
    }
  }
  if (const uint64_t had = blob->blocks() - changed_from; had < piece.changed)
    if (!append(blob, piece.bytes.subspan(had * kBlockBytes), piece.changed - had))
      return Acknowledgement::Gap::kLostPiece;
  return Acknowledgement::Gap::kNone;
}

void Holdings::handle(Token from, const Search& search) {
  for (auto each = held_.lower_bound({search.part}); each != held_.end() && each->first.part == search.part; ++each)
    if (each->second.blob->is_complete()) context_.send(from, Offer{each->second.blob->label()});
}

void Holdings::handle(Token from, const ReadBlocks& read) {
  Blocks answer{.id = read.id, .first = read.first, .number = read.number};
  Bytes buffer;
  if (const std::optional<ByteView> bytes = read_blocks(read.id, read.first, read.count, buffer))
    answer.bytes.emplace(bytes->begin(), bytes->end());
  context_.send(from, std::move(answer));
}

}  // namespace halyard::launcher::store
