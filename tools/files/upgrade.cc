// `halyard checkpoint upgrade`. A job refuses formats 1 and 2 until it finds the notes that they have been upgraded,
// and those are written last. So an upgrade that is cut short is never used, and can be run again.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "archive/gated_folder.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/patience.h"
#include "base/error.h"
#include "base/text.h"
#include "files/commands.h"
#include "files/exclusive_use.h"
#include "files/old_checkpoint.h"
#include "files/old_label.h"
#include "files/report.h"
#include "files/upgrade_in_place.h"

namespace halyard::files {
namespace {

using namespace archive;

constexpr uint64_t kSequenceOfFirstSave = 1;

// What the name of an old checkpoint says, and its files. The names are
//   SEQUENCE-TOKEN-step-STEP                                     in format 1
//   SEQUENCE-TOKEN-KIND-COMMAND-LINEAGE-RUN-PROGRESS-step-STEP   in format 2
// A *lineage* was a run that began from the initial state, and those that resumed from it.
struct Candidate {
  Candidate(const std::string& name, std::vector<OldFile> its_files)
      : files(std::move(its_files)),
        sequence(number_in(name, 0)),
        step(number_in(split(name, '-').back(), 0)),
        command(number_in(name, 3, 16)),
        lineage(number_in(name, 4, 16)),
        run(number_in(name, 5, 16)),
        progress(number_in(name, 6)) {}

  auto position() const { return std::tuple(progress, run, sequence); }
  bool is_finished() const { return std::ranges::any_of(files, &OldFile::is_finished); }
  bool has_gone_on_elsewhere() const {
    std::set<int> leavers;
    for (const OldFile& file : files)
      if (file.is_farewell()) leavers.insert(file.member);
    return std::ranges::all_of(files, [&](const OldFile& file) { return leavers.contains(file.member); });
  }

  std::vector<OldFile> files;
  uint64_t sequence, step;
  uint64_t command, lineage, run, progress;  // 0 in format 1
};

// Those of the lineage that ran last, the furthest first.
std::vector<Candidate> candidates_among(const std::string& object, const std::vector<OldFile>& files) {
  std::map<std::string, std::vector<OldFile>> by_checkpoint;
  for (const OldFile& file : files) by_checkpoint[file.checkpoint()].push_back(file);
  std::vector<Candidate> candidates;
  candidates.reserve(by_checkpoint.size());
  std::set<uint64_t> lineages;
  for (auto& [name, its_files] : by_checkpoint)
    if (candidates.emplace_back(name, std::move(its_files)).is_finished()) lineages.insert(candidates.back().lineage);
  if (lineages.size() > 1 && lineages.contains(0))
    fail(HALYARD_MISMATCH, "{} has files of both earlier formats; move away those of the run that you do not want",
         object);

  const Candidate& last = *std::ranges::max_element(
      candidates, {}, [](const Candidate& each) { return std::tuple(each.is_finished(), each.run, each.sequence); });
  // The old version took a job's own command's, but an upgraded checkpoint names none, and any job takes it.
  for (const Candidate& each : candidates)
    if (each.is_finished() && each.lineage != last.lineage && each.command != last.command)
      fail(HALYARD_MISMATCH,
           "{0} has the work of different commands, such as step {1} in {2} and step {3} in {4}; move away the files "
           "that "
           "you do not want, whose names have '-{5:016x}-' or '-{6:016x}-' in them",
           object, each.step, each.files.front().path.parent_path().c_str(), last.step,
           last.files.front().path.parent_path().c_str(), each.command, last.command);
  if (lineages.size() > 1)
    fmt::print(stderr, "halyard: warning: {} was begun afresh {} times; only the work that ran last is upgraded\n",
               object, lineages.size());
  if (last.has_gone_on_elsewhere())
    fail(HALYARD_NO_CHECKPOINT,
         "the checkpoints of {} end at step {}, where the ranks left these machines and went on elsewhere; give the "
         "directories of the machines that ran last too, or remove the *.left files to upgrade what is here",
         object, last.step);
  std::erase_if(candidates, [lineage = last.lineage](const Candidate& each) { return each.lineage != lineage; });
  std::ranges::sort(candidates, std::greater(), &Candidate::position);
  return candidates;
}

// The member's folder lies beside the others', so no disk is missing, and it has never had a whole file.
bool is_cut_first_save(const std::vector<Candidate>& candidates, int member) {
  const Candidate& only = candidates.front();
  const auto is_finished_by_it = [&](const OldFile& file) { return file.member == member && file.is_finished(); };
  const OldFile& other = only.files.front();
  return candidates.size() == 1 && only.sequence <= kSequenceOfFirstSave &&
         std::ranges::none_of(only.files, is_finished_by_it) &&
         exists(other.path.parent_path().parent_path() / fmt::format("{}.{}", other.object, member));
}

class ObjectUpgrade {
 public:
  ObjectUpgrade(std::filesystem::path folder, std::span<const LevelsRule> rules)
      : folder_(std::move(folder)), rules_(rules) {}

