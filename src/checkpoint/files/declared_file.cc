#include "checkpoint/files/declared_file.h"

#include <fcntl.h>
#include <isa-l/crc64.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "archive/durable_files.h"
#include "base/error.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/files/open_calls.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

template <typename Number>
Number or_throw(Number result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

struct stat facts_of(const Fd& file) {
  struct stat facts {};
  or_throw(fstat(file.get(), &facts));
  return facts;
}

// Each incarnation locks a byte of its own, far beyond any end, so that a rank which is paused keeps nobody out.
Fd open_for_one_writer(const std::string& name, uint64_t writers_key) {
  Fd file(or_throw(open(path_of_file(name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC | kFlagsOfOwnFile, 0666)));
  const auto place = static_cast<off_t>(writers_key >> 3 | uint64_t{1} << 61);
  const struct flock lock { .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = place, .l_len = 1 };
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0 && errno == EAGAIN)
    fail(HALYARD_INVALID_ARGUMENT,
         "another rank has opened '{}' too; open it at one rank, or declare a file that they share with "
         "halyard_file_add",
         name);
  return file;
}

struct flock lock_of_stale_byte(const Fd& file, int command, short type) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = kByteOfStaleFile, .l_len = 1
  };
  fcntl(file.get(), command, &lock);
  return lock;
}

void write_all_at(const Fd& file, uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const auto count = or_throw(TEMP_FAILURE_RETRY(pwrite(file.get(), bytes.data(), bytes.size(), offset)));
    bytes = bytes.subspan(count), offset += count;
  }
}

}  // namespace

FileOnDisk::FileOnDisk(Fd file) : file_(std::move(file)), facts_(facts_of(file_)) {}

uint64_t FileOnDisk::size() const { return facts_of(file_).st_size; }

std::optional<uint64_t> FileOnDisk::digest_from(FileMark from, uint64_t length, FunctionRef<void()> check) const {
  for (Bytes block; from.length < length; from.length += block.size(), check()) {
    block.resize(std::min(kFileBlockBytes, length - from.length));
    if (!archive::read_at(file_, from.length, block)) return std::nullopt;
    from.digest = crc64_ecma_refl(from.digest, reinterpret_cast<const unsigned char*>(block.data()), block.size());
  }
  return from.digest;
}

std::optional<uint64_t> FileOnDisk::digest_up_to(uint64_t length, FunctionRef<void()> check) {
  const std::lock_guard lock(mutex_);
  FileMark from;
  if (const auto after = known_.upper_bound(length); after != known_.begin())
    from = {std::prev(after)->first, std::prev(after)->second.digest};
  const std::optional<uint64_t> result = digest_from(from, length, check);
  if (result) known_[length] = {*result, ++uses_};
  if (known_.size() > kMostKnownDigests)
    known_.erase(std::ranges::min_element(known_, {}, [](const auto& each) { return each.second.last_use; }));
  return result;
}

void FileOnDisk::forget_digests_beyond(uint64_t length) {
  const std::lock_guard lock(mutex_);
  known_.erase(known_.upper_bound(length), known_.end());
  synced_length_.reset();
}

bool FileOnDisk::is_unchanged(uint64_t length) {
  const std::lock_guard lock(mutex_);
  const auto after = known_.upper_bound(length);
  if (size() < length) return false;
  return after == known_.begin() || digest_from({}, std::prev(after)->first, [] {}) == std::prev(after)->second.digest;
}

void FileOnDisk::sync(uint64_t length) {
  const std::lock_guard lock(mutex_);
  if (synced_length_ == length) return;
  if (fdatasync(file_.get()) != 0 && errno != EINVAL) or_throw(-1);
  synced_length_ = length;
}

DeclaredFile::DeclaredFile(std::string name, int descriptor, FileHooks hooks, uint64_t writers_key)
    : name_(std::move(name)),
      descriptor_(descriptor),
      hooks_(std::move(hooks)),
      on_disk_(std::make_shared<FileOnDisk>(open_for_one_writer(name_, writers_key))),
      machine_(local_machine_of(name_)) {
  or_throw(dup3(on_disk_->file().get(), descriptor_, O_CLOEXEC));
  take_failed_unit_write(on_disk_->first_facts());  // of a file that has had this inode
  if (has_tail()) go_back(0);
}

