// The files that the program has not declared. The library cannot take them back, so it finds out whether going back
// may have harmed them. One thread at a time calls.
#pragma once

#include "checkpoint/files/doubts.h"
#include "checkpoint/files/real_files.h"
#include "checkpoint/files/seen_files.h"
#include "collective/group.h"

namespace halyard::checkpoint {

class FileWatch {
 public:
  using IsDeclared = std::function<bool(const std::string& name)>;
  // It hears of each file or folder that may have been changed.
  using OnTouch = std::function<void(const std::string& name)>;
  FileWatch(Doubts& doubts, IsDeclared is_declared, OnTouch on_touch);

  // The process has joined its job, or has rejoined it.
  void begin_life(const Launch& launch);
  void take_log();
  // From now on, even once it is closed.
  void leave_out(const std::string& name) { history_.leave_out(name); }

  // `open` is as from see_files, just after a flush. All the members of a loop make the same calls, in the same order.
  void start_loop(uint64_t loop, std::span<const SeenFile> open);
  // The loop is at the point of the save that it has restored.
  void skip(uint64_t loop, const SavedHistory& saved, bool is_by_hand, std::span<const SeenFile> open);
  // It adds the closed files that are to be synced too.
  SavedHistory save(uint64_t loop, std::vector<SeenFile>& open);
  void look(std::span<const SeenFile> open);
  void end_loop(uint64_t loop);

  // Whether a step has removed or renamed a file that this process had not written.
  bool has_removed_anothers() const { return has_removed_anothers_; }
  // Whether it has opened for writing a file that was there already.
  bool has_written_anothers() const { return has_written_anothers_; }
  bool has_gone_back() const { return history_.has_gone_back(); }
  // Collective over the whole job, unless `world` is null. It adds to the doubts.
  void judge(Group* world, bool is_over);
  // Of what a restart would do to some file that has had none yet, or empty.
  std::string next_warning(std::span<const SeenFile> open);

  // A rehearsal compares the files that the process has changed, wherever they lie.
  void tell_rehearsal();

  std::vector<WrittenFile> written_files() const { return history_.written_files(); }
  bool was_emptied(const std::string& name);
  std::optional<Stamp> first_stamp_of(const std::string& name);

 private:
  // The latest that is known of a child.
  struct Start {
    int64_t time = 0;
    std::string program;  // unless the children's library has entered it
  };

  void on_event(FileEvent event, const std::string& path);
  void on_start(const FileEvent& event, const std::string& program);
  void on_move(const FileEvent& event, const std::string& from, const std::string& to);
  bool is_private(const std::string& name) const;
  void add_mapped_files(std::vector<HeldFile>& held);
  void find_unwatched_children();
  void warn_of_files_taken_away(std::span<const uint64_t> thinned);
  void note_blindness();
  void doubt_what_was_unwatched();

  Doubts& doubts_;
  const IsDeclared is_declared_;
  const OnTouch on_touch_;
  RealFiles files_;
  FileHistory history_{files_, number_of_boot()};
  std::map<std::string, uint64_t> private_names_;  // of folders and renamed files, each with the tick of its making
  std::set<std::string> mapped_;
  std::map<pid_t, Start> starts_;
  std::set<std::string> unwatched_;  // programs, and kNameOfUnwatchedFiles
  std::set<std::string> warned_of_;
  bool has_had_a_loop_ = false, has_removed_anothers_ = false, has_written_anothers_ = false;
};

}  // namespace halyard::checkpoint
