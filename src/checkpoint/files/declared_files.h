// All the files that this process has from halyard_file_open. Its functions throw std::system_error if a disk fails.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "checkpoint/files/declared_file.h"
#include "checkpoint/files/doubts.h"
#include "checkpoint/files/file_save.h"

namespace halyard::checkpoint {

class DeclaredFiles {
 public:
  explicit DeclaredFiles(Doubts& doubts) : doubts_(doubts) {}

  bool is_any_open() const { return !open_.empty(); }
  bool is_open(const std::string& name) const { return open_.contains(name); }
  bool is_any_staged() const;

  // Throws HALYARD_MISMATCH if the latest restore has a note that the file does not bear out.
  const DeclaredFile& open(const std::string& name, int descriptor, FileHooks hooks, uint64_t writers_key);
  // The program has flushed it, and is about to close it. After a failure nothing more reaches the file.
  void close(int descriptor, bool has_failed);
  // This process has opened a file that is marked as stale, by itself or by another.
  void serve_reader(const std::string& name, int reader);
  // Of one whose length on disk may be an earlier run's.
  std::optional<uint64_t> written_length(uint64_t device, uint64_t inode) const;

  // The two halves of a restore. The first changes no file, and throws HALYARD_MISMATCH.
  using Matches = std::map<std::string, DeclaredFile::Match>;
  Matches compare(const FileNotes& notes, FunctionRef<void()> check);
  // `notes` is null for a checkpoint that has none. `carried` is what later saves must pass on.
  void restore(uint64_t loop, const FileNotes* notes, const std::map<std::string, FileNote>& carried, const Matches&);
  void start_loop(uint64_t loop);
  // The program has come to the very call at which the notes were taken.
  void reach_noted_call();
  void note_steps();
  void commit_ripe_stages();

  void save(uint64_t loop, FileSave& save);
  void finish_loop();
  // Nothing can be restored any more.
  void finalize();
  // The program has succeeded, so no further checkpoint is of use.
  void drop_tails();
  // It has failed.
  void put_tails_back();

 private:
  struct Open {
    std::unique_ptr<DeclaredFile> file;
    Incarnation incarnation = 0;
    std::optional<uint64_t> restored_length{};  // by the latest restore
    bool is_refused = false;                    // so nothing may change it
    bool has_seen_steps = false;                // since then, so it is not in the set-up of a loop
  };

  void follow_rejoin();
  DeclaredFile::Match compare(const std::string& name, Open& open, const FileNote& note, FunctionRef<void()> check);
  void go_back(const std::string& name, Open& open, const FileNote& note, DeclaredFile::Match match);
  void keep_unnoted(const std::string& name, Open& open);
  void commit(const std::string& name, DeclaredFile& file);
  void complete(const std::string& name, DeclaredFile& file);
  void complete_closed_files();
  void drop_tail(const std::string& name, DeclaredFile& file);

  Doubts& doubts_;
  Incarnation incarnation_ = 0;
  std::map<std::string, Open> open_;  // or closed, and not yet complete
  std::map<int, std::string> names_;  // by descriptor
  std::set<std::string> closed_;      // in this incarnation
  std::map<std::string, FileNote> restored_;
  std::map<std::string, FileNote> carried_;  // of files that are complete, or have not been opened again yet
  std::vector<CutTail> cut_tails_;           // since the latest save
  uint64_t restored_loop_ = 0;
  bool has_begun_ = false;  // some loop
  // No checkpoint has been found, and none can have been saved by this job. So a tail is an earlier job's output.
  bool is_fresh_ = false;
};

}  // namespace halyard::checkpoint
