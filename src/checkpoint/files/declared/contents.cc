#include "checkpoint/files/declared/contents.h"

#include <fcntl.h>
#include <unistd.h>

#include "checkpoint/files/declared/side_files.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

Contents::Contents(const Fd& file, Prefix known, std::vector<Source> sources)
    : file_(or_throw(fcntl(file.get(), F_DUPFD_CLOEXEC, 0))),
      known_{{known.length, known.digest}},
      sources_(std::move(sources)) {}

std::optional<Prefix> Contents::locked_prefix(uint64_t length, Progress progress) {
  Prefix from;
  if (const auto after = known_.upper_bound(length); after != known_.begin())
    from = {std::prev(after)->first, std::prev(after)->second};
  const std::optional<Prefix> result = read_prefix(file_, from, length, progress);
  if (result) known_[length] = result->digest;
  if (known_.size() > kMostKnownDigests) known_.erase(known_.begin());
  return result;
}

std::optional<Prefix> Contents::prefix(uint64_t length, Progress progress) {
  const std::lock_guard lock(mutex_);
  return locked_prefix(length, progress);
}

bool Contents::is_unchanged(Progress progress) {
  const std::lock_guard lock(mutex_);
  const Prefix longest{known_.rbegin()->first, known_.rbegin()->second};
  return read_prefix(file_, {}, longest.length, progress) == longest;
}

bool Contents::contains(const Source& source, Progress progress) {
  const Fd older = open_to_read(source.name);
  if (!older) return false;
  const uint64_t length = FileFacts::of(older).length;
  const std::optional<Prefix> own = locked_prefix(length, progress);
  return own && own == read_prefix(older, source.shared, length, progress);
}

void Contents::begin_sync() const { sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }

void Contents::sync(uint64_t length, const std::string& folder, std::set<std::string>& synced_folders) try {
  const std::lock_guard lock(mutex_);
  if (error_ != 0) throw std::system_error(error_, std::generic_category());
  if (synced_length_ != length) sync_data(file_);
  synced_length_ = length;
  if (!is_name_synced_ && synced_folders.insert(folder).second) sync_folder(folder);
  is_name_synced_ = true;
} catch (const std::system_error& error) {
  error_ = error.code().value();
  throw;
}

// One that differs is not looked at again, since the file only grows.
void Contents::remove_sources_within(uint64_t length, Progress progress) {
  const std::lock_guard lock(mutex_);
  const auto is_within = [&](const Source& source) { return FileFacts::of(source.name).length <= length; };
  for (const Source& source : sources_)
    if (is_within(source) && contains(source, progress)) remove_side_file(source.name);
  std::erase_if(sources_, is_within);
}

bool Contents::has_source() {
  const std::lock_guard lock(mutex_);
  return !sources_.empty();
}

std::vector<Contents::Source> Contents::pass_to(const Fd& copy) {
  const std::lock_guard lock(mutex_);
  if (copy) or_throw(dup3(copy.get(), file_.get(), O_CLOEXEC));
  return std::exchange(sources_, {});
}

}  // namespace halyard::checkpoint