// Its number may have been given to the same file again, but not with these flags.
bool DeclaredFile::is_held_by_program() {
  if (descriptor_ < 0) return false;
  struct stat facts {};
  const struct stat own = stage_ ? facts_of(stage_) : on_disk_->first_facts();
  if (stat_any_descriptor(descriptor_, &facts) != 0 || facts.st_dev != own.st_dev || facts.st_ino != own.st_ino ||
      (!stage_ && !is_own_file(fcntl(descriptor_, F_GETFL))))
    let_go();
  return descriptor_ >= 0;
}

int DeclaredFile::flush() {
  const int error = is_held_by_program() && hooks_.flush ? hooks_.flush() : 0;
  return error != 0 ? error : lost_write();
}

int DeclaredFile::lost_write() {
  if (const int error = take_failed_unit_write(on_disk_->first_facts())) lost_write_ = error;
  return lost_write_;
}

// The program's descriptor shares its offset with this one.
uint64_t DeclaredFile::position() const {
  const uint64_t offset = or_throw(lseek(target().get(), 0, SEEK_CUR));
  return stage_ ? facts_of(stage_).st_size : std::max(offset, committed_);
}

bool DeclaredFile::is_stage_ripe() const {
  return stage_ && (!has_tail() || position() - committed_ > kMostStagedBytes);
}

DeclaredFile::Match DeclaredFile::compare(const FileNote& note, FunctionRef<void()> check) {
  const struct stat facts = facts_of(on_disk_->file());
  const bool is_long_enough = std::cmp_greater_equal(facts.st_size, note.end.length);
  if (is_long_enough) {
    on_disk_->digest_up_to(note.begin.length, check);  // which each save will ask for
    if (on_disk_->digest_up_to(note.end.length, check) == note.end.digest) {
      may_have_overwritten_ |= note.end.length > 0;  // in an earlier incarnation
      return Match::kWhole;
    }
  }
  on_disk_->forget_digests_beyond(committed_);
  if (is_long_enough && note.kind == FileNote::Kind::kOpened) {
    if (may_have_overwritten_ && note.begin.length == note.end.length) return Match::kSinceLoopBegan;
    if (position() == note.begin.length && on_disk_->digest_from(note.begin, note.end.length, check) == note.end.digest)
      return Match::kSinceLoopBegan;
  }
  if (note.is_elsewhere(facts)) return Match::kElsewhere;
  if (!is_long_enough) return Match::kShorter;
  return may_have_overwritten_ ? Match::kRepeatedOtherwise : Match::kDifferent;
}

void DeclaredFile::lead_to(const Fd& next, uint64_t offset) {
  or_throw(lseek(next.get(), static_cast<off_t>(offset), SEEK_SET));
  if (is_held_by_program()) or_throw(dup3(next.get(), descriptor_, O_CLOEXEC));
}

void DeclaredFile::go_back(uint64_t length) {
  Fd stage(or_throw(memfd_create("halyard-stage", MFD_CLOEXEC)));
  or_throw(ftruncate(stage.get(), static_cast<off_t>(length)));
  lead_to(stage, length);
  stage_ = std::move(stage);
  committed_ = length;
  take_failed_unit_write(on_disk_->first_facts());
  lost_write_ = 0;
  on_disk_->forget_digests_beyond(length);
  is_as_on_disk_ = false;
  mark_for_readers();
  if (descriptor_ >= 0 && hooks_.seek) hooks_.seek(length);
}

void DeclaredFile::commit() {
  if (!stage_) return mark_for_readers();
  const uint64_t end = position();
  may_have_overwritten_ |= on_disk_->size() > committed_;
  on_disk_->forget_digests_beyond(committed_);
  for (Bytes block; committed_ < end; committed_ += block.size()) {
    block.resize(std::min(kFileBlockBytes, end - committed_));
    if (!archive::read_at(stage_, committed_, block)) throw std::system_error(EIO, std::generic_category());
    write_all_at(on_disk_->file(), committed_, block);
  }
  if (on_disk_->size() < end) or_throw(ftruncate(on_disk_->file().get(), static_cast<off_t>(end)));
  lead_to(on_disk_->file(), end);
  stage_ = {};
  may_have_tail_ = has_tail();
  mark_for_readers();
}

