// The program's output files, which belong to the process and not to one checkpoint object or incarnation.
// journal/files-go-back.md has the design. Any thread may call.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "checkpoint/files/containers.h"
#include "checkpoint/files/declared/declared_files.h"
#include "checkpoint/files/file_save.h"
#include "checkpoint/files/saved_bytes.h"
#include "checkpoint/files/step_files.h"
#include "checkpoint/files/totals.h"
#include "checkpoint/files/unwatched_children.h"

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
  // In a job with restarts new children are watched from now on, and otherwise from the first loop.
  void begin_watch(const Agent& agent);

  // What one restore has found.
  struct Found {
    std::optional<FileNotes> notes;
    std::map<std::string, FileNote> own;  // those that this member answers for
    // Of those that steps have written whole: the missing or empty ones, and which of them some member's set-up has
    // left so.
    std::set<std::string> gone, cleared;
    bool is_of_this_job = false;
  };
  void compare(Agent& agent, Found& found);
  // Turns each key_of_path into whether the set-up of this process has emptied or removed that file.
  void mark_emptied_by_set_up(std::span<uint64_t> keys);
  // `loop` stands for the checkpoint object.
  void restore(uint64_t loop, const Found& found);
  void start_loop(Agent& agent, uint64_t loop);
  // At a loop's first call, if that is for the step which it has restored.
  void before_steps(uint64_t loop, bool is_step, bool saves);
  void after_first_step(Agent& agent);
  void at_each_call(bool is_new_step) {
    if (is_new_step && is_any_unjudged_.load(std::memory_order_relaxed)) look_at_repeated_step();
  }
  // Now and then, so that the log of opened files stays short.
  void read_log();
  FileSave begin_save(Agent& agent, uint64_t loop, FunctionRef<DeclaredSave()> save_declared);
  void finish_loop(Agent& agent);
  void leave_loop(uint64_t loop);
  // halyard_finalize has succeeded so far, or has failed.
  void finalize(Agent& agent);
  void note_failure() { has_failed_ = true; }

 private:
  OutputFiles() = default;

  // One that is running.
  struct Loop {
    std::thread::id thread;
    // At its first call: a digest of each open file's facts, StepFiles::openings, and the time.
    // If that call saves, the save looks at the files.
    std::optional<std::map<std::string, uint64_t>> files{std::in_place};
    uint64_t openings = 0;
    int64_t began_at = 0;
    std::set<std::string> changed{};  // by the steps that it has restored
  };

  // Runs `work` under the mutex. A disk's error fails the next save.
  void locked(FunctionRef<void()> work);
  void enter_loop(uint64_t loop, bool restores);
  void require_loops_in_one_thread(bool opens) const;
  void take_settings(const Agent& agent);
  void look_at_repeated_step();
  void accept_rewritten_files();
  bool was_emptied(const std::string& name);
  void take_log();
  bool is_of_lost_steps(int64_t time) const;
  void on_opening(const Opening& opening, const std::string& path);
  bool is_undeclared(const std::string& name) const;
  bool is_emptied_by_set_up(const std::string& name) const;
  StepFiles::Loss loss_of(const std::string& name, const FileNote& note, const Found& found) const;
  bool is_written_anew(const std::string& name, const FileNote& note) const;
  // With a loop, it adds the files of children, and says in each note whether that loop has changed the file.
  std::vector<SeenFile> flush_undeclared(Loop* loop = nullptr);
  void add_step_files(const Loop& loop, std::vector<SeenFile>& files);
  std::vector<SeenFile> look(FileWatch::Moment moment);
  std::string warning_about(std::span<const SeenFile> files);
  void announce(Agent* agent);
  void watch_exit();
  void at_exit(int status);

  // A flush may close a file, as when Python collects garbage.
  std::recursive_mutex mutex_;
  Doubts doubts_;
  DeclaredFiles declared_{mutex_, doubts_, [this](const std::string& name) { return was_emptied(name); }};
  FileWatch watch_;
  StepFiles step_files_;
  Containers containers_;
  SavedBytes saved_bytes_;
  struct Repeats {
    Totals totals;
    UnwatchedChildren children;
  };
  std::optional<Repeats> repeats_;  // from the first step after going back, for as long as `awaits_openings_`
  std::set<std::string> emptied_;   // since the latest call that is known to have been among steps
  int64_t restored_save_at_ = 0, restored_save_before_ = 0;
  int64_t set_up_began_at_ = INT64_MAX;               // if the former ranks had ended by then
  uint32_t first_incarnation_ = 0, incarnation_ = 0;  // of any loop, and of the latest
  bool has_stepped_ = false;
  bool awaits_openings_ = false;                   // from going back until the steps have been saved again
  std::map<std::string, Incarnation> emptied_in_;  // when each was last emptied
  std::map<std::string, FileNote> restored_;       // until the steps have gone on
  std::map<uint64_t, Loop> loops_;
  std::set<std::string> warned_of_;
  uint64_t restores_ = 0;
  std::atomic<bool> is_any_unjudged_ = false;
  std::atomic<bool> has_failed_ = false;
  bool has_gone_on_ = true;  // since the latest restore
  bool is_finalized_ = false, is_exiting_well_ = false;
  pid_t exit_watcher_ = 0;
};

}  // namespace halyard::checkpoint
