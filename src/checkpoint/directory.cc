#include "checkpoint/directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace halyard::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFinalSuffix = ".ckpt";
constexpr std::string_view kTemporarySuffix = ".tmp";

fs::path path_of(const fs::path& folder, const Label& label, std::string_view suffix) {
  return folder / fmt::format("{:08}-{:08x}-step-{}{}", sequence_of(label.id), static_cast<uint32_t>(label.id),
                              label.step, suffix);
}

// Returns nothing for a name that `path_of` does not make.
std::optional<Directory::Entry> parse(const fs::path& path) {
  const std::string name = path.filename();
  const char* const end = name.data() + name.size();
  int32_t sequence = 0;
  uint32_t token = 0;
  const auto first = std::from_chars(name.data(), end, sequence);
  if (first.ec != std::errc() || sequence <= 0 || first.ptr == end || *first.ptr != '-') return std::nullopt;
  const auto second = std::from_chars(first.ptr + 1, end, token, 16);
  if (second.ec != std::errc() || !std::string_view(second.ptr, end).starts_with("-step-")) return std::nullopt;
  if (!name.ends_with(kFinalSuffix) && !name.ends_with(kTemporarySuffix)) return std::nullopt;
  return Directory::Entry{generation_id(sequence, token), path, name.ends_with(kTemporarySuffix)};
}

int require(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

// A new name survives a power loss only once the folder that holds it has been synced.
void sync_folder(const fs::path& folder) {
  const Fd descriptor(require(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)));
  if (fsync(descriptor.get()) != 0 && errno != EINVAL) require(-1);  // some file systems have no such operation
}

void make_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  make_folder(folder.parent_path());
  fs::create_directory(folder);
  sync_folder(folder.parent_path());
}

// A refusal to open the file is an error, not damage: to skip the file would quietly lose the work that it holds.
std::optional<CheckpointFile> open_checkpoint(const fs::path& path) {
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (file) return CheckpointFile::open(std::move(file));
  if (errno == ENOENT || errno == EIO || errno == ESTALE) return std::nullopt;
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint {}: {}", path.c_str(), std::generic_category().message(errno));
}

}  // namespace

Directory::Directory(fs::path root, std::string name, Provenance provenance)
    : root_(std::move(root)), name_(std::move(name)), provenance_(std::move(provenance)) {}

fs::path Directory::folder_of(Member member) const { return root_ / fmt::format("{}.{}", name_, member); }

bool Directory::is_ours(const Provenance& found) const {
  Provenance wanted = provenance_;
  if (is_orphan_) wanted.layout = found.layout;
  return found == wanted;
}

std::vector<Directory> Directory::orphans(std::span<const uint64_t> machines) const {
  const uint64_t here = machines[member()];
  const auto sharers = std::ranges::count(machines, here);
  const auto share = std::ranges::count(machines.first(member()), here);
  std::vector<Directory> found;
  std::error_code error;  // a directory that cannot be listed has none
  for (fs::directory_iterator each(root_, error), end; !error && each != end; each.increment(error)) {
    const std::string suffix = each->path().extension();
    Member owner = -1;
    if (!suffix.empty()) std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), owner);
    if (owner < 0 || owner >= provenance_.members || each->path() != folder_of(owner)) continue;
    if (machines[owner] == here || owner % sharers != share) continue;
    Provenance provenance = provenance_;
    provenance.member = owner;
    found.emplace_back(root_, name_, provenance).is_orphan_ = true;
  }
  return found;
}

std::vector<Directory::Entry> Directory::list() const try {
  make_folder(folder_);
  std::vector<Entry> entries;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_))
    if (std::optional<Entry> entry = parse(file.path())) entries.push_back(std::move(*entry));
  return entries;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot use the checkpoint directory {}: {}", folder_.c_str(), error.code().message());
}

bool Directory::inspect(std::span<const Entry> entries) const {
  bool was_whole = false;
  for (const Entry& entry : entries) {
    if (entry.is_temporary) continue;
    const std::optional<CheckpointFile> file = open_checkpoint(entry.path);
    if (file && !is_ours(file->provenance()))
      fail(HALYARD_MISMATCH,
           "the checkpoint {} {}; to resume, run the same job with the same numbers of ranks and hosts; to start "
           "afresh, give another directory",
           entry.path.c_str(), describe_difference(file->provenance(), provenance_));
    was_whole |= !file || file->has_predecessor();  // an interrupted write never leaves a damaged file under this name
  }
  return was_whole;
}

std::shared_ptr<Generation> Directory::load(const Entry& entry, BufferPool& pool) const {
  const std::optional<CheckpointFile> file = open_checkpoint(entry.path);
  return file && is_ours(file->provenance()) && file->label().id == entry.id ? file->load(pool) : nullptr;
}

int Directory::write(const Generation& generation, std::span<const Shard> shards, bool has_predecessor) const {
  const fs::path temporary = path_of(folder_, generation.label, kTemporarySuffix);
  try {
    make_folder(folder_);
    const Fd file(require(open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)));
    write_checkpoint_file(file, provenance_, generation, shards, has_predecessor);
    require(fsync(file.get()));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // the program has better uses for the memory
    fs::rename(temporary, path_of(folder_, generation.label, kFinalSuffix));
    sync_folder(folder_);
    return 0;
  } catch (const std::system_error& error) {
    unlink(temporary.c_str());
    return error.code().value();
  }
}

void Directory::remove(FunctionRef<bool(GenerationId)> is_obsolete) const try {
  for (const Entry& entry : list()) {
    if (!is_obsolete(entry.id)) continue;
    // A spare's disk may hold another job's checkpoints under the same name.
    const std::optional<CheckpointFile> file = open_checkpoint(entry.path);
    if (!file || is_ours(file->provenance())) unlink(entry.path.c_str());
  }
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next checkpoint tries again
}

// The marker is a symbolic link, which needs no data block and so can be made on a full disk.
void Directory::leave_marker(uint32_t token) const {
  remove_marker();
  std::error_code ignored;
  fs::create_symlink(std::to_string(token), folder_ / "marker", ignored);
}

bool Directory::sees_marker(uint32_t token) const {
  std::error_code ignored;
  return fs::read_symlink(folder_of(0) / "marker", ignored) == std::to_string(token);
}

void Directory::remove_marker() const { unlink((folder_ / "marker").c_str()); }

}  // namespace halyard::checkpoint
