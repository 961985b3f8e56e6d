#include "checkpoint/files/declared/side_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <random>

#include "base/digest.h"
#include "base/file_names.h"
#include "checkpoint/files/descriptor_facts.h"

namespace halyard::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSideMark = ".kept-";
constexpr const char* kMovedMark = "-moved";
constexpr size_t kLongestBase = 160;  // so that a side file's name has fewer than 255 bytes
constexpr int kMostLinksToFollow = 40;
constexpr std::string_view kWantedMark = "for-";

std::atomic<uint64_t> lasting_work = 0;

std::string mark_of_work() { return fmt::format("{}{:016x}", kWantedMark, lasting_work.load()); }

bool takes_no_new_file(const std::string& folder) {
  return faccessat(AT_FDCWD, folder.c_str(), W_OK, AT_EACCESS) != 0 && (errno == EACCES || errno == EPERM);
}

bool is_on_disk_of_first_folder(const std::string& name) {
  std::string folder = folder_of_name(name);
  while (!FileFacts::of(folder).exists() && folder != "/") folder = folder_of_name(folder);
  return FileFacts::of(folder).device == FileFacts::of(".").device;
}

// They lie in the folder where the process began, if the file is below that, so that the program may remove or rename
// the file's own. They do so too if that takes no new file, and else lie among temporary files.
std::string stem_of(const std::string& name) {
  const size_t cut = name.rfind('/') + 1;
  const std::string base = name.substr(cut);
  const bool is_below = cut > 0 && !name.starts_with('/') && is_on_disk_of_first_folder(name);
  std::string folder = is_below && !takes_no_new_file(path_of_file(".")) ? "" : name.substr(0, cut);
  if (takes_no_new_file(path_of_file(folder)))
    folder = takes_no_new_file(path_of_file(".")) ? (fs::temp_directory_path() / "").native() : "";
  if (folder.size() == cut && name.starts_with(folder) && base.size() <= kLongestBase)
    return fmt::format("{}.{}{}", folder, base, kSideMark);
  return fmt::format("{}.{:016x}{}", folder, digest(std::as_bytes(std::span(name))), kSideMark);
}

bool make_mark(const std::string& name) {
  const Fd made(open(path_of_file(name).c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  return static_cast<bool>(made);
}

// In a folder such as /tmp another user can make one, though not touch the file itself.
std::set<std::string> hidden_files_in(const std::string& folder) {
  const bool is_open_to_all = (FileFacts::of(folder).mode & S_ISVTX) != 0;
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator each(path_of_file(folder), error); each != fs::directory_iterator();
       each.increment(error)) {
    const std::string name = each->path().filename();
    if (!name.starts_with('.')) continue;
    struct stat facts {};
    if (!is_open_to_all || (lstat(each->path().c_str(), &facts) == 0 && facts.st_uid == geteuid()))
      names.insert(folder + name);
  }
  return names;
}

}  // namespace

std::string name_of_declared_file(const std::string& path) {
  fs::path followed = fs::absolute(path);
  std::error_code error;
  for (int links = 0; links < kMostLinksToFollow && !exists(followed, error) && is_symlink(followed, error); ++links)
    followed = followed.parent_path() / read_symlink(followed);
  return name_of_file(followed);
}

void remove_side_file(const std::string& name) { unlink(path_of_file(name).c_str()); }

SideFiles::SideFiles(std::string name) : name_(std::move(name)), stem_(stem_of(name_)) {}

std::string SideFiles::new_name(std::string_view kind) const {
  std::random_device device;
  return fmt::format("{}{}-{:08x}{:08x}", stem_, kind, device(), device());
}

std::string SideFiles::link_name(uint64_t inode) const { return fmt::format("{}{}", stem_, inode); }

SideFiles::Emptied SideFiles::make_empty(Progress progress) const {
  // As fopen does, it fails for a file that may not be written.
  Fd old(open(path_of_file(name_).c_str(), O_RDWR | O_CLOEXEC | kFlagsOfOwnFile));
  if (!old && errno != ENOENT) or_throw(-1);
  if (!old) return {make_file_like(name_, {}), ""};
  const FileFacts facts = FileFacts::of(old);
  const uint64_t own_names = is_linked(facts.inode) ? 2 : 1;
  const std::optional<std::string> side = facts.links > own_names ? std::nullopt : move_aside(facts);
  if (!side) return empty_in_place(std::move(old), progress);
  try {
    return {make_file_like(name_, facts), *side};
  } catch (const std::system_error& error) {
    if (error.code().value() != EEXIST) rename(path_of_file(*side).c_str(), path_of_file(name_).c_str());
    throw;
  }
}

SideFiles::Emptied SideFiles::empty_in_place(Fd file, Progress progress) const {
  std::string older = FileFacts::of(file).length == 0 ? "" : copy_aside(file, progress);
  or_throw(ftruncate(file.get(), 0));
  return {std::move(file), std::move(older)};
}

// A reader finds the old file or the new one. `source` may be the file itself, which may be emptied in place.
FileFacts SideFiles::replace_by(const Fd& source, uint64_t length, Progress progress) const {
  const FileFacts present = FileFacts::of(name_);
  const std::string side = new_name("copy");
  Fd file = make_file_like(side, present.exists() ? present : FileFacts::of(source));
  append_range(file, source, 0, length, progress);
  sync_data(file);
  std::error_code error;
  fs::create_directories(folder_of_name(name_), error);
  if (present.exists()) link(present.inode);
  const bool is_only_link_besides = !present.exists() || (is_linked(present.inode) && FileFacts::of(name_).links == 2);
  if (!is_only_link_besides || rename(path_of_file(side).c_str(), path_of_file(name_).c_str()) != 0) {
    const Fd copy = std::exchange(file, make_empty(progress).file);
    append_range(file, copy, 0, length, progress);
    sync_data(file);
    remove_side_file(side);
  }
  sync_folder(folder_of_name(name_));
  return FileFacts::of(file);
}

