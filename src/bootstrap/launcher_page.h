// What a launcher tells the ranks of one incarnation while they run. It lies in a page that only the launcher writes.
// The words of grid_cuts.h follow it.
#pragma once

#include <atomic>
#include <cstdint>

namespace halyard {

struct LauncherPage {
  // If it is not zero, every checkpoint loop is to save, report kStanding with this number, and stand still until the
  // number changes or the incarnation is closed. Hosts learn of a move at slightly different times.
  std::atomic<uint64_t> move = 0;
  std::atomic<uint32_t> closed = 0;     // the incarnation is over, and its processes will be ended
  std::atomic<uint32_t> suspended = 0;  // the launcher has stopped every rank of the job, or has just continued them
  std::atomic<uint32_t> cut_off = 0;    // the keepers cannot be reached, so a wait for the store is to fail
  // Output may be waiting on this machine. A rank that is to save reports kAwaitsOutput, and waits until a round is
  // done that had not begun before.
  std::atomic<uint32_t> holds_output = 0;
  std::atomic<uint64_t> output_rounds_begun = 0;
  std::atomic<uint64_t> output_rounds_done = 0;
  std::atomic<uint32_t> has_lost_output = 0;  // some of a round that is done could not be written
  std::atomic<uint32_t> has_held_output = 0;  // or may still be in the buffer of a wrapper's filter
  std::atomic<uint32_t> ended_by_move = 0;    // the job has no restarts, and has ended instead; `move` stays as it is
  // The ranks have been let in for an early set-up, and those of an earlier incarnation may still be running.
  std::atomic<uint32_t> has_stragglers = 0;
  std::atomic<uint32_t> is_resized = 0;  // the job has other ranks or cuts than it was started with
  std::atomic<uint64_t> launch = 0;      // a digest of the rendezvous and the command, or 0 if there is no rendezvous
};

// With this a process ends quietly because its incarnation has failed elsewhere. It is EX_TEMPFAIL.
constexpr int kRestartExitStatus = 75;
// A job ends with this in place of 0, if some rank has reported kFileInDoubt. It is EX_DATAERR.
constexpr int kFileInDoubtStatus = 65;

}  // namespace halyard
