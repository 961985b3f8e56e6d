#include "checkpoint/files/declared/open_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "archive/durable_files.h"
#include "base/error.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

int take_lost_write(const FileFacts& file) {
  struct stat facts {};
  facts.st_dev = file.device;
  facts.st_ino = file.inode;
  return take_failed_unit_write(facts);
}

void cut_and_seek(const Fd& file, uint64_t length) {
  or_throw(ftruncate(file.get(), static_cast<off_t>(length)));
  or_throw(lseek(file.get(), static_cast<off_t>(length), SEEK_SET));
}

}  // namespace

OpenFile::OpenFile(std::string name, int descriptor, FileHooks hooks, uint64_t key)
    : sides_(std::move(name)), key_(key), descriptor_(descriptor), hooks_(std::move(hooks)) {
  if (!sides_.claim(key_))
    fail(HALYARD_INVALID_ARGUMENT,
         "another rank has opened '{}' too; open it at one rank, or declare a file that they share with "
         "halyard_file_add",
         sides_.name());
  try {
    SideFiles::Emptied emptied = sides_.make_empty(kUninterrupted);
    file_ = std::move(emptied.file);
    older_ = std::move(emptied.older);
    identity_ = FileFacts::of(file_);
    contents_ = std::make_shared<Contents>(file_, Prefix(), std::vector<Contents::Source>());
    or_throw(dup3(file_.get(), descriptor_, O_CLOEXEC));
  } catch (...) {
    sides_.release(key_);
    throw;
  }
  machine_ = local_machine_of(sides_.name());
  take_lost_write(identity_);  // of a file that has had this inode
}

// Its number may have been given to the same file again, but not with these flags.
bool OpenFile::is_held_by_program() {
  if (descriptor_ < 0) return false;
  struct stat facts {};
  if (stat_any_descriptor(descriptor_, &facts) != 0 || facts.st_dev != identity_.device ||
      facts.st_ino != identity_.inode || !is_own_file(fcntl(descriptor_, F_GETFL)))
    let_go();
  return descriptor_ >= 0;
}

void OpenFile::disconnect() {
  const Fd nowhere(or_throw(open("/dev/null", O_WRONLY | O_CLOEXEC)));
  if (is_held_by_program()) or_throw(dup3(nowhere.get(), descriptor_, O_CLOEXEC));
  let_go();
}

int OpenFile::flush() {
  const int flushed = is_held_by_program() && hooks_.flush ? hooks_.flush() : 0;
  for (const int error : {flushed, take_lost_write(identity_), contents_->error()}) note_error(error);
  return error_;
}

uint64_t OpenFile::length() const { return or_throw(lseek(file_.get(), 0, SEEK_CUR)); }

bool OpenFile::is_nameless(const FileFacts& facts) const {
  return facts.links == 0 || (facts.links == 1 && is_linked_ && sides_.is_linked(identity_.inode));
}

std::optional<FileDoubt> OpenFile::check_length() const {
  const uint64_t before = length();
  const FileFacts facts = FileFacts::of(file_);
  if (facts.length < before || (descriptor_ >= 0 && is_nameless(facts))) return FileDoubt::kChanged;
  if (facts.length > length()) return FileDoubt::kOutOfOrder;
  return std::nullopt;
}

DeclaredNote OpenFile::note() {
  const auto has_name = [&] { return FileFacts::of(name()).is_same_file(identity_); };
  DeclaredNote note{.bytes = {length()}, .machine = machine_, .inode = identity_.inode};
  if (!has_name()) {
    sides_.take_name_again(identity_.inode);
    is_linked_ = false;
    if (!has_name()) note.evidence = DeclaredNote::Evidence::kRenamed;
  }
  if (!std::exchange(is_linked_, true)) sides_.link(identity_.inode);
  if (!is_noted_) sides_.mark_as_wanted();
  is_noted_ = true;
  return note;
}

std::optional<DeclaredNote> OpenFile::complete() {
  const bool is_unchanged = contents_->is_unchanged(kUninterrupted);
  const std::optional<Prefix> bytes = contents_->prefix(length(), kUninterrupted);
  std::set<std::string> synced_folders;
  contents_->sync(length(), folder_of_name(name()), synced_folders);
  if (!is_unchanged || !bytes) return std::nullopt;
  return DeclaredNote{.state = DeclaredNote::State::kClosed,
                      .bytes = *bytes,
                      .machine = machine_,
                      .inode = identity_.inode,
                      .written_at = FileFacts::of(file_).written_at};
}

