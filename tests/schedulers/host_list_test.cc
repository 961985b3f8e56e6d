#include <gmock/gmock.h>

#include "base/error.h"
#include "launcher/slurm.h"

namespace halyard {
namespace {

using testing::ElementsAre;

TEST(SlurmHostList, ExpandsRangesAndKeepsTheirPadding) {
  EXPECT_THAT(expand_host_list("login,c[08-10,15]-ib,x7", 9),
              ElementsAre("login", "c08-ib", "c09-ib", "c10-ib", "c15-ib", "x7"));
  EXPECT_THAT(expand_host_list("r[1-2]n[9-10]", 9), ElementsAre("r1n9", "r1n10", "r2n9", "r2n10"));
}

TEST(SlurmHostList, StopsAtTheNumberAskedFor) {
  EXPECT_THAT(expand_host_list("a[1-4000000000],b", 2), ElementsAre("a1", "a2"));
}

TEST(SlurmHostList, RefusesAMalformedList) {
  for (const char* list : {"a[1-", "a[x]", "a]1["}) EXPECT_THROW(expand_host_list(list, 3), Error) << list;
}

}  // namespace
}  // namespace halyard
