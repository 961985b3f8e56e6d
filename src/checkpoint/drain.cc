#include "checkpoint/drain.h"

#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

void count_checkpointing(Bootstrap& bootstrap, bool starts) {
  static std::mutex mutex;
  static int objects = 0;
  const std::lock_guard lock(mutex);
  objects += starts ? 1 : -1;
  if (objects == (starts ? 1 : 0)) bootstrap.report_checkpointing(starts);
}

std::vector<bool> agree_on_leavers(Session& session) {
  const Group& group = session.group();
  const Member self = group.members().self();
  std::vector<uint64_t> bitmap((group.members().size() + 63) / 64);
  if (group.agent().bootstrap().move_requested()) bitmap[self / 64] = uint64_t{1} << self % 64;
  Messenger(session, true).reduce(Topic::kLeavers, bitmap, [](uint64_t a, uint64_t b) { return a | b; });

  std::vector<bool> leaving(group.members().size());
  for (size_t member = 0; member < leaving.size(); ++member) leaving[member] = bitmap[member / 64] >> member % 64 & 1;
  return leaving;
}

// A request that comes only now is answered too. Otherwise two groups that each noticed a different one of two drains
// would keep both launchers waiting.
void wait_for_leavers(Session& session) {
  Agent& agent = session.group().agent();
  for (bool has_reported = false;;) {
    if (!has_reported && agent.bootstrap().move_requested()) {
      agent.bootstrap().report_ready_to_move();
      has_reported = true;
    }
    try {
      agent.waits().wait_for([] { return false; }, [&] { session.check(); }, {Activity::kReplacement, {}},
                             now() + kPollPeriod);
    } catch (const Error& error) {
      if (error.status() != HALYARD_TIMED_OUT) throw;
    }
  }
}

}  // namespace halyard::checkpoint
