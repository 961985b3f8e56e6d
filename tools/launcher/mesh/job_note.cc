#include "launcher/mesh/job_note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "base/error.h"
#include "base/private_files.h"
#include "base/threads.h"
#include "path/secret.h"

namespace halyard::launcher::mesh {
namespace {

constexpr size_t kLongestNote = 64 * kKiB;
// A launcher that leaves a job for good cannot know when that ends. So a note goes only once it is this old, and so
// many later ones have been written.
constexpr Duration kShortestLifeOfNote = std::chrono::days(30);
constexpr size_t kNotesAlwaysKept = 64;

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

}  // namespace

JobNote::JobNote(const Secret& secret, std::string_view how_started, const std::filesystem::path& place)
    : folder_(place / fmt::format("halyard-{}", geteuid())) {
  std::error_code no_directory;
  const std::string job = fmt::format("{}\n{}", std::filesystem::current_path(no_directory).native(), how_started);
  for (const std::byte each : secret.prove("job note 2", {std::as_bytes(std::span(job))}))
    name_ += fmt::format("{:02x}", std::to_integer<int>(each));
  read();
}

void JobNote::read() try {
  const Fd file = closed_to_others(Folder::reach_own(folder_)).open(name_, O_RDONLY | O_NOFOLLOW);
  Bytes bytes(kLongestNote);
  bytes.resize(require_success(static_cast<int>(::read(file.get(), bytes.data(), bytes.size()))));
  kept_ = bytes;
  inherited_ = encoding::decode<Membership>(bytes);
} catch (const std::exception&) {
  inherited_.reset();
}

void JobNote::keep(Bytes bytes) try {
  if (bytes == kept_ && error_ == 0) return;
  const bool is_new = std::exchange(kept_, bytes).empty();
  auto before = std::make_shared<Thread>(std::move(writer_));
  writer_ = start_thread("halyard-note", [this, bytes = std::move(bytes), is_new, before] {
    if (before->joinable()) before->join();
    try {
      store(bytes, is_new);
      error_ = 0;
    } catch (const std::system_error& error) {
      error_ = error.code().value();
    }
  });
} catch (const std::system_error& error) {
  error_ = error.code().value();
}

// The note has its name before it is synced, since the launcher may be killed while the disk is busy.
void JobNote::store(ByteView bytes, bool is_new) const {
  const Folder folder = closed_to_others(Folder::make_own(folder_));
  const std::string draft = fmt::format("{}.{:x}", name_, random_word());
  if (bytes.empty()) {
    unlinkat(folder.get(), name_.c_str(), 0);
    return;
  }
  const Fd file = folder.open(draft, O_WRONLY | O_CREAT | O_EXCL);
  errno = ENOSPC;  // for a short write
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      renameat(folder.get(), draft.c_str(), folder.get(), name_.c_str()) != 0) {
    const int error = errno;
    unlinkat(folder.get(), draft.c_str(), 0);
    throw std::system_error(error, std::generic_category());
  }
  require_success(fsync(file.get()));
  folder.sync();
  if (is_new) remove_old_notes(folder, name_.size());
}

}  // namespace halyard::launcher::mesh
