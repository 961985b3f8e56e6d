// One seeded run: faults for a while, then none, after which the job must finish.
#pragma once

#include <cstdint>

namespace halyard::sim {

enum class Weather {
  kCalm,        // short pauses and full links, which must restart nothing
  kFullLink,    // one launcher is starved for minutes, which must cost its host only if no link is full
  kMoves,       // drains, notices and spares, which must use no restart
  kUnsaved,     // a slow host and guests must stay while the ranks do not save, but a drained host must go
  kShutdown,    // every machine has notice, and the job must end with its status
  kCut,         // a minority is cut off for good, in stages and perhaps one way, and the rest must go on
  kLostLeader,  // which must be replaced by one election
  kTogether,    // several hosts go at once, which must cost little more than one
  kEarlyLoss,   // a host goes just after the founding, and a spare must make up the majority
  kStorm,       // everything
  kApart,       // tasks, with everything done to a minority, which must restart no task of the others
  kTaskStorm,
  kStopped,    // launchers are stopped while their ranks step, finalize and work on, and those must end in time
  kReturning,  // a cut heals just before the job ends, and those who were behind it must learn how it did
};

// With `hosts` zero, the seed chooses. Throws if an invariant is broken. Returns false if the faults took a majority of
// the keepers for good, so that only safety could be checked.
bool run_trial(Weather weather, uint64_t seed, int hosts, bool traces, bool sets_up_early = false);

// The job is resized by hand and by its range, with a fault at some moment of each change. Throws likewise.
bool run_resizing(uint64_t seed, bool traces);

// Runs 100,000 tasks of about a minute on 1,000 hosts with 4,096 slots, for at most so long, and prints the record's
// traffic. Returns the most bits a second of messages that any host has sent, or received.
// With `seconds_between_saves` zero, the tasks keep no checkpoints.
double run_survey(int ranks_per_task, int minutes, int seconds_between_saves);

// One world with four ranks on each host is left alone, saves, and loses a host and then its leader. Prints the
// record's traffic in each of those, and returns the most bits that a keeper has sent, or received, in one second.
double run_traffic(int hosts);

}  // namespace halyard::sim