void DeclaredFile::mark_for_readers() {
  if (const bool is_due = is_stale(); std::exchange(is_marked_, is_due) != is_due)
    lock_of_stale_byte(on_disk_->file(), F_OFD_SETLK, is_due ? F_RDLCK : F_UNLCK);
}

Bytes DeclaredFile::written_bytes() const {
  Bytes bytes(position());
  const size_t on_disk = stage_ ? std::min<size_t>(committed_, bytes.size()) : bytes.size();
  if (!archive::read_at(on_disk_->file(), 0, ByteSpan(bytes).first(on_disk)) ||
      !archive::read_at(target(), on_disk, ByteSpan(bytes).subspan(on_disk)))
    throw std::system_error(EIO, std::generic_category());
  return bytes;
}

void DeclaredFile::compare_for_readers() {
  is_as_on_disk_ = on_disk_->size() == position();
  Bytes staged, old;
  for (uint64_t at = committed_; stage_ && is_as_on_disk_ && at < position(); at += old.size()) {
    old.resize(std::min(kFileBlockBytes, position() - at)), staged.resize(old.size());
    is_as_on_disk_ =
        archive::read_at(stage_, at, staged) && archive::read_at(on_disk_->file(), at, old) && staged == old;
  }
  mark_for_readers();
}

bool DeclaredFile::serve(int reader) {
  if (!is_stale()) return mark_for_readers(), true;
  if (position() > kLongestCopyForAReader) return false;
  Fd copy(or_throw(memfd_create("halyard-copy", MFD_CLOEXEC)));
  write_all_at(copy, 0, written_bytes());
  const Fd opened(or_throw(open(fmt::format("/proc/thread-self/fd/{}", copy.get()).c_str(), O_RDONLY | O_CLOEXEC)));
  lock_of_stale_byte(opened, F_OFD_SETLK, F_RDLCK);
  or_throw(dup3(opened.get(), reader, (fcntl(reader, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0));
  has_reader_behind();
  copies_.push_back(std::move(copy));
  return true;
}

bool DeclaredFile::has_reader_behind() {
  std::erase_if(copies_,
                [](const Fd& copy) { return lock_of_stale_byte(copy, F_OFD_GETLK, F_WRLCK).l_type == F_UNLCK; });
  return std::ranges::any_of(copies_,
                             [&](const Fd& copy) { return std::cmp_not_equal(facts_of(copy).st_size, position()); });
}

// A rank of an earlier incarnation may wake, and write the same bytes further on.
std::optional<FileDoubt> DeclaredFile::check_length() {
  if (stage_) return on_disk_->size() < committed_ ? std::optional(FileDoubt::kChanged) : std::nullopt;
  committed_ = position();
  const struct stat facts = facts_of(on_disk_->file());
  if (std::cmp_less(facts.st_size, committed_) || (facts.st_nlink == 0 && descriptor_ >= 0)) return FileDoubt::kChanged;
  if (std::cmp_greater(facts.st_size, committed_) && !may_have_tail_ && world_incarnation == 0)
    return FileDoubt::kOutOfOrder;
  return std::nullopt;
}

CutTail DeclaredFile::drop_tail() {
  HALYARD_ASSERT(!stage_);
  if (!has_tail() || (!may_have_tail_ && world_incarnation == 0)) return {};
  CutTail tail{name_, on_disk_->inode(), position()};
  if (const uint64_t bytes = on_disk_->size() - tail.offset; bytes <= kLongestKeptTail) tail.bytes.resize(bytes);
  if (!archive::read_at(on_disk_->file(), tail.offset, tail.bytes)) tail.bytes.clear();
  or_throw(ftruncate(on_disk_->file().get(), static_cast<off_t>(tail.offset)));
  on_disk_->forget_digests_beyond(tail.offset);
  mark_for_readers();
  return tail;
}

void CutTail::put_back() const {
  const Fd file(open(path_of_file(name).c_str(), O_WRONLY | O_CLOEXEC | kFlagsOfOwnFile));
  if (!file || facts_of(file).st_ino != inode || std::cmp_not_equal(facts_of(file).st_size, offset)) return;
  write_all_at(file, offset, bytes);
  or_throw(fdatasync(file.get()));
}

std::optional<uint64_t> DeclaredFile::begin_of(uint64_t loop) const {
  const auto found = begins_.find(loop);
  return found == begins_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace halyard::checkpoint
