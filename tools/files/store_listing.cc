#include <fmt/format.h>

#include <map>
#include <set>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "files/report.h"
#include "launcher/store/store_file.h"
#include "launcher/store/task_ledger.h"

namespace halyard::files {
namespace {

namespace store = launcher::store;

struct Share {
  store::Checkpoint checkpoint;
  std::map<Rank, std::filesystem::path> parts;
  std::set<std::pair<Rank, store::Shard>> files;
  std::optional<launcher::record::Receipt> receipt;  // the latest

  bool was_saved() const { return receipt || parts.size() == checkpoint.members; }
  // A receipt of format 3 lists no files, but an only holder has every part.
  size_t files_missing() const {
    if (!receipt || receipt->role == launcher::record::Receipt::Role::kNone) return 0;
    if (receipt->held.empty()) return receipt->holders == 1 ? checkpoint.members - parts.size() : files.empty();
    size_t missing = 0;
    for (const auto& [ranks, shard] : receipt->held)
      for (Rank rank = ranks.first; rank < ranks.end(); ++rank) missing += !files.contains({rank, shard});
    return missing;
  }
};

struct StoreFiles {
  std::map<store::CheckpointId, Share, std::greater<>> shares;
  std::vector<std::string> faults;
};

void add_store_file(const std::filesystem::path& path, Depth depth, StoreFiles& found) try {
  const Fd file = archive::open_if_there(path);
  if (!file) return;  // a running job has just removed it
  const std::optional<store::Trailer> trailer = store::read_trailer(file);
  if (!trailer || (depth == Depth::kEveryByte && !has_its_digests(file, *trailer)))
    return found.faults.push_back(path.string() + " is damaged");
  if (trailer->receipt && trailer->receipt->kind == launcher::record::Receipt::Kind::kIntent) return;
  const store::Label& label = trailer->label;
  Share& share = found.shares[label.checkpoint.id];
  share.checkpoint = label.checkpoint;
  if (const auto& receipt = trailer->receipt) {
    if (!share.receipt || std::tie(receipt->run, receipt->layout) > std::tie(share.receipt->run, share.receipt->layout))
      share.receipt = receipt;
    return;
  }
  share.files.emplace(label.rank, label.shard);
  if (label.shard == store::kWhole) share.parts.emplace(label.rank, path);
} catch (const std::system_error& error) {
  found.faults.push_back(fmt::format("{} cannot be read: {}", path.c_str(), error.what()));
}

// A launcher's folder may hold those that it was taking over.
void add_store_folder(const std::filesystem::path& folder, bool is_top, Depth depth, StoreFiles& found) {
  for (const std::string& name : is_top ? names_in(folder) : list_privately(folder)) {
    if (name.starts_with(store::kFolderPrefix))
      add_store_folder(folder / name, false, depth, found);
    else if (!is_top && name.find("-step-") != std::string::npos && !name.ends_with(store::kUnfinishedEnding))
      add_store_file(folder / name, depth, found);
  }
}

// Each machine's folder answers for its own receipts, though a backup may have several in one directory.
// A running job writes a receipt after its files, and removes it before them. So a second look tells a file that is
// missing from one that came or went during the first.
void add_missing_files(const std::filesystem::path& folder, StoreFiles& found) {
  StoreFiles first;
  add_store_folder(folder, false, Depth::kLabels, first);
  if (std::ranges::all_of(first.shares, [](const auto& each) { return each.second.files_missing() == 0; })) return;
  StoreFiles again;
  add_store_folder(folder, false, Depth::kLabels, again);
  for (const auto& [id, share] : first.shares)
    if (const size_t missing = std::min(share.files_missing(), again.shares[id].files_missing()))
      found.faults.push_back(fmt::format("step {} of task {}, object {:016x}, lacks {} of this disk's files in {}",
                                         share.checkpoint.step, id.world, id.object, missing, folder.c_str()));
}

std::optional<archive::Layout> read_stored_part(const std::filesystem::path& path, Bytes* state) {
  const Fd file = archive::open_if_there(path);
  const std::optional<store::Trailer> trailer = file ? store::read_trailer(file) : std::nullopt;
  std::optional<archive::Layout> layout =
      trailer ? archive::read_layout(file, trailer->label.part_bytes) : std::nullopt;
  if (!trailer || !layout || !state) return layout;
  state->resize(layout->state_bytes());
  return has_its_digests(file, *trailer) && archive::read_at(file, layout->preamble().size(), *state) ? layout
                                                                                                      : std::nullopt;
}

}  // namespace

std::vector<SavedParts> saved_in_stores(const std::filesystem::path& directory) {
  StoreFiles found;
  add_store_folder(directory, true, Depth::kLabels, found);
  std::vector<const Share*> shares;
  std::vector<archive::Label> labels;
  for (const auto& [id, share] : found.shares) shares.push_back(&share), labels.push_back(share.checkpoint.label);
  std::vector<SavedParts> all;
  for (const size_t each : choose(labels)) {
    const Share& share = *shares[each];
    const store::CheckpointId& id = share.checkpoint.id;
    const auto read = [parts = share.parts](size_t member, Bytes* state) {
      return member < parts.size() ? read_stored_part(std::next(parts.begin(), member)->second, state) : std::nullopt;
    };
    if (share.was_saved())
      all.push_back(
          {fmt::format("{}-{:016x}", id.world, id.object), share.checkpoint.step, share.checkpoint.members, read});
  }
  return all;
}

void report_stores(const std::filesystem::path& directory, Depth depth, Tally& tally) {
  StoreFiles found;
  add_store_folder(directory, true, depth, found);
  for (const std::filesystem::path& path : store::damaged_ledgers_in(directory))
    found.faults.push_back(path.string() + " is damaged");
  if (found.shares.empty() && found.faults.empty()) return;
  for (const std::string& name : names_in(directory))
    if (name.starts_with(store::kFolderPrefix)) add_missing_files(directory / name, found);
  fmt::print("the launchers' stores\n");
  for (const auto& [id, share] : found.shares)
    fmt::print("  step {}: {}; task {}, object {:016x}; {} of {} parts, and {} shards\n", share.checkpoint.step,
               share.receipt ? "saved" : "no receipt here", id.world, id.object, share.parts.size(),
               share.checkpoint.members, share.files.size() - share.parts.size());
  for (const std::string& fault : found.faults) fmt::print("  {}\n", fault);
  tally.sound += std::ranges::count_if(found.shares, [](const auto& each) { return each.second.was_saved(); });
  tally.unusable += found.faults.size();
}

}  // namespace halyard::files
