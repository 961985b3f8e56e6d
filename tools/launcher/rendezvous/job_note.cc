#include "launcher/rendezvous/job_note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <map>

#include "base/digest.h"
#include "base/error.h"
#include "base/private_files.h"
#include "bootstrap/checkpoint_file_name.h"
#include "path/secret.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr size_t kLongestNote = 64 * kKiB;
// A launcher that leaves a job for good cannot know when that ends. So a note goes only once it is this old, and so
// many later ones have been written.
constexpr Duration kShortestLifeOfNote = std::chrono::days(30);
constexpr size_t kNotesAlwaysKept = 64;

std::filesystem::path own_folder_in(const std::filesystem::path& place) {
  return place / fmt::format("halyard-{}", geteuid());
}

// The notes' names would let others test guesses at the secret.
Folder closed_to_others(Folder folder) {
  struct stat status {};
  require_success(fstat(folder.get(), &status));
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) throw std::system_error(EACCES, std::generic_category());
  return folder;
}

// Drafts that were left count too. The names of both begin with `digits` hexadecimal ones.
void remove_old_notes(const Folder& folder, size_t digits) {
  const std::vector<std::string> names = folder.names();
  if (names.size() <= kNotesAlwaysKept) return;
  std::multimap<time_t, std::string, std::greater<>> newest_first;
  for (const std::string& name : names)
    if (struct stat status{}; std::strspn(name.c_str(), "0123456789abcdef") == digits &&
                              fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
      newest_first.emplace(status.st_mtime, name);
  size_t seen = 0;
  for (const auto& [written, name] : newest_first)
    if (++seen > kNotesAlwaysKept && unix_now() - static_cast<double>(written) > in_seconds(kShortestLifeOfNote))
      unlinkat(folder.get(), name.c_str(), 0);
}

FolderNotes::Files files_in(const std::filesystem::path& folder) try {
  using checkpoint::FileName;
  if (folder.empty()) return {};
  FolderNotes::Files files{folder, list_privately(folder)};
  std::map<uint64_t, checkpoint::Position> left_at;  // by lineage
  for (const std::string& name : files.names)
    if (const std::optional<FileName> file = FileName::parse(name); file && file->state == FileName::State::kLeft)
      left_at[file->run.lineage] = std::max(left_at[file->run.lineage], file->position());
  std::erase_if(files.names, std::not_fn(checkpoint::is_named_as_checkpoint));
  files.are_superseded = std::ranges::all_of(files.names, [&](const std::string& name) {
    const std::optional<FileName> file = FileName::parse(name);
    return file && file->position() <= left_at[file->run.lineage];
  });
  return files;
} catch (const std::system_error&) {
  return {};
}

}  // namespace

bool Successors::are_majority() const {
  uint64_t votes = 0;
  for (const Hub& hub : hubs) votes += hub.votes;
  return 2 * votes > total_votes;
}

JobNote::JobNote(const Self& self, const std::filesystem::path& place) : self_(self), folder_(own_folder_in(place)) {
  const JobOptions& options = self.options;
  if (options.hosts == 1 || options.spare || options.restarts == 0) return;
  std::error_code no_directory;
  const std::string job =
      fmt::format("{} {} {} {} {}\n{}", options.ranks, options.hosts, options.host_index, options.rendezvous,
                  std::filesystem::current_path(no_directory).native(), options.work);
  for (const std::byte each : Secret(self.settings.secret).prove("job note 1", {std::as_bytes(std::span(job))}))
    name_ += fmt::format("{:02x}", std::to_integer<int>(each));
  read();
}

void JobNote::read() try {
  const Fd file = closed_to_others(Folder::reach_own(folder_)).open(name_, O_RDONLY | O_NOFOLLOW);
  Bytes bytes(kLongestNote);
  bytes.resize(require_success(static_cast<int>(::read(file.get(), bytes.data(), bytes.size()))));
  kept_ = bytes;
  ByteView rest = bytes;
  encoding::take(rest, inherited_);
} catch (const std::exception&) {
  inherited_ = {};
}

void JobNote::follow(const placement::Placement& placement) {
  Successors successors{.total_votes = placement.total_votes(placement::Electorate::kVoters)};
  for (const HostIndex host : placement.voters()) {
    const placement::Holder& holder = placement.holder(host);
    const auto votes = static_cast<uint32_t>(placement.votes_of(host));
    if (holder.since != placement::kFirstVersion && holder.token != self_.token && holder.hub_port != 0 && votes != 0)
      successors.hubs.push_back({holder.hub_address, static_cast<uint32_t>(holder.hub_port), votes});
  }
  Bytes bytes;
  if (successors.are_majority()) encoding::put(bytes, successors);
  keep(std::move(bytes));
}