void SideFiles::retire(uint64_t inode) const {
  if (FileFacts::of(name_).inode != inode) return;
  or_throw(rename(path_of_file(name_).c_str(), path_of_file(new_name("copy")).c_str()));
  sync_folder(folder_of_name(name_));
}

// A folder that has been copied may have another file under the name for this inode.
std::optional<std::string> SideFiles::move_aside(const FileFacts& present) const {
  std::string side = link_name(present.inode) + kMovedMark;
  if (FileFacts::of(side).exists()) side = new_name("copy");
  if (rename(path_of_file(name_).c_str(), path_of_file(side).c_str()) != 0) return std::nullopt;
  unlink(present.inode);
  return side;
}

std::string SideFiles::copy_aside(const Fd& file, Progress progress) const {
  const FileFacts facts = FileFacts::of(file);
  std::string side = new_name("copy");
  const Fd copy = make_file_like(side, facts);
  try {
    append_range(copy, file, 0, facts.length, progress);
    sync_data(copy);
    sync_folder(folder_of_name(side));
  } catch (...) {
    remove_side_file(side);
    throw;
  }
  return side;
}

std::string SideFiles::link(uint64_t inode) const {
  std::string side = link_name(inode);
  if (FileFacts::of(name_).inode != inode) return side;
  [[maybe_unused]] const int result = ::link(path_of_file(name_).c_str(), path_of_file(side).c_str());
  return side;
}

bool SideFiles::is_linked(uint64_t inode) const { return FileFacts::of(link_name(inode)).inode == inode; }

void SideFiles::unlink(uint64_t inode) const {
  if (is_linked(inode)) remove_side_file(link_name(inode));
}

void SideFiles::take_name_again(uint64_t inode) const {
  if (const std::string side = link_name(inode) + kMovedMark; FileFacts::of(side).inode == inode) move_back(side);
}

// A file that was emptied in place has other names, which a rename would cut off.
void SideFiles::give_name_back(uint64_t inode, const std::string& older) const {
  const Fd source = older.empty() || FileFacts::of(name_).inode != inode ? Fd() : open_to_read(older);
  if (!source) return;
  if (older.ends_with(kMovedMark)) return move_back(older);
  const Fd file(or_throw(open(path_of_file(name_).c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC | kFlagsOfOwnFile)));
  append_range(file, source, 0, FileFacts::of(source).length, kUninterrupted);
  sync_data(file);
}

void SideFiles::move_back(const std::string& side) const {
  if (const FileFacts present = FileFacts::of(name_); present.exists()) move_aside(present);
  or_throw(rename(path_of_file(side).c_str(), path_of_file(name_).c_str()));
  sync_folder(folder_of_name(name_));
}

bool SideFiles::claim(uint64_t key) const {
  return make_mark(fmt::format("{}by-{:016x}", stem_, key)) || errno != EEXIST;
}

void SideFiles::release(uint64_t key) const { remove_side_file(fmt::format("{}by-{:016x}", stem_, key)); }

void SideFiles::mark(std::string_view kind) const { make_mark(stem_ + std::string(kind)); }

bool SideFiles::has_mark(std::string_view kind) const { return FileFacts::of(stem_ + std::string(kind)).exists(); }

void SideFiles::set_lasting_work(uint64_t work) {
  if (lasting_work == 0) lasting_work = work;
}

void SideFiles::mark_as_wanted() const {
  if (lasting_work != 0) mark(mark_of_work());
}

// A mark does not say which side files its work needs. So it is replaced by a name of that work on each that there is,
// and later ones are nobody's. Of several marks none can have them all, and everything stays.
void SideFiles::remove_unwanted(const std::vector<std::string>& all) const {
  const std::string own = stem_ + mark_of_work();
  std::vector<std::string> others_marks;
  std::vector<std::string> unnamed;
  const FileFacts present = FileFacts::of(name_);
  for (const std::string& side : all) {
    if (side.starts_with(own))
      remove_side_file(side);
    else if (!std::string_view(side).substr(stem_.size()).starts_with(kWantedMark))
      unnamed.push_back(side);
    else if (side.size() == own.size())
      others_marks.push_back(side);
  }
  if (others_marks.size() > 1) return;
  for (const std::string& side : unnamed) {
    const FileFacts facts = others_marks.empty() ? FileFacts() : FileFacts::of(side);
    if (facts.length == 0 || facts.is_same_file(present))
      remove_side_file(side);
    else
      or_throw(
          rename(path_of_file(side).c_str(), path_of_file(new_name(others_marks[0].substr(stem_.size()))).c_str()));
  }
  if (others_marks.empty()) return;
  sync_folder(folder_of_name(stem_));
  remove_side_file(others_marks[0]);
}

std::vector<std::string> SideListing::all_of(const SideFiles& sides) {
  const std::string& stem = sides.stem();
  const std::string folder = stem.substr(0, stem.rfind('/') + 1);
  const auto [known, is_new] = by_folder_.try_emplace(folder);
  std::set<std::string>& names = known->second;
  if (is_new) names = hidden_files_in(folder);
  std::vector<std::string> found;
  for (auto each = names.lower_bound(stem); each != names.end() && each->starts_with(stem); ++each)
    if (each->find('.', stem.size()) == std::string::npos) found.push_back(*each);  // else it is of a longer name
  return found;
}

}  // namespace halyard::checkpoint
