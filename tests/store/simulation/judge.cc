#include "store/simulation/judge.h"

#include <gtest/gtest.h>

namespace halyard::launcher::store {

void Judge::note_version(const record::Record& before, const record::Record& after) {
  owed_.clear();
  for (const auto& [id, object] : after.catalog.of(0).objects) {
    if (!object.saved || object.saved->layout == record::kNoSerial) continue;
    if (after.ending && object.state == record::StoredObject::State::kCopying) continue;  // no rank has accepted it
    const record::Saved& saved = *object.saved;
    check_commit(before, after, saved);
    for (const RankRange& ranks : saved.ranks)
      for (Rank rank = ranks.first; rank < ranks.end(); ++rank)
        for (const record::Holder& holder : after.catalog.holders(saved.checkpoint, saved.layout, rank))
          owed_.emplace(holder.host, Owed{{{saved.checkpoint.id, rank}, holder.shard}, saved.on_disk});
  }
}

void Judge::check_commit(const record::Record& before, const record::Record& after, const record::Saved& saved) {
  const CheckpointId& id = saved.checkpoint.id;
  const std::pair contents(saved.checkpoint.step, saved.digest);
  const auto [first, is_new] = steps_and_digests_.emplace(id, contents);
  EXPECT_EQ(first->second, contents) << "a checkpoint has changed";

  const record::StoredObject& earlier = before.catalog.object(0, id.object);
  const bool goes_back = may_go_back && earlier.before && earlier.before->checkpoint.id == id && !saved.remark.empty();
  if (earlier.saved && earlier.saved->layout != record::kNoSerial && !goes_back) {
    EXPECT_TRUE(earlier.saved->checkpoint.id <= id) << "an older checkpoint has replaced a newer one";
    // One entry may also have brought the checkpoint before onto the disks.
    std::vector repaired{earlier.saved->checkpoint.id.stamp};
    if (!earlier.on_disk.empty()) repaired.push_back(earlier.on_disk[0]);
    const std::vector<record::Stamp>& on_disk = after.catalog.object(0, id.object).on_disk;
    EXPECT_TRUE(saved.on_disk || after.version > before.version + 1 || on_disk == earlier.on_disk ||
                (on_disk == repaired && repaired[0] != id.stamp))
        << "a checkpoint in memory has displaced one on the disks";
  }
  if (is_new && id.stamp.run == after.catalog.of(0).run) {
    EXPECT_TRUE(is_running(before, 0, id.stamp.incarnation)) << "a closed incarnation has saved";
  }
}

void Judge::check_holder(Token host, const Store& store) const {
  for (auto [each, end] = owed_.equal_range(host); each != end; ++each) {
    const auto& [id, on_disk] = each->second;
    const std::shared_ptr<Blob> blob = store.holdings().find(id);
    ASSERT_TRUE(blob) << "a holder lacks its shard of rank " << id.part.rank;
    ASSERT_TRUE(!on_disk || blob->space().on_disk()) << "a shard of rank " << id.part.rank << " is only in memory";
  }
}

void Judge::note_commits(const record::Record& before, const record::Record& after, FakeDisk& disk) {
  for (const auto& [id, object] : after.catalog.of(0).objects) {
    const record::Saved* latest = object.latest_on_disk();
    const record::Saved* earlier = before.catalog.object(0, id).latest_on_disk();
    if (!latest || !object.is_accepted()) continue;
    if (earlier && earlier->checkpoint.id == latest->checkpoint.id && earlier->layout == latest->layout) continue;
    for (const auto& [name, file] : disk.files)
      if (file->committed_by == 0 && !file->receipt && file->label.checkpoint.id == latest->checkpoint.id)
        file->committed_by = after.job;
  }
}

void Judge::check_removals(const record::Record& record, FakeDisk& disk) {
  for (const auto& file : std::exchange(disk.removed, {})) {
    const Checkpoint& gone = file->label.checkpoint;
    if (file->committed_by == 0 || file->committed_by == record.job || gone.is_task || gone.outer != 0) continue;
    const auto has_its_work = [&](const auto& each) {
      const record::Saved* own = each.second.latest_on_disk();
      return own && (own->checkpoint.id == gone.id || is_ancestor(gone.label, own->checkpoint.label));
    };
    EXPECT_TRUE(std::ranges::any_of(record.catalog.of(0).objects, has_its_work))
        << "step " << gone.step << " of another branch was committed, and a file of it has been removed";
  }
}

void Judge::check_leaver(Token host, const record::Record& record) const {
  EXPECT_TRUE(record.ending || !owed_.contains(host)) << "a host has been let go with a shard that is needed";
}

}  // namespace halyard::launcher::store