// It is not synced, since the launcher's loop must not wait for a disk.
void JobNote::keep(Bytes bytes) try {
  if (name_.empty() || bytes == kept_) return;
  const Folder folder = closed_to_others(Folder::make_own(folder_));
  const std::string draft = fmt::format("{}.{:x}", name_, self_.token);
  if (bytes.empty()) {
    unlinkat(folder.get(), name_.c_str(), 0);
  } else if (const Fd file = folder.open(draft, O_WRONLY | O_CREAT | O_EXCL);
             write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
             renameat(folder.get(), draft.c_str(), folder.get(), name_.c_str()) != 0) {
    unlinkat(folder.get(), draft.c_str(), 0);
    return;
  }
  if (std::exchange(kept_, std::move(bytes)).empty()) remove_old_notes(folder, name_.size());
} catch (const std::system_error&) {
  return;  // it is tried again at the next change
}

// The next job may have another secret and rendezvous, and this machine another part in it.
FolderNotes::FolderNotes(const Self& self, const std::filesystem::path& place) : folder_(own_folder_in(place)) {
  const JobOptions& options = self.options;
  if (options.hosts == 1 || options.restarts == 0 || options.work.empty()) return;
  std::error_code no_directory;
  const std::string job =
      fmt::format("{} {}\n{}", options.ranks, std::filesystem::current_path(no_directory).native(), options.work);
  command_ = digest(std::as_bytes(std::span(job)));
}

std::string FolderNotes::name_for(Rank rank) const { return fmt::format("{:016x}", mix(command_.value_or(0), rank)); }

std::string FolderNotes::name_for_unfinished(Rank rank) const {
  return fmt::format("{:016x}", mix(command_.value_or(0), rank, 1));
}

std::filesystem::path FolderNotes::read(const std::string& name) const try {
  const Folder notes = closed_to_others(Folder::reach_own(folder_));
  std::string folder(PATH_MAX, '\0');
  folder.resize(require_success(static_cast<int>(readlinkat(notes.get(), name.c_str(), folder.data(), folder.size()))));
  return folder;
} catch (const std::system_error&) {
  return {};
}

// A note of this very job was left by a launcher that was lost. The rank has gone on without those files.
std::filesystem::path FolderNotes::read_unfinished(JobId job, Rank rank) const {
  const std::filesystem::path note = read(name_for_unfinished(rank));
  return note.filename() == std::to_string(job) ? std::filesystem::path() : note.parent_path();
}

void FolderNotes::add(JobId job, Rank rank, const std::filesystem::path& folder) try {
  const bool is_first = added_.empty();
  if (!command_ || std::exchange(added_[rank], folder) == folder) return;
  if (!interrupted_.contains(rank)) interrupted_[rank] = read_unfinished(job, rank);
  if (interrupted_[rank] == folder) interrupted_[rank].clear();
  const Folder notes = closed_to_others(Folder::make_own(folder_));
  const auto link = [&](const std::string& name, const std::filesystem::path& target) {
    unlinkat(notes.get(), name.c_str(), 0);
    require_success(symlinkat(target.c_str(), notes.get(), name.c_str()));
  };
  link(name_for(rank), folder);
  link(name_for_unfinished(rank), folder / std::to_string(job));
  if (is_first) remove_old_notes(notes, name_for(rank).size());
} catch (const std::system_error&) {
  return;
}

void FolderNotes::note_finished(Rank rank, std::string_view name) try {
  const auto added = added_.find(rank);
  if (added == added_.end() || (!name.empty() && added->second.stem() != name)) return;
  unlinkat(closed_to_others(Folder::reach_own(folder_)).get(), name_for_unfinished(rank).c_str(), 0);
} catch (const std::system_error&) {
  return;
}

FolderNotes::Files FolderNotes::unclaimed_files(Rank rank) const {
  return !command_ || added_.contains(rank) ? Files{} : files_in(read(name_for(rank)));
}

FolderNotes::Files FolderNotes::interrupted_files(JobId job, Rank rank) const {
  if (!command_) return {};
  const auto replaced = interrupted_.find(rank);
  return files_in(replaced != interrupted_.end() ? replaced->second : read_unfinished(job, rank));
}

}  // namespace halyard::launcher::rendezvous
