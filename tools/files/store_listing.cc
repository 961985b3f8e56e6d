#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/patience.h"
#include "checkpoint/state/field_codec.h"
#include "checkpoint/state/state_functions.h"
#include "files/report.h"
#include "launcher/store/choice_notes.h"
#include "launcher/store/directory.h"
#include "launcher/store/old_format.h"
#include "launcher/store/task_ledger.h"

namespace halyard::files {
namespace {

namespace store = launcher::store;

struct Share {
  store::Checkpoint checkpoint;
  std::map<Rank, std::filesystem::path> parts;
  std::set<std::pair<Rank, store::Shard>> files;
  std::optional<launcher::record::Receipt> receipt;  // the latest
  std::vector<std::filesystem::path> paths, receipts;
  uint64_t inputs = 0;
  bool has_damage = false;

  bool was_saved() const { return receipt || parts.size() == checkpoint.members; }
  // An upgraded receipt may list no files, but an only holder has every part.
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
  std::vector<std::filesystem::path> unknown;  // their trailers cannot be read
  std::vector<std::string> faults;
  store::NotedChoices choices;
};

void add_store_file(const std::filesystem::path& path, Depth depth, StoreFiles& found) try {
  const Fd file = archive::open_if_there(path);
  if (!file) return;  // a running job has just removed it
  const std::optional<store::Trailer> trailer = store::read_trailer(file);
  const bool is_sound = trailer && (depth == Depth::kLabels || has_its_digests(file, *trailer));
  if (!is_sound) found.faults.push_back(path.string() + " is damaged");
  if (!trailer) return found.unknown.push_back(path);
  const store::Label& label = trailer->label;
  const std::optional<launcher::record::Receipt>& receipt = trailer->receipt;
  Share& share = found.shares[label.checkpoint.id];
  // Upgraded copies may differ, as they do for the catalog.
  if (label.checkpoint.label.distance >= share.checkpoint.label.distance) share.checkpoint = label.checkpoint;
  (receipt ? share.receipts : share.paths).push_back(path);
  share.has_damage |= !is_sound;
  if (receipt && receipt->kind != launcher::record::Receipt::Kind::kIntent &&
      (!share.receipt || std::tie(receipt->run, receipt->layout) > std::tie(share.receipt->run, share.receipt->layout)))
    share.receipt = receipt;
  if (receipt) return;
  share.files.emplace(label.rank, label.shard);
  if (label.shard != store::kWhole) return;
  share.parts.emplace(label.rank, path);
  if (const auto layout = archive::read_preamble(file)) share.inputs = layout->provenance().all_inputs;
} catch (const std::system_error& error) {
  found.faults.push_back(fmt::format("{} cannot be read: {}", path.c_str(), error.what()));
  found.unknown.push_back(path);
}

StoreFiles read_store_files(const std::vector<std::filesystem::path>& paths, Depth depth) {
  StoreFiles found;
  for (const std::filesystem::path& path : paths) add_store_file(path, depth, found);
  return found;
}

StoreFiles read_stores(const std::filesystem::path& directory, Depth depth) {
  StoreFiles found = read_store_files(files_in_stores(directory), depth);
  found.choices = store::choices_among(names_in(directory));
  return found;
}

void add_noted_choice(const StoreFiles& files, const store::CheckpointId& id, std::vector<Found>& found) {
  if (const auto choice = files.choices.find({id.world, id.object}); choice != files.choices.end())
    found.push_back({.label = choice->second, .is_note = true});
}

// The names of a checkpoint's files are alike up to the first dot.
Found as_found(const Share& share, std::span<const std::filesystem::path> unknown) {
  const auto stem_of = [](const std::filesystem::path& path) {
    const std::string name = path.filename();
    return name.substr(0, name.find('.'));
  };
  const store::Checkpoint& own = share.checkpoint;
  const auto& [run, incarnation, count] = own.id.stamp;
  Found found{.id = {run, static_cast<Incarnation>(incarnation), count, own.step},
              .label = own.label,
              .command = own.command.identity(),
              .words = own.words,
              .inputs = share.inputs,
              .members = own.members,
              .job_ranks = std::cmp_equal(own.members, own.world_ranks) ? 0 : static_cast<size_t>(own.world_ranks),
              .needs_other_disks = share.parts.size() < own.members,
              .files = share.paths,
              .was_committed = share.receipt.has_value()};
  const std::string stem = stem_of(share.paths.empty() ? share.receipts.at(0) : share.paths[0]);
  std::ranges::copy_if(unknown, std::back_inserter(found.files),
                       [&](const auto& path) { return stem_of(path) == stem; });
  found.is_usable =
      share.was_saved() && !share.has_damage && share.files_missing() == 0 && found.files.size() == share.paths.size();
  std::ranges::copy(share.receipts, std::back_inserter(found.files));
  return found;
}

// Object by object, the best first.
std::vector<std::pair<const Share*, Standing>> by_standing(const StoreFiles& files) {
  std::map<std::pair<launcher::record::WorldId, launcher::record::ObjectId>, std::vector<const Share*>> objects;
  for (const auto& [id, share] : files.shares) objects[{id.world, id.object}].push_back(&share);
  std::vector<std::pair<const Share*, Standing>> all;
  for (const auto& [object, shares] : objects) {
    std::vector<Found> found;
    for (const Share* share : shares) found.push_back(as_found(*share, files.unknown));
    add_noted_choice(files, shares[0]->checkpoint.id, found);
    for (const Standing& standing : standings_of(found)) all.emplace_back(shares[standing.index], standing);
  }
  return all;
}

// Each machine's folder answers for its own receipts, though a backup may have several in one directory.
// A running job writes a receipt after its files, and removes it before them. So a second look tells a file that is
// missing from one that came or went during the first.
void add_missing_files(const std::filesystem::path& folder, StoreFiles& found) {
  const StoreFiles first = read_store_files(store::files_in_folder(folder), Depth::kLabels);
  if (std::ranges::all_of(first.shares, [](const auto& each) { return each.second.files_missing() == 0; })) return;
  StoreFiles again = read_store_files(store::files_in_folder(folder), Depth::kLabels);
  for (const auto& [id, share] : first.shares)
    if (const size_t missing = std::min(share.files_missing(), again.shares[id].files_missing()))
      found.faults.push_back(fmt::format("step {} of task {}, object {:016x}, lacks {} of this disk's files in {}",
                                         share.checkpoint.step, id.world, id.object, missing, folder.c_str()));
}

// A host without a disk compresses its parts, and one with a disk may hold them. The size of a part does not tell,
// until its tail has been taken off.
std::optional<archive::Layout> read_stored_part(const std::filesystem::path& path, Bytes* state) {
  const Fd file = archive::open_if_there(path);
  const std::optional<store::Trailer> trailer = file ? store::read_trailer(file) : std::nullopt;
  std::optional<archive::Layout> layout = trailer ? archive::read_preamble(file) : std::nullopt;
  if (!trailer || !layout || !state) return layout;
  const size_t start = layout->preamble().size();
  if (trailer->label.part_bytes < start || !has_its_digests(file, *trailer)) return std::nullopt;
  state->resize(trailer->label.part_bytes - start);
  if (!archive::read_at(file, start, *state)) return std::nullopt;
  ByteView stored = *state;
  if (layout->has_tail()) checkpoint::split_tail(stored);
  if (stored.size() < layout->state_bytes()) {
    Bytes whole(layout->state_bytes());
    checkpoint::expand_state(*layout, stored, whole, [] {});
    state->swap(whole);
  }
  state->resize(layout->state_bytes());
  return layout;
}

}  // namespace

std::vector<std::filesystem::path> files_in_stores(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> files;
  for (const std::string& name : names_in(directory))
    if (store::Directory::is_launchers_folder(name))
      std::ranges::move(store::files_in_folder(directory / name), std::back_inserter(files));
  return files;
}

std::string name_in_stores(const store::CheckpointId& id) { return archive::name_on_local_disks(id.world, id.object); }

bool stores_wait_for_upgrade(const std::filesystem::path& directory) {
  const auto is_old = [](const std::filesystem::path& path) {
    bool has_old_format = false;
    archive::if_possible([&] { has_old_format = store::has_old_format(open_privately(path, O_RDONLY)); });
    return has_old_format;
  };
  return std::ranges::any_of(files_in_stores(directory), is_old) || !store::old_ledgers_in(directory).empty();
}

std::map<std::string, std::vector<Found>> found_in_stores(const std::filesystem::path& directory, Depth depth) {
  const StoreFiles files = read_stores(directory, depth);
  std::map<std::string, std::vector<Found>> objects;
  for (const auto& [id, share] : files.shares) {
    std::vector<Found>& found = objects[name_in_stores(id)];
    if (found.empty()) add_noted_choice(files, id, found);
    found.push_back(as_found(share, files.unknown));
  }
  return objects;
}

std::vector<SavedParts> saved_in_stores(const std::filesystem::path& directory) {
  const StoreFiles found = read_stores(directory, Depth::kLabels);
  std::vector<SavedParts> all;
  for (const auto& [share, standing] : by_standing(found)) {
    const auto read = [parts = share->parts](size_t member, Bytes* state) {
      return member < parts.size() ? read_stored_part(std::next(parts.begin(), member)->second, state) : std::nullopt;
    };
    const store::Checkpoint& own = share->checkpoint;
    if (share->was_saved())
      all.push_back({name_in_stores(own.id), own.step, own.members, read, standing.kind == Standing::kRejected});
  }
  return all;
}

void report_stores(const std::filesystem::path& directory, Depth depth, Tally& tally) {
  if (stores_wait_for_upgrade(directory)) {
    ++tally.unusable;
    return fmt::print("the launchers' stores\n  files of an earlier format; run 'halyard checkpoint upgrade {}'\n",
                      directory.c_str());
  }
  StoreFiles found = read_stores(directory, depth);
  for (const std::filesystem::path& path : store::damaged_ledgers_in(directory))
    found.faults.push_back(path.string() + " is damaged");
  if (found.shares.empty() && found.faults.empty()) return;
  for (const std::string& name : names_in(directory))
    if (store::Directory::is_launchers_folder(name)) add_missing_files(directory / name, found);
  fmt::print("the launchers' stores, as far as this disk shows\n");
  for (const auto& [share, standing] : by_standing(found)) {
    const store::Checkpoint& own = share->checkpoint;
    if (share->files.empty() && !share->receipt) continue;  // only an intent
    fmt::print("  step {}: {}; {}; run {}; task {}, object '{}'; {} of {} parts, and {} shards\n", own.step,
               share->receipt ? "saved" : "no receipt here", standing.text(), own.id.stamp.run, own.id.world,
               name_in_stores(own.id), share->parts.size(), own.members, share->files.size() - share->parts.size());
  }
  for (const std::string& fault : found.faults) fmt::print("  {}\n", fault);
  tally.sound += std::ranges::count_if(found.shares, [](const auto& each) { return each.second.was_saved(); });
  tally.unusable += found.faults.size();
}

}  // namespace halyard::files
