#include "checkpoint/loop.h"

#include <cstdlib>

#include "checkpoint/files/exit.h"

namespace halyard::checkpoint {

void exit_if_restarting(const Agent& agent) {
  if (!agent.bootstrap().launch().restarts || agent.settings().will_rejoin || !is_incarnation_over(agent)) return;
  flush_streams_and_end([&] {
    agent.bootstrap().report({.kind = Report::Kind::kExiting, .exit_status = kRestartExitStatus}, {});
    std::_Exit(kRestartExitStatus);
  });
}

std::optional<uint64_t> Loop::next(int outcome) {
  if (has_begun_ && phase_ != Phase::kInBody)
    fail(HALYARD_INVALID_ARGUMENT, "this checkpoint object's loop has ended; create another object");
  const bool was_in_body = std::exchange(phase_, Phase::kGivenUp) == Phase::kInBody;
  const std::atomic<uint64_t>& step = checkpoint_.present_step();
  Bootstrap& bootstrap = checkpoint_.group().agent().bootstrap();
  identities_.leave_body(step);
  const std::optional<Error> error = error_of([&] {
    if (!was_in_body) {
      checkpoint_.restore(Checkpoint::Use::kInLoop);
      identities_.enter_body(step, checkpoint_.options(), checkpoint_.stored_object(), checkpoint_.is_from_format_3());
      phase_ = Phase::kInBody;
      has_begun_ = true;
      bootstrap.report({.kind = Report::Kind::kLoopBegun}, {});
    } else if (outcome == HALYARD_OK) {
      checkpoint_.finish();
      phase_ = Phase::kFinished;
      bootstrap.report({.kind = Report::Kind::kLoopEnded}, {});
    }
  });
  if (phase_ == Phase::kInBody) return step;
  if (phase_ == Phase::kFinished) return std::nullopt;

  const Agent& agent = checkpoint_.group().agent();
  if ((error ? error->status() : outcome) == HALYARD_PEER_FAILED && is_incarnation_over(agent)) {
    if (was_in_body) agent.bootstrap().report_milestone(Milestone::kInterrupted, step);
    checkpoint_.interrupt();
    exit_if_restarting(agent);
  }
  checkpoint_.abandon();
  if (error) throw Error(*error);
  return std::nullopt;
}

}  // namespace halyard::checkpoint
