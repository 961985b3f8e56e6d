#include "launcher/mesh/job_note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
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
constexpr size_t kMostEndedKeepers = 16;
constexpr size_t kTokenDigits = 16;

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

Bytes contents_of(const Fd& file) {
  Bytes bytes(kLongestNote);
  bytes.resize(require_success(static_cast<int>(::read(file.get(), bytes.data(), bytes.size()))));
  return bytes;
}

// A living keeper lets go of a note's lock only once another note has taken that name.
std::optional<std::pair<time_t, EndedKeeper>> ended_keeper(const Folder& folder, const std::string& name) try {
  const Fd file = folder.open(name, O_RDONLY | O_NOFOLLOW);
  struct stat status {};
  if (flock(file.get(), LOCK_SH | LOCK_NB) != 0 || fstat(file.get(), &status) != 0 || status.st_nlink == 0)
    return std::nullopt;
  const auto noted = encoding::decode<Membership>(contents_of(file));
  EndedKeeper ended{noted.job, std::stoull(name.substr(name.size() - kTokenDigits), nullptr, 16), {}};
  for (const Contact& keeper : noted.keepers) ended.keepers.push_back(keeper.token);
  return std::pair(status.st_mtime, ended);
} catch (const std::exception&) {
  return std::nullopt;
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

JobNote::JobNote(Token keeper, const Secret& secret, std::string_view how_started, const std::filesystem::path& place)
    : JobNote(secret, how_started, place) {
  name_ += fmt::format("-{:0{}x}", keeper, kTokenDigits);
}

std::vector<EndedKeeper> JobNote::ended_keepers() const try {
  const Folder folder = closed_to_others(Folder::reach_own(folder_));
  std::multimap<time_t, EndedKeeper, std::greater<>> newest_first;
  for (const std::string& name : folder.names())
    if (name.size() == name_.size() && name.starts_with(name_.substr(0, name_.size() - kTokenDigits)))
      if (const auto ended = ended_keeper(folder, name)) newest_first.insert(*ended);
  std::vector<EndedKeeper> latest;
  for (const auto& [written, ended] : newest_first)
    if (latest.size() < kMostEndedKeepers) latest.push_back(ended);
  return latest;
} catch (const std::exception&) {
  return {};
}

void JobNote::read() try {
  const Fd file = closed_to_others(Folder::reach_own(folder_)).open(name_, O_RDONLY | O_NOFOLLOW);
  kept_ = contents_of(file);
  inherited_ = encoding::decode<Membership>(kept_);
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
void JobNote::store(ByteView bytes, bool is_new) {
  const Folder folder = closed_to_others(Folder::make_own(folder_));
  const std::string draft = fmt::format("{}.{:x}", name_, random_word());
  if (bytes.empty()) {
    unlinkat(folder.get(), name_.c_str(), 0);
    return;
  }
  Fd file = folder.open(draft, O_WRONLY | O_CREAT | O_EXCL);
  flock(file.get(), LOCK_EX | LOCK_NB);  // where there are no locks, a reader gets none either
  errno = ENOSPC;                        // for a short write
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      renameat(folder.get(), draft.c_str(), folder.get(), name_.c_str()) != 0) {
    const int error = errno;
    unlinkat(folder.get(), draft.c_str(), 0);
    throw std::system_error(error, std::generic_category());
  }
  lock_ = std::move(file);
  require_success(fsync(lock_.get()));
  folder.sync();
  if (is_new) remove_old_notes(folder, std::min(name_.size(), name_.find('-')));
}

}  // namespace halyard::launcher::mesh
