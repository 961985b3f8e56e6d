// What one rank knows of the undeclared files. Events, looks and restores go in, and notes and stories come out. It
// makes no system call, so that a model can drive it.
#pragma once

#include <set>
#include <span>
#include <unordered_map>
#include <utility>

#include "base/function_ref.h"
#include "checkpoint/files/saved_history.h"

namespace halyard::checkpoint {

// The files as they are now.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Stamp stamp_of(const std::string& name) = 0;
  // Or 0 if it cannot be read cheaply and harmlessly.
  virtual uint64_t digest_of(const std::string& name) = 0;
  // Whether any change after `at` gives it another stamp. It has had this one since `seen_at`. Both are steady times.
  virtual bool is_settled(const std::string& name, const Stamp& stamp, int64_t seen_at, int64_t at) = 0;
  virtual bool is_older_than(const std::string& name, const Stamp& stamp, const WorkStart& start) = 0;
  // As local_machine_of.
  virtual uint64_t machine_of(const std::string& name) = 0;
  virtual bool is_elsewhere(const WatchNote& note, const Stamp& found) = 0;
  // The inode of the folder in which the process began.
  virtual uint64_t own_folder() = 0;
  virtual int64_t steady_time() = 0;
};

// One that is open for writing, or mapped.
struct HeldFile {
  std::string name;
  Stamp stamp{};
  uint64_t offset = 0;
  bool appends = false, is_unflushed = false, is_mapped = false;
};

// The new name gets what the old one had, so that has been read. Only the new one is replaced.
void for_each_part_of_move(const FileEvent& move, FunctionRef<void(const FileEvent&)> visit);

// One that this rank has changed, and that is there.
struct WrittenFile {
  std::string name;
  bool is_of_steps = false;  // this life has changed it since its first step
  bool was_there = false;    // before this life touched it
};

class FileHistory {
 public:
  // `machine` stands for the steady clock that times the events.
  FileHistory(FileSystem& files, uint64_t machine) : file_system_(files), machine_(machine) {}

  // Before any event, and again whenever the process rejoins its job.
  void begin_life(uint64_t life, bool has_gone_back, WorkStart start);
  bool has_begun() const { return era_.life != 0; }
  void on_event(const std::string& name, const FileEvent& event);
  // After the events of the files that it had.
  void on_folder_moved(const std::string& from, const FileEvent& event);
  // Takes in what no event tells. All events so far must have been given.
  void look(std::span<const HeldFile> held, uint64_t tick);
  void leave_out(const std::string& name);

  // What is changed from `tick` on belongs to that loop's steps.
  void begin_steps(uint64_t loop, uint64_t tick);
  bool is_running(uint64_t loop) const { return first_ticks_.contains(loop); }
  void end_steps(uint64_t loop) { first_ticks_.erase(loop); }
  // The program has come to the point of a save that it has restored. That of a save by hand is not known exactly.
  void skip(const SavedHistory& saved, uint64_t tick, bool is_by_hand);
  // Just after a look.
  SavedHistory save(uint64_t loop, uint64_t tick);

