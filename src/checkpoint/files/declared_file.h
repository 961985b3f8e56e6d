// A file that the program writes from start to end, and that goes back with the checkpoint.
//
// Going back cuts nothing, since a further checkpoint may need the *tail*: the bytes beyond the program's position. Nor
// may what a set-up writes again touch them. So while there is a tail, the program's descriptor leads to a *stage*,
// which is a memory file with the same offsets. A restore drops the stage, and a save commits it to the file.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/function_ref.h"
#include "base/handles.h"
#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

// The file itself, which a save's background thread reads and syncs. Its functions throw std::system_error.
class FileOnDisk {
 public:
  explicit FileOnDisk(Fd file);

  const Fd& file() const { return file_; }
  uint64_t size() const;
  uint64_t inode() const { return facts_.st_ino; }
  const struct stat& first_facts() const { return facts_; }
  // The CRC of the bytes from `from` up to `length`, or nothing if there are fewer. `check` may end a long read.
  std::optional<uint64_t> digest_from(FileMark from, uint64_t length, FunctionRef<void()> check) const;
  // The same from the start. It reads only what no earlier call has read.
  std::optional<uint64_t> digest_up_to(uint64_t length, FunctionRef<void()> check);
  void forget_digests_beyond(uint64_t length);
  // Reads all again. Returns whether the first `length` bytes are those that the earlier calls have read.
  bool is_unchanged(uint64_t length);
  void sync(uint64_t length);

 private:
  const Fd file_;
  const struct stat facts_;
  std::mutex mutex_;  // guards the rest
  struct Known {
    uint64_t digest, last_use;
  };
  std::map<uint64_t, Known> known_;  // by length
  uint64_t uses_ = 0;
  std::optional<uint64_t> synced_length_;
};

// What has been cut off a file. If the program then fails, a further checkpoint may need it after all.
struct CutTail {
  std::string name;
  uint64_t inode = 0, offset = 0;
  Bytes bytes;  // none if they were too many

  // Unless the file has changed since.
  void put_back() const;
};

// How the library reaches what the program holds for a file.
struct FileHooks {
  std::function<int()> flush;          // returns 0 or an errno
  std::function<void(uint64_t)> seek;  // only for a runtime that keeps its own idea of the offset
};

// Its functions throw std::system_error if the system refuses.
class DeclaredFile {
 public:
  // The program's `descriptor` is made to lead to the file. Only one rank with this `writers_key` may have it open.
  DeclaredFile(std::string name, int descriptor, FileHooks hooks, uint64_t writers_key);

  const std::shared_ptr<FileOnDisk>& on_disk() const { return on_disk_; }
  int descriptor() const { return descriptor_; }
  uint64_t machine() const { return machine_; }
  bool is_staged() const { return static_cast<bool>(stage_); }
  // Fortran closes a unit without a word, so this looks.
  bool is_held_by_program();
  void let_go() { descriptor_ = -1; }

  // Returns 0 or an errno. Flush before any call that follows.
  int flush();
  // The errno of a write that Fortran has passed over. It stays until the file goes back.
  int lost_write();
  uint64_t position() const;
  bool has_tail() const { return on_disk_->size() > position(); }
  // Whether the stage should not wait for a save: it has passed the file's end, or is large.
  bool is_stage_ripe() const;

  enum class Match : uint8_t {
    kWhole,
    kSinceLoopBegan,  // the bytes before that are this process's own, which need not be the noted ones
    kElsewhere,
    kRepeatedOtherwise,  // the difference may be of this job's making
    kShorter,
    kDifferent,
  };
  Match compare(const FileNote& note, FunctionRef<void()> check);
  // Drops what has been written since the file was that long.
  void go_back(uint64_t length);
  void commit();
  // What shows without reading. Unless it is staged, `committed` is then its position.
  std::optional<FileDoubt> check_length();
  uint64_t committed() const { return committed_; }
  CutTail drop_tail();

  // Tells any reader whether the file on disk is other than what has been written: see kByteOfStaleFile.
  void mark_for_readers();
  // For one that is finished, whose stage may be just what the file has.
  void compare_for_readers();
  // Leads this process's `reader` to a copy of what has been written, if need be. False if that is too large.
  bool serve(int reader);
  bool is_marked_for_readers() const { return is_marked_; }
  // Whether one still has a copy, which lacks what has been written since.
  bool has_reader_behind();

  // Each loop's note says how long the file was when that loop began.
  void set_begin(uint64_t loop, uint64_t length) { begins_[loop] = length; }
  std::optional<uint64_t> begin_of(uint64_t loop) const;

 private:
  const Fd& target() const { return stage_ ? stage_ : on_disk_->file(); }
  bool is_stale() const { return !is_as_on_disk_ && (stage_ || (may_have_tail_ && has_tail())); }
  Bytes written_bytes() const;
  void lead_to(const Fd& next, uint64_t offset);

  const std::string name_;
  int descriptor_;  // -1 once the program has closed it
  const FileHooks hooks_;
  const std::shared_ptr<FileOnDisk> on_disk_;
  const uint64_t machine_;
  Fd stage_;
  uint64_t committed_ = 0;  // the file has the program's bytes at least so far, and the stage those that follow
  int lost_write_ = 0;
  bool may_have_tail_ = false;
  bool is_marked_ = false, is_as_on_disk_ = false;
  std::vector<Fd> copies_;             // each reader has a lock on its own
  bool may_have_overwritten_ = false;  // bytes that some checkpoint has noted
  std::map<uint64_t, uint64_t> begins_;
};

}  // namespace halyard::checkpoint
