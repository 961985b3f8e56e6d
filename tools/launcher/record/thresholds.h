// The record's tuned numbers. journal/the-record.md has the measurements.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace halyard::launcher::record {

// Odd. If a tenth of a large job's hosts go at random, most of these do less than once in a hundred million times.
constexpr size_t kMostKeepers = 31;

// Two hosts have no majority without each other. So they start no rank until a spare that was waiting has its vote.
constexpr Duration kLongestWaitForVote = 5s;

// A survivor has its error as soon as its launcher sees the closing, and then this long to act on it.
constexpr Duration kGraceBeforeRestart = 1500ms;

// A lost leader is replaced well within the leases that it gave, and before the ranks' verdict on its host comes.
constexpr Duration kLeadInterval = 200ms;
constexpr Duration kCarriedLeadLasts = 300ms;  // a courier sends a batch more often
constexpr Duration kProposalRetry = 50ms;
constexpr Duration kLeaderSilence = 650ms;  // three messages in a row are missing
constexpr Duration kElectionStagger = 50ms;
constexpr Duration kSupportBinds = 150ms;  // less than a round
constexpr Duration kLeaderGivesUp = 1s;    // one that is heard and hears nothing would otherwise block every election

constexpr Duration kReportInterval = 250ms;         // a pause of 1.5 s then stays within a silence of 2 s
constexpr Duration kReportIntervalPerHost = 100us;  // the leader gets at most 10,000 a second, or about 1 Mbit/s
constexpr Duration kCallHeldBack = 200ms;           // by a courier, for more to come
constexpr Duration kUrgentCallHeldBack = 15ms;
constexpr Duration kAnswerOverdue = 750ms;
constexpr Duration kPlanInterval = 25ms;              // when no report changes, for the planner's deadlines
constexpr Duration kPlanIntervalBeforeRelease = 2ms;  // every new rank waits for the end of a lost host's lease
constexpr Duration kPlanGapPerHost = 10us;    // a plan looks at every host, and should not fill the leader's core
constexpr Duration kNewsHeldBack = 20ms;      // from those who are not keepers, while more versions are on their way
constexpr Duration kBetweenWholeCopies = 1s;  // to one launcher
constexpr size_t kEntriesKept = 256;          // a launcher that is further behind gets a whole copy
constexpr size_t kAnswersKept = 256;          // departures, and refusals

// The leader's ranks set a calm job's pace if it plans too often. See journal/restart-timeline.md.
constexpr Duration kCalmPlanIntervalPerHost = 250us;
constexpr Duration kLongestPlanInterval = 125ms;

// A new job's reports list every checkpoint on the hosts' disks. These two add up to less than the longest message.
constexpr size_t kFullBatchBytes = size_t{2} << 20;
constexpr size_t kLongestReportOrEntry = size_t{12} << 20;

// A host that has just been cut off, or paused, gets this long to answer a roll call or a new leader.
constexpr Duration kRollCall = 500ms;
// One that has been silent for the failure timeout gets less once the ranks too have missed a host, if a spare is free.
// The new ranks can then connect while its lease runs out.
constexpr Duration kRollCallAfterVerdict = 100ms;
constexpr Duration kToFindNewLeader = 1s;
constexpr Duration kForBetterAccount = 500ms;  // when only the consequences of a failure have been reported
constexpr Duration kClockMargin = 20ms;        // for clocks' rates, and for a launcher to act on the end of its lease
constexpr Duration kToBatchMoves = 1s;         // spares tend to come together, and each move restarts everyone
constexpr Duration kLongestStandstill = 10s;  // of some ranks, while others that may be waiting for them have not saved
constexpr Duration kFirstBackOff = 100ms;     // before the third restart in a row; it then doubles
constexpr Duration kLongestBackOff = 1s;
// A host gives up its ranks after so many failed starts in a row. One that began the job gets more before they crowd
// the others.
constexpr size_t kFailedStartsToYield = 2;
constexpr size_t kFailedStartsToCrowd = 5;
// Saves that no restart takes up earn a program only so many restarts beyond --restarts, and only so many for its own
// errors. A kill may be an accident, or the kernel's answer to the same want of memory each time.
constexpr uint64_t kRestartsOnTrust = 20;
constexpr uint64_t kErrorsOnTrust = 2;

// After so many hosts were wrongly taken for overdue, the patience is beyond the time to a verdict.
constexpr uint32_t kMostFalseAlarms = 2;
constexpr Duration kFalseAlarmsKept = 600s;

// Ranks that are cut off all together notice nothing, and must stop all the same. So where the keepers could go on
// without them, a full link may starve a lease only for this long, and their restart waits as much longer.
constexpr Duration kWatchedBeyondLease = 7s;

// A task that was lost takes a later one's slots once no task has ended for this long.
constexpr Duration kBeforeTakingSlots = 10s;
// The tasks that end within this time share one entry. At 1,000 hosts it idles a slot for 0.1 s at most.
constexpr Duration kTaskEntryGapPerHost = 100us;
// A host on which so many tasks in a row have failed is given no other for a while.
constexpr uint32_t kBlamesBeforeRest = 3;
constexpr Duration kFirstRest = 1s;
constexpr uint32_t kRestDoublings = 9;

struct Timing {
  Duration failure_timeout = 2s;   // HALYARD_FAILURE_TIMEOUT, or HALYARD_REJOIN_TIMEOUT if that is off
  Duration startup_timeout = 60s;  // how long a world waits for room, and a move for its checkpoint
  bool notices_silence = true;     // HALYARD_FAILURE_TIMEOUT is not off
};

// The times that depend on the settings and on the size of the job.
struct Periods {
  Periods(const Timing& timing, HostIndex hosts)
      : report(std::max(kReportInterval, hosts * kReportIntervalPerHost)),
        held_back(hosts > kMostKeepers ? kCallHeldBack : 0s),
        silence(std::max<Duration>(timing.failure_timeout, 2s) + report - kReportInterval + held_back),
        startup(timing.startup_timeout),
        ranks_timeout(timing.notices_silence ? timing.failure_timeout : 0s) {}

  Duration report;
  Duration held_back;  // zero if every host calls the leader itself
  Duration silence;    // after this a host may be lost
  Duration startup;
  Duration ranks_timeout;  // of their own detector, or zero
  // Two reports in a row are missing. Its shards may be rebuilt elsewhere, which fails nobody.
  Duration overdue = silence * 3 / 8 + report - kReportInterval + held_back;
  Duration all_have_called = report * 3 / 2 + 5 * held_back;  // a new leader
  Duration unwatched_silence = silence + 400ms;  // it is lost, and those who wait for it still hear so within 3 s
  Duration lease = silence - held_back + 1s;
  Duration spare_silence = silence + 3s;
  Duration unproven_start = silence + 8s;  // for ranks that have met to connect, if one of their hosts is new
  Duration long_silence = silence + 18s;   // it is lost though no rank complains, as when only its launcher has stopped
};

}  // namespace halyard::launcher::record
