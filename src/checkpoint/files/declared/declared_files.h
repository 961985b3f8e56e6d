// All the files that this process has declared. They belong to it, and not to one checkpoint object or incarnation.
//
// A file from halyard_file_open is always an ordinary file, with just what the program has written. Older bytes wait in
// side files. When a restored loop comes to the *point* of its save, each noted file gets just its noted bytes.
// journal/side-files.md has the design. Any thread may call, and a disk's failure is thrown as HALYARD_NO_RESOURCES.
#pragma once

#include <mutex>

#include "checkpoint/files/declared/added_files.h"
#include "checkpoint/files/declared/closed_files.h"
#include "checkpoint/files/declared/open_file.h"

namespace halyard::checkpoint {

class DeclaredFiles {
 public:
  // The mutex guards `doubts` too. It is recursive since a flush may close a file, as when Python collects garbage.
  DeclaredFiles(std::recursive_mutex& mutex, Doubts& doubts, AddedFiles::WasEmptied was_emptied)
      : mutex_(mutex),
        doubts_(doubts),
        added_(doubts, [this, was_emptied = std::move(was_emptied)](const std::string& name) {
          return has_made(name) || was_emptied(name);
        }) {}

  // As in halyard/file.h. `open` makes `descriptor` lead to the file, and the caller closes that after `close`.
  void open(Agent& agent, const std::string& path, int descriptor, FileHooks hooks);
  // `is_abandoned` if the work will be repeated, so that the file need not be complete.
  void close(int descriptor, bool is_abandoned);
  void add(Agent& agent, const std::string& path, std::function<int()> flush);
  void remove(const std::string& path);
  // The program's runtime has dropped bytes that it could not write.
  void note_failed_write(int descriptor, int error);
  // This save has found that a compressor, or the like, holds some of the file's bytes.
  void note_buffer(int descriptor);
  // Or that a descriptor of the program's can write this file only at its end.
  void note_appending(const std::string& name);

  // The watch has seen a call that may have changed this file or folder.
  void note_touch(const std::string& name);
  // The caller holds the mutex.
  const ClosedFiles& closed() const { return closed_; }

  // Whether the name is that of an open or an added file, which no other check need look at.
  bool covers(const std::string& name) const;
  // Or of one that has been closed.
  bool knows(const std::string& name) const;
  bool is_any_open() const;
  // Before the program's buffers are flushed. It calls the flushes of added files, and a failure fails the next save.
  void begin_flush();

  // halyard_finalize has been called. It syncs them all.
  void finalize();
  // The process exits with 0. It syncs what has been written since, and removes the side files.
  void end(bool is_finalized);

  // The rest is for DeclaredLoop. `loop` stands for a checkpoint object.
  struct Restored {
    DeclaredNotes::Point point{};
    NotesByName files;  // with those of the lists
    bool is_of_this_job = false;
    bool has_body = false;  // as in halyard_checkpoint_loop; what is restored inside that is repeated work
  };
  // It changes no file, and throws HALYARD_MISMATCH if saved bytes are nowhere.
  Restored compare(DeclaredNotes notes, bool is_of_this_job, Progress progress);
  // The restore has been refused, so each file that the set-up has opened gets back what it had, unless steps have run.
  void put_back();
  void restore(uint64_t loop, Restored restored, Progress progress);
  void start(uint64_t loop);
  // `ends_prologue` unless it is a save by hand that follows some of the work.
  void at_first_call(uint64_t loop, bool ends_prologue);
  void reach_point(uint64_t loop, Progress progress);
  // The program has gone beyond the restored step, whether or not it has come to the point.
  void pass_point(uint64_t loop, Progress progress);
  DeclaredSave save(uint64_t loop, DeclaredNotes::Point point, const ClosedFiles::Sight& sight);
  // For a save of the restored state. It says which files this rank has.
  DeclaredNotes pass_on(DeclaredNotes restored) const;
  // At the step call that follows a save by hand.
  void look_for_late_writes(uint64_t loop);
  // Every member has come to the end of the loop.
  void finish(uint64_t loop, Progress progress);
  // A member has failed, and the process may end at once.
  void interrupt(uint64_t loop);
  void forget(uint64_t loop);

 private:
  struct Open {
    Open(std::string name, int descriptor, FileHooks hooks, uint64_t key)
        : file(std::move(name), descriptor, std::move(hooks), key) {}

    // Its latest going back in this incarnation.
    struct GoingBack {
      uint64_t loop = 0, length = 0;
      bool is_to_a_save_by_hand = false;
    };