  bool has_gone_back() const { return has_gone_back_; }
  uint64_t life() const { return era_.life; }
  // Some events have been missed.
  void note_blindness() { lacks_files_ = true; }
  // What the stories of other ranks depend on.
  struct Habits {
    bool lacks_files = false;
    std::vector<uint64_t> thinned;  // sorted. See SavedHistory.
  };
  Habits habits() const { return {!finds_all_noted_, {thinned_.begin(), thinned_.end()}}; }
  void for_each_story(const Habits& of_all_ranks, FunctionRef<void(const std::string& name, Story story)> visit);
  std::optional<Stamp> first_stamp_of(const std::string& name) const;
  // The names of the files that this life has changed or declared, but for private ones.
  std::vector<std::string> outputs() const;
  bool knows_of(const std::string& name) const { return noted_.contains(name); }
  bool was_emptied(const std::string& name) const;  // in this life
  // For an event that is yet to be given.
  bool removes_anothers(const std::string& name, const FileEvent& event) const;
  bool writes_anothers(const std::string& name, const FileEvent& event) const;
  bool is_left_out(const std::string& name) const;
  // The tick at which it was made, if its name is this life's own.
  std::optional<uint64_t> private_since(const std::string& name) const;
  // Whether skipped steps had written a file under such a name, which was still there at their save.
  bool has_lost_a_private_file() const { return has_lost_a_private_file_; }
  // As of the latest look. Of the files that are written once, only the first are among them.
  std::vector<WrittenFile> written_files() const;
  // The closed files that steps have added to or changed in place since the last call, which a save is to sync.
  std::set<std::string> take_updated() { return std::exchange(updated_, {}); }
  // Those that an earlier job has saved, and that this one has not found.
  const std::set<std::string>& taken_away() const { return taken_away_; }
  // Files that a restart might put in doubt, as far as one rank can tell.
  FileDoubts risks() const;
  void forget_risks() { risks_.clear(); }

 private:
  // It may be written with no event.
  struct Writable {
    Stamp stamp;
    uint64_t offset = 0;
    uint64_t tick = 0;  // of its opening, or 0 if a look has found it open
    bool appends = false, is_surely_seen = false;
  };
  struct File {
    WatchNote note;
    Story story;
    std::optional<Writable> writable;
    std::optional<FileEvent::How> first_call;  // in this life
    Stamp first_found;
    uint64_t first_tick = 0, first_era = 0, changed_tick = 0;
    uint64_t length_at_append = 0;
    enum class Use : uint8_t { kPlain, kReadBack, kRemoved, kThinned } use = Use::kPlain;
    bool is_restored = false, is_first_moved = false, has_links = false, is_mapped = false;
  };

  File& touch(const std::string& name, const FileEvent& event);
  void on_read(const std::string& name, File& file, const FileEvent& event);
  void on_whole(const std::string& name, File& file, const FileEvent& event);
  void on_update(const std::string& name, File& file, uint64_t tick, bool appends, uint64_t length);
  void on_written_over(const std::string& name, File& file, const FileEvent& event);
  void note_linked_write(const std::string& name, File& file, uint64_t tick);
  void note_change(const std::string& name, File& file, uint64_t tick);
  void settle_writable(const std::string& name, File& file, const Stamp& found, uint64_t tick);
  void refresh(const std::string& name, File& file);
  void settle_stamps();
  void skip_file(const std::string& name, const SavedHistory::File& saved, uint64_t tick, const SavedHistory& all);
  void mark_what_was_emptied(const SavedHistory& saved);
  void note_thinning(const std::string& name);
  void look_for_first_snapshots();
  uint64_t marks_of_comparison(const std::string& name, const WatchNote& note, bool may_be_altered);
  Story story_of(const std::string& name, const File& file);
  void warn(const std::string& name, FileDoubt risk);
  bool has_written(const std::string& name) const;
  bool is_in_steps(uint64_t tick) const;

  FileSystem& file_system_;
  const uint64_t machine_;
  WorkStart start_;
  Era era_;
  bool has_gone_back_ = false, lacks_files_ = false, finds_all_noted_ = true, has_lost_a_private_file_ = false;
  std::unordered_map<std::string, File> files_;
  std::map<uint64_t, uint64_t> first_ticks_;  // of the running loops
  uint64_t first_step_tick_ = UINT64_MAX;     // of this life
  uint64_t tick_after_save_by_hand_ = 0;
  std::set<std::string> noted_, read_, to_look_at_, updated_, cleared_, taken_away_;
  size_t noted_in_set_up_ = 0;
  struct Form {
    std::string first_snapshot;
    uint64_t unnoted = 0;
  };
  std::map<uint64_t, Form> forms_;
  std::set<uint64_t> thinned_;
  std::map<std::string, int64_t> unsettled_;  // and since when each has had its stamp
  std::map<uint64_t, uint64_t> inputs_;
  FileDoubts risks_;
};

}  // namespace halyard::checkpoint
