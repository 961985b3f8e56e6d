// Checks the records against the contract in docs/semantics.md. It depends only on the records and the promises, and
// shares no logic with the library or the workers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "check/record.h"

namespace halyard::check {

struct Violation {
  std::string promise;
  std::string text;
};

// How the job answered one fault. Times count from the fault's start.
struct Answer {
  Fault fault;
  std::string_view phase;  // see phase.h
  int answered = 0;        // processes that had to be told, and were
  double slowest = 0;      // leaving out those that were computing or paused themselves
  std::map<std::string, int>
      calls;                       // which calls told them; "recover" counts those that were already in halyard_rejoin
  std::optional<double> replaced;  // when the last rank had joined the next incarnation that ran
  std::optional<double> running_again;
};

struct Judgement {
  uint64_t puts = 0;    // that their receivers read
  uint64_t strips = 0;  // those of exactly 64 KiB
  uint64_t bytes = 0;
  uint64_t matched_batches = 0;  // with both ends on record
  // These show how much of the other promises the run put to the test.
  uint64_t steps = 0;                         // of the stencil load, summed over the ranks
  std::map<std::string, uint64_t> restores;   // by origin, summed over the ranks
  uint64_t restores_that_had_to_succeed = 0;  // by a group that had lost no more than its checkpoint's level allows
  uint64_t clean_drains = 0;                  // with no other fault in the job
  uint64_t disk_errors = 0;                   // summed over the ranks
  uint64_t apart_checks = 0;
  bool ran_out_of_restarts = false;  // so the job had to fail
  std::vector<Violation> violations;
  std::vector<Violation> excused;  // violations but for the waits for the disk of the records
  std::vector<std::string> false_failures;
  std::vector<Answer> answers;
};

struct JudgeOptions {
  // Without the faults there is no saying whether an answer was due, or true.
  bool faults_known = true;
  // How far clocks, and the faults' times, may be out. It never lengthens the 3 s.
  double skew = 0;
  // Whether these are the records of one host, which may have been a spare that was never needed.
  bool may_be_empty = false;
  // Whether the launcher is known to have exited with status 0.
  bool succeeded = false;
};

// The records may be those of some hosts only, and may lack their traffic.
Judgement judge(const Records& records, const JudgeOptions& options);
// The same, and it also finds what the waits for the disk have excused. They are taken out of the records.
Judgement judge_with_and_without_waits(Records& records, const JudgeOptions& options);

// Its parts, each in a file of that name.
void judge_data(const Records& records, Judgement& judgement);
void judge_checkpoints(const Records& records, const JudgeOptions& options, Judgement& judgement);
void judge_disk(const Records& records, const JudgeOptions& options, Judgement& judgement);
void judge_apart(const Records& records, Judgement& judgement);
void judge_answers(const Records& records, const JudgeOptions& options, Judgement& judgement);
void judge_incarnations(const Records& records, const JudgeOptions& options, Judgement& judgement);
void judge_failures(const Records& records, const JudgeOptions& options, Judgement& judgement);

std::string describe(const Process& process);

}  // namespace halyard::check
