#include "checkpoint/directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "bootstrap/file_query.h"
#include "collective/collective_call.h"

namespace halyard::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kGatePrefix = "writer-";

std::string gate_prefix(uint64_t group) { return fmt::format("{}{:016x}-", kGatePrefix, group); }

[[noreturn]] void throw_errno(int error) { throw std::system_error(error, std::generic_category()); }

// A length of 0 means all the rest. A file system that has no locks has no holders, and the gates still admit only one.
bool has_holder(const Fd& file, off_t start, off_t length) {
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length
  };
  return fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

// Returns nothing if there is no such folder.
std::optional<dev_t> device_of(const fs::path& folder) {
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR) throw_errno(errno);
  return S_ISDIR(status.st_mode) ? std::optional(status.st_dev) : std::nullopt;
}

// The device on which the folder is, or would be made.
std::optional<dev_t> nearest_device(fs::path folder) {
  for (;; folder = folder.parent_path())
    if (const std::optional<dev_t> device = device_of(folder); device || !folder.has_relative_path()) return device;
}

}  // namespace

Directory::Directory(fs::path root, std::string name, Provenance provenance, Writer writer)
    : root_(std::move(root)),
      name_(std::move(name)),
      provenance_(std::move(provenance)),
      writer_(writer),
      gate_(gate_prefix(writer.group) + std::to_string(writer.incarnation)),
      path_of_gate_(folder_ / gate_) {}

Directory::~Directory() { rmdir(path_of_gate_.c_str()); }

fs::path Directory::folder_of(Member member) const { return checkpoint_folder(root_, name_, member); }

fs::path Directory::through_gate(Member member, std::string_view file) const {
  return (member == provenance_.member ? gate_ / ".." : gate_ / "../.." / folder_of(member).filename()) / file;
}

int Directory::claim() try {
  const std::lock_guard guard(claim_mutex_);
  if (const std::optional<dev_t> device = had_gate_ ? device_of(path_of_gate_) : std::nullopt) {
    device_ = *device;  // a file system that is mounted again may get another number
    return 0;
  }
  // Under a bare mount point the files would lie where no later job looks, while the other members removed theirs.
  if (had_gate_ && nearest_device(folder_) != device_) return ENODEV;
  const Folder folder = Folder::make_own(folder_);
  struct stat status {};
  require_success(fstat(folder.get(), &status));
  if (had_gate_ && status.st_dev != device_) return ENODEV;
  device_ = status.st_dev;
  lock_ = take_lock();
  take_gate(folder);
  return 0;
} catch (const std::system_error& error) {
  return error.code().value();
}

int Directory::mount_depth() const {
  fs::path point = fs::weakly_canonical(folder_);
  const std::optional<dev_t> device = nearest_device(point);
  while (point.has_relative_path() && nearest_device(point.parent_path()) == device) point = point.parent_path();
  return static_cast<int>(std::distance(point.begin(), point.end()));
}

// A paused process keeps its locks, and must not shut its replacement out. So a group's processes all share a lock on
// one byte, which is the group's own, and they look whether any other byte is locked.
Fd Directory::take_lock() const {
  Fd file = Folder::reach(root_).open(name_ + ".lock", O_RDONLY | O_CREAT | O_NOFOLLOW);
  const auto own = static_cast<off_t>(1 + (writer_.group >> 2));
  const auto require_no_other = [&] {
    if (has_holder(file, 0, own) || has_holder(file, own + 1, 0)) throw_errno(EBUSY);
  };
  require_no_other();  // so that a job which is refused does not look like a holder
  struct flock range {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = own, .l_len = 1
  };
  fcntl(file.get(), F_OFD_SETLK, &range);
  require_no_other();
  return file;
}

bool Directory::supersedes_this_writer(std::string_view name) const {
  const std::string prefix = gate_prefix(writer_.group);
  Incarnation incarnation = 0;
  if (name.starts_with(prefix)) std::from_chars(name.data() + prefix.size(), name.data() + name.size(), incarnation);
  return incarnation > writer_.incarnation;
}

// An earlier gate is renamed, which works on a full disk. The second look is for a successor that came meanwhile.
void Directory::take_gate(const Folder& folder) {
  const auto require_no_successor = [&](const std::vector<std::string>& names) {
    if (std::ranges::none_of(names, [&](const std::string& name) { return supersedes_this_writer(name); })) return;
    unlinkat(folder.get(), gate_.c_str(), AT_REMOVEDIR);
    throw_errno(ESTALE);
  };
  const std::vector<std::string> names = folder.own_names();
  if (had_gate_ && !names.empty()) throw_errno(ESTALE);  // it was taken away, and not emptied with the folder
  require_no_successor(names);
  for (const std::string& name : names)
    if (name.starts_with(kGatePrefix) && renameat(folder.get(), name.c_str(), folder.get(), gate_.c_str()) != 0 &&
        errno != ENOENT)
      throw_errno(errno);
  if (mkdirat(folder.get(), gate_.c_str(), 0700) != 0 && errno != EEXIST) throw_errno(errno);
  had_gate_ = true;
  require_no_successor(folder.own_names());
}