    OpenFile file;
    Incarnation incarnation = 0;  // in which it was opened
    uint64_t noted_at = 0;        // the number of the first save that may have noted it
    bool is_of_a_step = false;    // it was opened in one
    bool is_behind_buffer = false;
    std::optional<GoingBack> going_back;
    std::map<uint64_t, Prologue> prologues;   // by loop, if it was open at that loop's first call
    std::optional<DeclaredNote> must_end_as;  // a saved step had closed it, and the program has opened it again
    std::optional<std::pair<uint64_t, std::string>> doubted_line;  // and its offset; it may be there for a second time
  };
  using OpenPointer = std::shared_ptr<Open>;

  struct Loop {
    enum class Stage : uint8_t { kBeforeAnyCall, kInSteps, kFinished };
    Stage stage{};
    std::optional<Restored> restored{};  // until the point has been passed
    bool has_reached_point = false;
    std::map<std::string, uint64_t> lengths_at_save{};  // if that was by hand
    std::array<uint64_t, 2> latest_saves{};             // their numbers; the later one may be unfinished
    int saves_since_restore = 0;
  };

  // A noted file that was not open at the point.
  struct Awaited {
    DeclaredNote note;
    uint64_t loop = 0;
  };

  void locked(const char* doing, FunctionRef<void()> work);
  bool has_made(const std::string& name) const;
  void judge_ending(const Open& open);
  void follow_rejoin();
  Loop& enter(uint64_t loop);
  std::vector<OpenPointer> open_files() const;
  OpenPointer open_file_of(int descriptor) const;
  void flush_open_files();
  void warn_of_own_disk(Agent& agent, const std::string& name);
  void take_names_again();

  void close_file(const OpenPointer& open);
  // `is_kept` if a side file has its bytes.
  void record_as_closed(Open& open, bool is_kept);
  void close_released_files();
  // Each file draws one at most.
  std::string warning_of(const std::string& name, FileDoubt doubt);
  std::vector<std::string> mark_late_writes(Loop& loop);
  void mark_end(const OpenFile& file, const Loop& loop);
  std::optional<DeclaredNote> complete(Open& open);
  void look_for_compressors();
  void save_open_file(Open& open, uint64_t loop, DeclaredSave& save);
  bool is_any_loop_in_steps() const;
  bool may_go_back_to(uint64_t first_save, uint64_t end) const;
  void confirm_doubts();
  void drop_links();
  void remove_side_files();

  // In going_back.cc.
  void require_version(const std::string& name, const DeclaredNote& note, Progress progress);
  void take_closed_back_early(Restored& restored, Progress progress);
  void flush_for_going_back();
  static bool has_later_save(Open& open, uint64_t loop, const DeclaredNote& note, Progress progress);
  void take_all_back(uint64_t loop, Restored& restored, bool spares_later_saves, Progress progress);
  void take_back(Open& open, uint64_t loop, DeclaredNote& note, Progress progress);
  void count_as_closed(const OpenPointer& open);
  void take_back_unnoted(Open& open, uint64_t loop, NotesByName& notes, Progress progress);
  void take_back_closed(const std::string& name, uint64_t loop, const DeclaredNote& note, Progress progress);
  void take_back_removed(const OpenPointer& open, const DeclaredNote& note);
  std::optional<Version> version_for(Open& open, DeclaredNote& note, Progress progress);
  void make_up_for_point(Open& open, uint64_t loop, DeclaredNote note, Progress progress);
  void make_up_for_points(Open& open);
  void look_for_repeated_lines(uint64_t loop, const Restored& restored);
  void resume_late(Open& open);
  bool is_before_first_step_of_restart() const;
  void judge_unopened(uint64_t loop);

  std::recursive_mutex& mutex_;
  Doubts& doubts_;
  Incarnation incarnation_ = 0;
  pid_t process_ = 0;  // a forked child has no part in them
  std::map<std::string, OpenPointer> open_;
  std::map<int, std::string> names_;    // by descriptor
  std::map<int, std::string> streams_;  // opened, but no regular files, and so only added
  ClosedFiles closed_;
  std::map<std::string, Awaited> awaited_;
  std::map<std::string, FileFacts> facts_at_restore_;  // of those that are this rank's unless another opens them
  FileDoubts provisional_doubts_;  // they hold from the next save or ending, unless the file has gone back by then
  AddedFiles added_;
  Versions versions_;
  std::map<uint64_t, Loop> loops_;
  uint64_t saves_ = 0;
  std::set<uint64_t> saves_of_closed_objects_;  // outermost ones, whose checkpoints may live on in a directory
  std::set<std::string> inherited_;  // from another number of ranks, so their side files are this one's to remove
  std::set<std::string> warned_of_;
  bool has_begun_a_loop_ = false, has_had_calls_ = false, is_only_rank_ = false;
  bool has_left_a_loop_ = false;  // unfinished
  bool is_work_done_ = false;     // so no restart follows
  bool has_put_back_ = false, has_warned_of_own_disk_ = false;
};

}  // namespace halyard::checkpoint