  void run(const std::vector<Candidate>& candidates, const std::vector<OldFile>& files);

 private:
  void require_no_later_work() const;
  bool has_upgraded(uint64_t step) const;
  void remove_unfinished(const std::vector<Candidate>& candidates, uint64_t run) const;
  std::optional<int> convert(const Candidate& candidate, const CheckpointId& id) const;
  void remove_parts(const CheckpointId& id, size_t members) const;

  const std::filesystem::path folder_;
  const std::string name_ = folder_.stem();
  const std::span<const LevelsRule> rules_;
  const ObjectUse use_{folder_};
  GatedFolder manifests_{folder_};
  bool is_repeat_ = false;
};

void ObjectUpgrade::run(const std::vector<Candidate>& candidates, const std::vector<OldFile>& files) {
  constexpr int kKept = 2;
  require_no_later_work();
  const uint64_t run = highest_run(folder_) + 1;
  manifests_.enter({run, 0, use_.holder()});
  is_repeat_ =
      std::ranges::any_of(files, [&](const OldFile& file) { return file.is_upgraded_in(folder_.parent_path()); });
  remove_unfinished(candidates, run);
  int converted = 0;
  std::vector<std::pair<CheckpointId, int>> lost;  // each with a member whose state is missing
  for (size_t index = 0; index < candidates.size() && converted < kKept; ++index) {
    const CheckpointId id{run, 0, candidates.size() - index, candidates[index].step};
    const std::optional<int> lacking = convert(candidates[index], id);
    if (!lacking) ++converted;
    if (lacking && converted == 0 && candidates[index].is_finished()) lost.emplace_back(id, *lacking);
    if (lacking && converted == 0 && has_upgraded(id.step)) break;  // an earlier step would hide that one
  }
  for (const auto& [id, member] : lost) {
    const std::string text = fmt::format(
        "{}: member {}'s file of step {} is missing or damaged; if the hosts had their own disks, give the directories "
        "of them all, or let the old version resume and save once",
        name_, member, id.step);
    if (converted == 0 && is_cut_first_save(candidates, member)) {
      fmt::print(stderr, "halyard: warning: {}: member {} never finished the first save, so this loop starts afresh\n",
                 name_, member);
      continue;
    }
    if (converted == 0) throw Error(HALYARD_NO_CHECKPOINT, text);
    fmt::print(stderr, "halyard: warning: {}\n", text);
    // The job that goes back to the earlier step then says so too.
    write_new_file(Folder::reach_own(member_folder(folder_, 0)), file_name(id, kMarkSuffix),
                   {encode_mark(label_of_converted(id))});
  }
  const Folder folder = Folder::reach_own(folder_);
  for (const OldFile& file : files)
    if (file.is_finished()) make_empty_file(folder, file.name_of_note());
  folder.sync();
}

// The upgraded checkpoints take the highest run, and would hide it.
void ObjectUpgrade::require_no_later_work() const {
  for (const CheckpointId& id : Inventory::of(folder_).committed)
    if (const auto manifest = read_manifest(folder_, id); manifest && manifest->owner.ranks.front() != kNoRank)
      fail(HALYARD_MISMATCH,
           "this version has already saved step {} in {}; to go on from that, move the folders {}.0, {}.1 and so on "
           "away; "
           "to go on from those, move it away",
           id.step, folder_.c_str(), name_, name_);
}

bool ObjectUpgrade::has_upgraded(uint64_t step) const {
  return std::ranges::any_of(Inventory::of(folder_).committed,
                             [&](const CheckpointId& id) { return id.step == step && read_manifest(folder_, id); });
}

// Frees the room that earlier attempts took for these same checkpoints. What a job may already use stays.
void ObjectUpgrade::remove_unfinished(const std::vector<Candidate>& candidates, uint64_t run) const {
  size_t members = 0;
  while (exists(member_folder(folder_, members))) ++members;
  for (uint64_t earlier = 1; earlier < run; ++earlier)
    for (size_t index = 0; index < candidates.size(); ++index) {
      const CheckpointId id{earlier, 0, candidates.size() - index, candidates[index].step};
      if (is_repeat_ && exists(folder_ / file_name(id, kManifestSuffix))) continue;
      if (members > 0 && !is_repeat_)
        remove_file(Folder::reach_own(member_folder(folder_, 0)), file_name(id, kMarkSuffix));
      remove_file(Folder::reach_own(folder_), file_name(id, kManifestSuffix));
      remove_parts(id, members);
    }
}

// Returns the first member whose state cannot be had, if there is one, and has then left nothing behind.
std::optional<int> ObjectUpgrade::convert(const Candidate& candidate, const CheckpointId& id) const {
  const OldCheckpoint old(candidate.files);
  Manifest manifest{.id = id, .label = label_of_converted(id), .owner = old.owner()};
  std::optional<int> rebuilt;
  for (int member = 0; member == 0 || member < std::ssize(manifest.owner.ranks); ++member) try {
      const std::optional<OldState> state = old.state_of(member);
      if (!state) return remove_parts(id, member), member;
      if (!old.has_file_of(member)) rebuilt = member;
      const Bytes part = part_from(*state, rules_, is_repeat_);
      write_new_file(Folder::make_own(member_folder(folder_, member)), file_name(id, kPartSuffix), {part});
      manifest.parts.push_back(PartSummary::of(part));
    } catch (const std::exception&) {
      remove_parts(id, member);
      throw;
    }
  manifests_.write(file_name(id, kManifestSuffix), manifest.encode());
  write_new_file(Folder::reach_own(member_folder(folder_, 0)), file_name(id, kMarkSuffix), {});
  fmt::print("{}: upgraded step {} into {}\n", name_, id.step, folder_.c_str());
  if (rebuilt)
    fmt::print(
        stderr,
        "halyard: warning: {}: no directory has member {}'s file of step {}; the other files make up for it, but if "
        "the machine that wrote it ran on, a newer checkpoint is there\n",
        name_, *rebuilt, id.step);
  return std::nullopt;
}

void ObjectUpgrade::remove_parts(const CheckpointId& id, size_t members) const {
  for (size_t member = 0; member < members; ++member)
    if_possible([&] { remove_file(Folder::reach_own(member_folder(folder_, member)), file_name(id, kPartSuffix)); });
}

// Returns whether there was anything to do.
bool upgrade_object(const std::filesystem::path& into, const std::string& object, const std::vector<OldFile>& files,
                    std::span<const LevelsRule> rules, bool again) try {
  if (!again &&
      std::ranges::all_of(files, [&](const OldFile& file) { return !file.is_finished() || file.is_upgraded_in(into); }))
    return false;
  const std::vector<Candidate> candidates = candidates_among(object, files);
  Folder::make_own(object_folder(into, object));
  ObjectUpgrade(object_folder(into, object), rules).run(candidates, files);
  return true;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot write the checkpoints named '{}' to {}: {}", object, into.c_str(), error.what());
}

std::vector<OldFile> files_to_upgrade(const std::filesystem::path& directory, bool may_be_missing) try {
  if (!may_be_missing) Folder::reach(directory);
  return old_files_in(directory);
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint directory {}: {}", directory.c_str(), error.what());
}

bool upgrade_in_place(const std::filesystem::path& directory) try {
  const bool had_files = upgrade_local_disk(directory);
  return upgrade_manifests(directory) || had_files;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot upgrade {}: {}; nothing is lost, so put that right and run this again",
       directory.c_str(), error.what());
}

bool looks_unused(const std::filesystem::path& directory) {
  return !exists(directory) || (object_folders_in(directory).empty() && files_in_stores(directory).empty());
}

}  // namespace

bool upgrade(const std::vector<std::filesystem::path>& directories, std::span<const LevelsRule> rules, bool again) {
  const std::filesystem::path& into = directories.front();
  std::map<std::string, std::vector<OldFile>> by_object;
  for (const std::filesystem::path& directory : directories)
    for (const OldFile& file : files_to_upgrade(directory, &directory == &into && directories.size() > 1))
      by_object[file.object].push_back(file);
  bool had_work = false;
  for (const std::filesystem::path& directory : directories)
    had_work |= exists(directory) && upgrade_in_place(directory);
  bool has_failed = false;
  for (const auto& [object, files] : by_object) {
    try {
      had_work |= upgrade_object(into, object, files, rules, again || !rules.empty());
    } catch (const Error& error) {  // the other objects need not wait for this one
      fmt::print(stderr, "halyard: {}\n", error.what());
      has_failed = true;
    }
  }
  if (!had_work && !has_failed)
    fmt::print("there is nothing to upgrade{}\n",
               by_object.empty() && std::ranges::all_of(directories, looks_unused)
                   ? "; no checkpoint is there at all, so see that you have named the directory that the job was given"
                   : "");
  return !has_failed;
}

}  // namespace halyard::files
