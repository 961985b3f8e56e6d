// A file from halyard_file_open, while the program has it open. It is always an ordinary file, with just what the
// program has written. Its functions throw std::system_error if the system refuses.
#pragma once

#include <functional>
#include <memory>

#include "checkpoint/files/declared/contents.h"
#include "checkpoint/files/declared/versions.h"
#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

// How the library reaches what the program holds for a file.
struct FileHooks {
  std::function<int()> flush;          // returns 0 or an errno
  std::function<void(uint64_t)> seek;  // the file has gone back to this length; for a runtime that remembers one
};

class OpenFile {
 public:
  // Empties the file, and makes the program's `descriptor` lead to it. Only one with this `key` may have it open.
  OpenFile(std::string name, int descriptor, FileHooks hooks, uint64_t key);
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() { sides_.release(key_); }

  const std::string& name() const { return sides_.name(); }
  const SideFiles& sides() const { return sides_; }
  const std::shared_ptr<Contents>& contents() const { return contents_; }
  const FileFacts& identity() const { return identity_; }
  // The side file with what was there when it was opened. It is empty if nothing was.
  const std::string& older() const { return older_; }
  int descriptor() const { return descriptor_; }

  // Fortran closes a unit without a word, so this looks.
  bool is_held_by_program();
  void let_go() { descriptor_ = -1; }
  // What the program still holds for it goes nowhere.
  void disconnect();

  // Returns 0, or the errno of any write, flush or sync that has failed since the file last went back.
  int flush();
  void note_error(int error) { error_ = error_ != 0 ? error_ : error; }
  // How much the program has written. Flush first.
  uint64_t length() const;
  // Whether it has lost bytes or its last name, or another has written to it.
  std::optional<FileDoubt> check_length() const;
  // For a save, which fills in the digest. Those bytes are kept from now on, whatever becomes of the file.
  DeclaredNote note();
  // Reads it again, and syncs it. Nothing if its bytes are not those that were written.
  std::optional<DeclaredNote> complete();
  // Tools such as gzip refuse a file that has a second name. Returns whether a copy has taken the place of that.
  bool swap_link_for_copy();

  bool has_failed() const { return error_ != 0; }
  // Copies it aside, if some checkpoint may need bytes that no side file has. Returns whether it did.
  bool keep_noted_bytes(Progress progress);
  bool begins_with(Prefix bytes, Progress progress);
  Version copy_as_version(Prefix bytes, Progress progress) const;
  // For bytes that it begins with.
  void cut_to(Prefix bytes, Progress progress);
  // It gets the version's bytes, and then those of its own from `kept_from` on.
  void refill(const Version& version, uint64_t kept_from, Progress progress);
  // At most kFileBlockBytes of them, from the beginning.
  std::string bytes_within(uint64_t begin, uint64_t end) const;
  // For a save, just after a flush.
  bool seems_behind_compressor(FunctionRef<bool()> has_bare_copy) const;
  bool has_bytes_of(const Version& version, Prologue range, uint64_t offset) const;

 private:
  bool is_nameless(const FileFacts& facts) const;
  Fd put_aside(Progress progress);
  void go_on_from(Prefix known, std::vector<Contents::Source> sources);

  const SideFiles sides_;
  const uint64_t key_;
  int descriptor_;  // -1 once the program has closed it
  const FileHooks hooks_;
  Fd file_;  // it shares its offset with the program's
  FileFacts identity_;
  uint64_t machine_ = 0;
  std::string older_;
  std::shared_ptr<Contents> contents_;
  int error_ = 0;
  // Whether some checkpoint may need bytes that only this file has.
  bool is_noted_ = false;
  bool is_linked_ = false;
};

}  // namespace halyard::checkpoint
