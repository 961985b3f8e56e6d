// The undeclared files that the steps or their children open and close, so that no save finds them open. One that is
// added to, or written in place, is noted all the same. After going back, its next opening shows whether it was harmed.
// Of those that are written whole, a few stand for all, in case a set-up clears their folder.
#pragma once

#include <map>
#include <vector>

#include "checkpoint/files/open_calls.h"
#include "checkpoint/files/undeclared_files.h"

namespace halyard::checkpoint {

class StepFiles {
 public:
  // Times are in nanoseconds, by the clock that dates files.
  struct GoingBack {
    int64_t at = 0;        // or 0 if this process has not
    int64_t saved_at = 0;  // the latest restored checkpoint, or 0
  };

  // What a restore finds of a file that a saved step has written whole.
  struct Loss {
    bool is_gone = false;
    bool is_by_set_up = false;           // as some rank has seen
    std::optional<Folder> new_folder{};  // or else this has taken the place of its own since the save
    bool is_unexplained = false;         // or else it has gone within one job, and nobody was seen to remove it
  };

  void on_opening(const std::string& name, const Opening& opening, bool is_in_loop, const GoingBack&, FileDoubts&);
  // A restore has gone back to `note`.
  void begin(const std::string& name, const FileNote& note);
  void begin_whole(const std::string& name, const FileNote& note, Loss loss);
  // The checkpoint has found it open, so FileWatch judges it.
  void leave_out(const std::string& name) { files_[name] = {.number = openings_}; }
  // Judges what has been done since each file's first opening.
  void look(FileDoubts& doubts);
  // No step is left that could write a file anew.
  void finish(FileDoubts& doubts);

  // It counts them, so that a loop can tell which came after its first call.
  uint64_t openings() const { return openings_; }
  // Those that a save must note. A note says `is_changed` if more than `openings` had come by the file's latest.
  std::vector<SeenFile> see(uint64_t openings);
  // Whether steps since so many `openings` write this open file from its start and cut it, so that it is as if whole.
  bool is_written_over(const SeenFile& open, uint64_t openings) const;

 private:
  // What going back has found, until the file is judged.
  struct Found {
    uint64_t length = 0;
    std::optional<FileNote> note{};
    std::optional<Opening> opening{};  // the first since
    bool is_after_loop = false;
  };
  struct File {
    std::optional<Found> found;
    std::optional<Opening> first, latest;
    Loss loss{};
    std::optional<Opening> cut{};                          // the latest
    uint64_t cut_number = 0, number_before_no_growth = 0;  // of that, and of one whose next has left it no longer
    uint64_t number = 0;                                   // of the latest opening
    bool is_carried = false, appends = false;
    bool is_whole = false, is_made_here = false;  // by some step, and by one of this process
    bool is_lost = false;                         // unless a step writes it again
    bool is_missing = false;                      // likewise, and unless others of its series go too
    bool awaits_cut = false;                      // steps write it over, so to open it anew is not to write it
    bool is_rewritten = false;                    // by steps, again and again, so no going back can harm it
  };

  static void judge(const std::string& name, File& file, uint64_t length, int64_t written_at, FileDoubts& doubts);
  static void on_cut(const std::string& name, File& file, const Opening& opening, FileDoubts& doubts);
  static bool is_loss_harmless(const std::string& name, const File& file);
  void forget_oldest();
  void see_whole_files(uint64_t openings, std::vector<SeenFile>& seen);
  void note_thinning(const std::string& name);
  void judge_missing(FileDoubts& doubts);

  std::map<std::string, File> files_;
  // A series is the files whose names differ only in their digits. These have lost some while the steps ran.
  std::set<std::string> thinned_;
  uint64_t openings_ = 0;
};

}  // namespace halyard::checkpoint
