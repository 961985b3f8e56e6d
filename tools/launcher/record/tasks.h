// The queue of a job of tasks. Task T is world T, and is in Record::worlds from its first placement until it has ended.
#pragma once

#include <limits>
#include <map>

#include "launcher/record/cause.h"

namespace halyard::launcher::record {

// Tasks end nearly in order, so a set of them is a few ranges.
class TaskSet {
 public:
  static constexpr WorldId kNoEnd = std::numeric_limits<WorldId>::max();

  void add(WorldId first, WorldId end);
  void add(WorldId task) { add(task, task + 1); }
  void add(const TaskSet& others);

  bool empty() const { return ends_.empty(); }
  uint32_t size() const;
  bool contains(WorldId task) const { return first_missing(task) != task; }
  WorldId first_missing(WorldId from) const;
  TaskSet within(WorldId first, WorldId end) const;
  TaskSet without(const TaskSet& others) const;
  bool includes(const TaskSet& others) const;
  const std::map<WorldId, WorldId>& ranges() const { return ends_; }
  // Such as "3, 7-9, 12".
  std::string text() const;

  bool operator==(const TaskSet&) const = default;

 private:
  std::map<WorldId, WorldId> ends_;  // of each range, by its first task; no two ranges touch

 public:
  HALYARD_FIELDS(ends_)
};

// The tasks that each job has been told to --redo, by the archive::date_of_choice of that.
struct Redos {
  std::map<uint64_t, TaskSet> by_date;
  HALYARD_FIELDS(by_date)

  void add(const Redos& others);
  TaskSet unknown_to(const Redos& others) const;
  // Zero if it has never been redone.
  uint64_t latest_date_of(WorldId task) const;
  bool operator==(const Redos&) const = default;
};

// What is known of some done tasks. A redo takes it all back.
struct TaskMarks {
  // These two are kept with the list of done tasks.
  TaskSet in_doubt;         // a restart may have spoilt a file
  TaskSet with_own_inputs;  // the program has declared some
  // These are what the hosts of one job have found, of earlier jobs' tasks.
  TaskSet without_inputs;  // the survey had declared none
  TaskSet checked;         // their own inputs are the same
  TaskSet changed;
  HALYARD_FIELDS(in_doubt, with_own_inputs, without_inputs, checked, changed)

  void add(const TaskMarks& others);
  TaskMarks without(const TaskSet& tasks) const;
  TaskMarks of(const TaskSet& tasks) const;
  bool includes(const TaskMarks& others) const;
  bool operator==(const TaskMarks&) const = default;
};

// Each of these tasks has been done since all of those redos. The list says nothing of a task whose redo it has missed.
struct DoneTasks {
  TaskSet done;
  Redos redos{};
  TaskMarks marks{};
  // The date of the job that began the survey with no list. It is 0 before that, and in the lists of 0.3.0.
  uint64_t began = 0;
  bool began_empty = false;  // the disks had no checkpoint either, so none of an earlier run is this survey's
  HALYARD_FIELDS(done, redos, marks, began, began_empty)

  bool is_blank() const { return began == 0 && done.empty(); }
  // The user has started afresh while a disk was away, so one of the two no longer holds.
  bool is_of_other_start(const DoneTasks& others) const {
    return began != others.began && !is_blank() && !others.is_blank();
  }
  TaskSet since(const Redos& known) const { return done.without(known.unknown_to(redos)); }
  void add(const DoneTasks& others);
  bool empty() const { return is_blank() && redos.by_date.empty() && marks == TaskMarks(); }
  bool operator==(const DoneTasks&) const = default;
};

// A task is done if the status is 0, and is otherwise given up.
struct TaskEnding {
  WorldId task = 0;
  Cause cause;
  bool is_in_doubt = false;  // these two are as in TaskMarks
  bool has_own_inputs = false;
  HALYARD_FIELDS(task, cause, is_in_doubt, has_own_inputs)
};

struct Tasks {
  uint32_t count = 0;  // zero in a job without tasks
  Rank ranks = 0;      // of each
  WorldId next = 0;    // every task before this one has begun, or was done by an earlier job
  TaskSet done;
  TaskSet failed;
  std::vector<TaskEnding> failures;  // the latest ones
  TaskSet done_beyond;               // from `count` on, by earlier jobs; this one only hands them on
  TaskSet inherited;                 // those of `done` that earlier jobs have done
  TaskSet reopened;                  // before `next`, but yet to begin, since a redo has come to light
  Redos redos;
  bool has_own_redo = false;  // this job's is among those
  TaskMarks marks;
  uint64_t began = 0;  // these two are as in DoneTasks
  bool began_empty = false;
  bool has_begun_here = false;  // so it takes no list of another start, whatever its date
  HALYARD_FIELDS(count, ranks, next, done, failed, failures, done_beyond, inherited, reopened, redos, has_own_redo,
                 marks, began, began_empty, has_begun_here)

  // The first from that one on that is yet to begin, or at least `count`.
  WorldId first_unbegun(WorldId from) const;

  // What the disks are to note.
  TaskSet ever_done() const;
  DoneTasks list() const { return {ever_done(), redos, marks, began, began_empty}; }
  // No checkpoint of the survey has a lower Stamp::run, which is a date too.
  uint64_t first_run() const { return began_empty ? began : 0; }
  // What an earlier job's record of done tasks adds to this one. A task that has begun again is left to finish.
  DoneTasks news_in(const DoneTasks& found) const;
  void take_up(const DoneTasks& news);
};

}  // namespace halyard::launcher::record
