#include <fmt/core.h>

#include <map>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "base/digest.h"
#include "files/report.h"
#include "launcher/store/store_file.h"

namespace halyard::files {
namespace {

namespace store = launcher::store;

struct Share {
  store::Checkpoint checkpoint;
  std::map<Rank, std::filesystem::path> parts;
  size_t shards = 0;
  bool has_receipt = false;
};

struct StoreFiles {
  std::map<store::CheckpointId, Share, std::greater<>> shares;
  std::vector<std::string> faults;
};

bool has_its_digests(const Fd& file, const store::Trailer& trailer) {
  Bytes block;
  for (size_t index = 0; index < trailer.digests.size(); ++index) {
    const size_t offset = index * store::kBlockBytes;
    const size_t bytes = trailer.label.bytes();
    block.resize(std::min(store::kBlockBytes, bytes - std::min(bytes, offset)));
    if (!archive::read_at(file, offset, block) || digest(block) != trailer.digests[index]) return false;
  }
  return true;
}

void add_store_file(const std::filesystem::path& path, Depth depth, StoreFiles& found) try {
  const Fd file = archive::open_if_there(path);
  if (!file) return;  // a running job has just removed it
  const std::optional<store::Trailer> trailer = store::read_trailer(file);
  if (!trailer || (depth == Depth::kEveryByte && !has_its_digests(file, *trailer)))
    return found.faults.push_back(path.string() + " is damaged");
  const store::Label& label = trailer->label;
  Share& share = found.shares[label.checkpoint.id];
  share.checkpoint = label.checkpoint;
  if (trailer->receipt)
    share.has_receipt = true;
  else if (label.shard == store::kWhole)
    share.parts.emplace(label.rank, path);
  else
    ++share.shards;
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
  std::vector<SavedParts> all;
  for (const auto& [id, share] : found.shares) {
    const auto read = [parts = share.parts](size_t member, Bytes* state) {
      return member < parts.size() ? read_stored_part(std::next(parts.begin(), member)->second, state) : std::nullopt;
    };
    if (share.has_receipt || share.parts.size() == share.checkpoint.members)
      all.push_back(
          {fmt::format("{}-{:016x}", id.world, id.object), share.checkpoint.step, share.checkpoint.members, read});
  }
  return all;
}

void report_stores(const std::filesystem::path& directory, Depth depth, Tally& tally) {
  StoreFiles found;
  add_store_folder(directory, true, depth, found);
  if (found.shares.empty() && found.faults.empty()) return;
  fmt::print("the launchers' stores\n");
  for (const auto& [id, share] : found.shares)
    fmt::print("  step {}: {}; task {}, object {:016x}; {} of {} parts, and {} shards\n", share.checkpoint.step,
               share.has_receipt ? "saved" : "no receipt here", id.world, id.object, share.parts.size(),
               share.checkpoint.members, share.shards);
  for (const std::string& fault : found.faults) fmt::print("  {}\n", fault);
  tally.sound += found.shares.size();
  tally.unusable += found.faults.size();
}

}  // namespace halyard::files
