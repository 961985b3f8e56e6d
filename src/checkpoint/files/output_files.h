// The program's output files, which belong to the process and not to one checkpoint object or incarnation.
// journal/files-go-back.md has the design. Any thread may call.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "checkpoint/files/declared/declared_files.h"
#include "checkpoint/files/file_save.h"
#include "checkpoint/files/file_watch.h"

namespace halyard::checkpoint {

// If `work` throws HALYARD_MISMATCH, the launcher is told that a restart would only find the same.
void refusing_for_good(Agent& agent, FunctionRef<void()> work);

class OutputFiles {
 public:
  // It is never destroyed, since an exit handler may save.
  static OutputFiles& of_process();

  // As in halyard/file.h. `open` makes `descriptor` lead to the file, and the caller closes that after `close`.
  void open(Agent& agent, const std::string& path, int descriptor, FileHooks hooks);
  void close(Agent* agent, int descriptor);
  void add(Agent& agent, const std::string& path, std::function<int()> flush);
  void remove(const std::string& path);
  void ignore(const std::string& pattern);
  DeclaredFiles& declared() { return declared_; }
  // The process has joined or rejoined its job. If that has restarts, new children are watched from now on, and
  // otherwise from the first loop.
  void begin_watch(const Agent& agent);
  std::optional<Stamp> first_stamp_of(const std::string& name);

  // The undeclared ones that matter, as of the latest save or the end of a loop.
  std::vector<WrittenFile> written_files();
  void add_doubt(Agent& agent, const std::string& name, FileDoubt doubt);
  void take_doubts(const Agent& agent, const FileNotes& saved);
  // `loop` stands for the checkpoint object.
  void enter_loop(Agent& agent, uint64_t loop, bool restores);
  // The loop's steps begin here, or go on from `saved`.
  void begin_steps(uint64_t loop, const SavedHistory* saved, bool is_by_hand);
  void after_first_step(Agent& agent);
  void read_log();
  // `restored` is null once the loop has come to the point of its save.
  FileSave begin_save(Agent& agent, uint64_t loop, const SavedHistory* restored,
                      FunctionRef<DeclaredSave(ClosedFiles::Sight)> save_declared);
  // Collective if the loop has all the ranks, and `world` is their group.
  void finish_loop(Agent& agent, Group* world);
  void leave_loop(uint64_t loop);
  // halyard_finalize has succeeded so far, or has failed.
  void finalize(Agent& agent);
  void note_abort_with_0() { has_aborted_with_0_ = true; }  // it stands for that, once the process exits
  // Once every rank has come that far. It is collective, unless `world` is null.
  void judge(Agent& agent, Group* world);
  void note_failure() { has_failed_ = true; }

 private:
  OutputFiles() = default;

  // Runs `work` under the mutex. A disk's error fails the next save.
  void locked(FunctionRef<void()> work);
  void require_loops_in_one_thread(bool opens) const;
  void take_settings(const Agent& agent);
  bool is_declared(const std::string& name) const;
  // It flushes nothing if no file is open.
  std::vector<SeenFile> see_open_files();
  // With a time, it adds the files of children. See see_files_of_children.
  std::vector<SeenFile> flush_undeclared(std::optional<int64_t> since = {});
  void announce(Agent* agent);
  void watch_exit();
  void at_exit(int status);

  // A flush may close a file, as when Python collects garbage.
  std::recursive_mutex mutex_;
  Doubts doubts_;
  DeclaredFiles declared_{mutex_, doubts_, [this](const std::string& name) { return watch_.was_emptied(name); }};
  FileWatch watch_{doubts_, [this](const std::string& name) { return is_declared(name); },
                   [this](const std::string& name) { declared_.note_touch(name); }};
  struct Loop {
    std::thread::id thread;
    int64_t began_at = 0;  // as file_time
  };
  std::map<uint64_t, Loop> loops_;  // that are running
  std::atomic<bool> has_failed_ = false;
  bool has_gone_on_ = true;  // since the latest restore
  bool is_finalized_ = false, is_exiting_well_ = false;
  std::atomic<bool> has_aborted_with_0_ = false;
  pid_t exit_watcher_ = 0;
};

}  // namespace halyard::checkpoint
