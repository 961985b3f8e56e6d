#include "launcher/store/receipts.h"

#include <set>

namespace halyard::launcher::store {

using record::Receipt;

void Receipts::inherit(const Checkpoint& checkpoint, bool same_command, const Receipt& receipt,
                       std::unique_ptr<Space> file) {
  filed_.emplace(std::pair(checkpoint.id.world, checkpoint.id.object),
                 Filed{checkpoint, receipt, std::move(file), true, same_command});
}

std::vector<record::Finding> Receipts::findings() const {
  std::vector<record::Finding> found;
  for (const auto& [object, filed] : filed_)
    if (filed.inherited && context_.catalog().may_resume(object.first, object.second))
      found.push_back({filed.checkpoint, filed.same_command, filed.receipt});
  return found;
}

Receipt Receipts::receipt_for(const record::Saved& saved) const {
  const record::WorldId world = saved.checkpoint.id.world;
  const record::StoreLayout& layout = context_.catalog().shelf(world).layouts.at(saved.layout);
  const record::Ring& ring = context_.catalog().ring_of(world, saved.layout);
  const size_t hosts = ring.size() - std::ranges::count(ring, kNoToken);
  std::set<Token> holders;
  for (const RankRange& ranks : saved.ranks)
    for (Rank rank = ranks.first; rank < ranks.end() && holders.size() < hosts; ++rank)
      for (const record::Holder& holder : holders_of(ring, layout, saved.checkpoint.redundancy, rank))
        holders.insert(holder.host);

  Receipt receipt{.layout = saved.layout,
                  .holders = static_cast<uint32_t>(holders.size()),
                  .disks_lost = static_cast<uint32_t>(disk_losses_survived(ring, saved.checkpoint.redundancy))};
  for (size_t place = 0; place < ring.size(); ++place) {
    if (!holders.contains(ring[place])) continue;
    const bool votes = place < context_.record->hosts;
    receipt.voters += votes;
    if (ring[place] == context_.config.self) receipt.role = votes ? Receipt::Role::kVoter : Receipt::Role::kSpare;
  }
  return receipt;
}

void Receipts::write_new(Disk& disk, uint64_t least_run) {
  for (const auto& [world, shelf] : context_.catalog().shelves)
    for (const auto& [id, object] : shelf.objects)
      if (object.saved && object.saved->on_disk) write(disk, *object.saved, shelf.run == 0 ? least_run : shelf.run);
}

// A host that once held the object notes that it went on elsewhere, so that no job takes this disk for the latest.
void Receipts::write(Disk& disk, const record::Saved& saved, uint64_t run) try {
  const CheckpointId& id = saved.checkpoint.id;
  const auto [first, last] = filed_.equal_range({id.world, id.object});
  const auto is_current = [&](const auto& each) {
    return !each.second.inherited && each.second.checkpoint.id == id && each.second.receipt.layout == saved.layout;
  };
  if (std::any_of(first, last, is_current)) return;
  Receipt receipt = receipt_for(saved);
  receipt.run = run;
  if (receipt.role == Receipt::Role::kNone && first == last) return;

  // A store that has taken over several folders has several receipts, and is now one holder.
  auto own = filed_.end();
  for (auto each = first; each != last; ++each) {
    if (each->second.checkpoint.id != id) continue;
    if (own != filed_.end()) own->second.file->remove(), filed_.erase(own);
    own = each;
  }
  Filed filed{saved.checkpoint, receipt,
              disk.write_receipt(saved.checkpoint, receipt, own == filed_.end() ? nullptr : own->second.file.get())};
  if (own != filed_.end()) filed_.erase(own);
  filed_.emplace(std::pair(id.world, id.object), std::move(filed));
} catch (const std::runtime_error& error) {
  context_.warn(fmt::format("this host {}", error.what()));
}

bool Receipts::keeps_files_of(const Checkpoint& checkpoint) const {
  const CheckpointId& id = checkpoint.id;
  if (context_.record->tasks.done.contains(id.world)) return false;
  const uint64_t run = context_.catalog().shelf(id.world).run;
  const record::StoredObject& object = context_.catalog().object(id.world, id.object);
  if (context_.saved(id) || std::ranges::count(object.on_disk, id.stamp) > 0) return true;
  if (id.stamp.run == run) return false;
  if (context_.catalog().may_resume(id.world, id.object) || id.stamp.run > run) return true;
  if (!object.saved || object.saved->checkpoint.lineage != checkpoint.lineage || object.on_disk.empty()) return true;
  // What an earlier job committed stays until this one has saved something newer on the disks.
  const auto [first, last] = filed_.equal_range({id.world, id.object});
  return object.on_disk.front().run != run &&
         std::any_of(first, last, [&](const auto& each) { return each.second.checkpoint.id == id; });
}

void Receipts::drop_old() {
  for (auto& [object, filed] : filed_) warn_if_passed_over(filed);
  for (auto each = filed_.begin(); each != filed_.end();) {
    const bool stays = keeps_files_of(each->second.checkpoint);
    if (!stays) each->second.file->remove();
    each = stays ? std::next(each) : filed_.erase(each);
  }
}

void Receipts::warn_if_passed_over(Filed& filed) {
  const Checkpoint& own = filed.checkpoint;
  if (!filed.inherited || context_.catalog().may_resume(own.id.world, own.id.object)) return;
  if (std::exchange(filed.judged, true)) return;
  const std::optional<record::Saved>& saved = context_.catalog().object(own.id.world, own.id.object).saved;
  if (!saved || saved->checkpoint.lineage != own.lineage) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir holds step {} of another job, from which this one has not resumed; "
                    "its files stay",
                    own.step));
  } else if (own.id.stamp.count > saved->checkpoint.id.stamp.count && saved->remark.empty()) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir knows of step {}, but the job has resumed from an earlier one; start "
                    "this machine together with the others",
                    own.step));
  }
}

}  // namespace halyard::launcher::store