void Directory::fail_unusable(Member member, const std::system_error& error) const {
  const bool is_specific = error.code().value() == EACCES;
  fail(HALYARD_NO_RESOURCES, "cannot use the checkpoint directory {}: {}", folder_of(member).c_str(),
       is_specific ? error.what() : error.code().message());
}

std::vector<Member> Directory::members_in_care(std::span<const uint64_t> machines) const try {
  const Member self = provenance_.member;
  std::vector<Member> members{self};
  if (machines.empty()) return members;
  const auto sharers = std::ranges::count(machines, machines[self]);
  const auto share = std::ranges::count(machines.first(self), machines[self]);
  for (const std::string& name : names_in(root_)) {
    const fs::path each = root_ / name;
    const std::string suffix = each.extension();
    Member owner = -1;
    if (!suffix.empty()) std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), owner);
    if (owner < 0 || owner >= provenance_.members || each != folder_of(owner)) continue;
    if (machines[owner] != machines[self] && owner % sharers == share) members.push_back(owner);
  }
  return members;
} catch (const std::system_error& error) {
  fail_unusable(provenance_.member, error);
}

std::vector<std::string> Directory::list(Member member) const try {
  return member == provenance_.member ? Folder::make_own(folder_).own_names() : list_privately(folder_of(member));
} catch (const std::system_error& error) {
  fail_unusable(member, error);
}

std::optional<CheckpointFile> Directory::open(Member member, std::string_view file) const {
  return CheckpointFile::open(open_privately(folder_of(member) / file, O_RDONLY));
}

int Directory::write(const FileName& name, const Generation& generation, std::span<const Shard> shards) {
  if (const int error = claim()) return error;
  const fs::path path = through_gate(provenance_.member, name.text());
  std::optional<Folder> folder;
  try {
    folder = Folder::reach_own(folder_);
    const Fd file = folder->open(path, O_WRONLY | O_CREAT | O_EXCL);
    write_checkpoint_file(file, provenance_, generation, shards);
    require_success(fsync(file.get()));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // the program has better uses for the memory
    folder->sync(path.parent_path());
    return 0;
  } catch (const std::system_error& error) {
    if (folder) unlinkat(folder->get(), path.c_str(), 0);
    return error.code().value();
  }
}

// The file's writer may have failed before its own sync. A backup may have a torn copy beside the one that is marked.
void Directory::mark_saved(const FileName& name) const {
  const fs::path written = through_gate(provenance_.member, name.text());
  capture_error([&] {
    const Folder folder = Folder::reach_own(folder_);
    const fs::path saved = through_gate(provenance_.member, name.in_state(FileName::State::kSaved).text());
    if (faccessat(folder.get(), saved.c_str(), F_OK, 0) == 0) return;
    require_success(fsync(folder.open(written, O_RDONLY).get()));
    require_success(renameat(folder.get(), written.c_str(), folder.get(), saved.c_str()));
    folder.sync();
  });
}

void Directory::note_departure(const FileName& name) const {
  capture_error([&] {
    const Folder folder = Folder::reach_own(folder_);
    folder.open(through_gate(provenance_.member, name.in_state(FileName::State::kLeft).text()), O_WRONLY | O_CREAT);
    folder.sync();
  });
}

void Directory::note_exchanges(const ExchangeNote& note) const {
  capture_error(
      [&] { Folder::reach_own(folder_).open(through_gate(provenance_.member, note.text()), O_WRONLY | O_CREAT); });
}

// After an error the next checkpoint tries again.
void Directory::remove(uint64_t lineage, std::span<const uint64_t> machines,
                       FunctionRef<bool(const FileName&)> is_obsolete) const {
  const auto remove_from = [&](const Folder& own, Member member) {
    const std::vector<std::string> files = list_privately(folder_of(member));
    const auto unlink = [&](const std::string& file) { unlinkat(own.get(), through_gate(member, file).c_str(), 0); };
    for (const std::string& file : files) {
      const std::optional<FileName> name = FileName::parse(file);
      if (!name || name->run.lineage != lineage || !is_obsolete(*name)) continue;
      for (const std::string& other : files)
        if (const std::optional<ExchangeNote> note = ExchangeNote::parse(other); note && note->id == name->id)
          unlink(other);
      unlink(file);
    }
  };
  capture_error([&] {
    const Folder own = Folder::reach_own(folder_);
    for (const Member member : members_in_care(machines)) remove_from(own, member);
  });
}

// The marker is a symbolic link, which needs no data block and so can be made on a full disk.
void Directory::leave_marker(uint32_t token) const {
  remove_marker();
  capture_error(
      [&] { require_success(symlinkat(std::to_string(token).c_str(), Folder::reach_own(folder_).get(), "marker")); });
}

bool Directory::sees_marker(uint32_t token) const {
  std::error_code ignored;
  return fs::read_symlink(folder_of(0) / "marker", ignored) == std::to_string(token);
}

void Directory::remove_marker() const {
  capture_error([&] { unlinkat(Folder::reach_own(folder_).get(), "marker", 0); });
}

}  // namespace halyard::checkpoint
