// Whom an error names when one failure has followed from another.
#include <gtest/gtest.h>

#include "agent/membership_view.h"

namespace halyard {
namespace {

constexpr Rank kLast = 0;
constexpr Rank kFollower = 1;
constexpr Rank kKilled = 2;

TEST(FailedPeer, IsNamedInPlaceOfASurvivorThatHasExitedOnlyInAJobWithRestarts) {
  const std::vector<Endpoint> endpoints(3);
  for (const bool restarts : {false, true}) {
    MembershipView view(endpoints, restarts);
    view.record(Verdict{{kKilled}, HALYARD_CAUSE_SILENT});
    view.record(Verdict{{kFollower}, HALYARD_CAUSE_EXITED});
    EXPECT_NO_THROW(view.check_rank(kLast));
    try {
      view.check_rank(kFollower);
      ADD_FAILURE() << "the check has passed";
    } catch (const Error& error) {
      EXPECT_EQ(error.verdict().process.rank, restarts ? kKilled : kFollower);
    }
  }
}

}  // namespace
}  // namespace halyard