bool OpenFile::swap_link_for_copy() try {
  if (!is_linked_ || length() > kLongestCopyOfAClosedFile) return false;
  sides_.copy_aside(file_, kUninterrupted);
  sides_.unlink(identity_.inode);
  return true;
} catch (const std::system_error&) {
  return false;  // the link takes no room
}

// After a failed write, what is read may never have reached the disk.
bool OpenFile::begins_with(Prefix bytes, Progress progress) {
  if (bytes.length == 0) return true;
  return error_ == 0 && bytes.length <= length() && contents_->prefix(bytes.length, progress) == bytes;
}

Version OpenFile::copy_as_version(Prefix bytes, Progress progress) const {
  const std::string copy = sides_.copy_aside(file_, progress);
  return {copy, open_to_read(copy), bytes};
}

Fd OpenFile::put_aside(Progress progress) {
  Fd copy = open_to_read(sides_.copy_aside(file_, progress));
  is_noted_ = false;
  return copy;
}

bool OpenFile::keep_noted_bytes(Progress progress) {
  if (!is_noted_) return false;
  contents_->pass_to(put_aside(progress));
  return true;
}

void OpenFile::cut_to(Prefix bytes, Progress progress) {
  if (error_ == 0 && length() == bytes.length) return;
  const Fd copy = is_noted_ ? put_aside(progress) : Fd();
  std::vector<Contents::Source> sources = contents_->pass_to(copy);
  cut_and_seek(file_, bytes.length);
  go_on_from(bytes, std::move(sources));
}

void OpenFile::refill(const Version& version, uint64_t kept_from, Progress progress) {
  const uint64_t end = length();
  const Fd copy = is_noted_ || kept_from < end ? put_aside(progress) : Fd();
  std::vector<Contents::Source> sources = contents_->pass_to(copy);
  if (version.file) sources.push_back({version.name, version.bytes});
  error_ = EIO;  // until it is whole
  cut_and_seek(file_, 0);
  const int flags = or_throw(fcntl(file_.get(), F_GETFL));  // fdopen may have set O_APPEND, which sendfile refuses
  or_throw(fcntl(file_.get(), F_SETFL, flags & ~O_APPEND));
  append_range(file_, version.file, 0, version.bytes.length, progress);
  append_range(file_, copy, kept_from, std::max(kept_from, end), progress);
  or_throw(fcntl(file_.get(), F_SETFL, flags));
  go_on_from(version.bytes, std::move(sources));
}

void OpenFile::go_on_from(Prefix known, std::vector<Contents::Source> sources) {
  contents_ = std::make_shared<Contents>(file_, known, std::move(sources));
  take_lost_write(identity_);
  error_ = 0;
  if (!is_held_by_program() || !hooks_.seek) return;
  const uint64_t end = length();
  hooks_.seek(end);
  cut_and_seek(file_, end);  // Fortran has written beyond it, and seeks only when it next writes
}

std::string OpenFile::bytes_within(uint64_t begin, uint64_t end) const {
  std::string bytes(std::min(kFileBlockBytes, end - std::min(begin, end)), '\0');
  return archive::read_at(file_, begin, std::as_writable_bytes(std::span(bytes))) ? bytes : "";
}

// Python looks for its own. zlib closes the descriptor that it is given, so it has a copy for as long as it is open.
bool OpenFile::seems_behind_compressor(FunctionRef<bool()> has_bare_copy) const {
  using namespace std::string_view_literals;
  constexpr auto kGzip = "\x1f\x8b\x08"sv, kEndOfFlush = "\0\0\xff\xff"sv;
  constexpr std::array kOthers{"BZh"sv,
                               "\xfd"
                               "7zXZ"sv,
                               "\x28\xb5\x2f\xfd"sv, "\x04\x22\x4d\x18"sv};  // bzip2, xz, zstd, lz4
  if (hooks_.seek) return false;
  const uint64_t end = length();
  const std::string head = bytes_within(0, std::min<uint64_t>(end, 8));
  if (!head.empty() && !head.starts_with(kGzip))
    return std::ranges::any_of(kOthers, [&](std::string_view magic) { return head.starts_with(magic); });
  return (end >= kEndOfFlush.size() && bytes_within(end - kEndOfFlush.size(), end) == kEndOfFlush) || has_bare_copy();
}

bool OpenFile::has_bytes_of(const Version& version, Prologue range, uint64_t offset) const {
  return have_same_bytes(version.file, range.begin, file_, offset, range.end - range.begin);
}

}  // namespace halyard::checkpoint
