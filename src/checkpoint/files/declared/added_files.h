// The files from halyard_file_add, which the program opens itself and writes by place. They never go back. A save
// flushes and syncs them, and a restore makes sure that they have not been cut or made anew.
// Its functions throw std::system_error if the system refuses.
#pragma once

#include <functional>

#include "checkpoint/files/declared/declared_save.h"
#include "checkpoint/files/doubts.h"

namespace halyard::checkpoint {

class AddedFiles {
 public:
  // Whether this process has emptied, removed or replaced a file since its incarnation began.
  using WasEmptied = std::function<bool(const std::string& name)>;

  AddedFiles(Doubts& doubts, WasEmptied was_emptied) : doubts_(doubts), was_emptied_(std::move(was_emptied)) {}

  bool contains(const std::string& name) const { return files_.contains(name); }
  bool is_empty() const { return files_.empty(); }
  std::vector<std::string> regular_files() const;
  // Throws HALYARD_MISMATCH if the latest restore has a note that the file does not bear out.
  void add(const std::string& name, std::function<int()> flush, bool is_regular);
  // These three return 0 or an errno. The first two sync.
  int remove(const std::string& name);
  int sync_all();
  // A save has found it open for appending.
  void note_appending(const std::string& name);
  int flush_all();

  // It changes nothing, and throws HALYARD_MISMATCH.
  void compare(const NotesByName& notes) const;
  // `is_repeated` if the process has itself taken the steps that it goes back to.
  void restore(uint64_t loop, const NotesByName& notes, bool is_of_this_job, bool is_repeated);
  void at_first_call(uint64_t loop, bool is_before_steps);
  void after_first_step();
  void save(uint64_t loop, DeclaredSave& save);
  void forget(uint64_t loop) { at_first_call_.erase(loop); }

 private:
  struct File {
    std::function<int()> flush;
    bool appends = false;
    bool is_regular = false;
    std::shared_ptr<SyncedFile> synced{};  // once it exists
    uint64_t machine = 0;
  };

  static FileFacts follow(const std::string& name, File& file);
  bool is_elsewhere(const DeclaredNote& note, const FileFacts& facts) const;
  void require_length(const std::string& name, const DeclaredNote& note) const;
  void judge(const std::string& name, const DeclaredNote& note);

  Doubts& doubts_;
  const WasEmptied was_emptied_;
  std::map<std::string, File> files_;
  NotesByName restored_;  // until the steps have gone on
  // They are appended to, and the program has not cut them back. An inner loop may yet show that it has.
  std::set<std::string> with_tails_;
  bool is_of_this_job_ = false;
  // By loop, the files that its steps have not been seen to change.
  std::map<uint64_t, std::map<std::string, FileFacts>> at_first_call_;
};

}  // namespace halyard::checkpoint
