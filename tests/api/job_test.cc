#include <numeric>

#include "api/ring.h"

namespace halyard::test {
namespace {

TEST(Job, TellsEachProcessWhoAndWhereItIs) {
  EXPECT_STREQ(getenv("HALYARD_RANK"), std::to_string(my_rank()).c_str());
  uint32_t incarnation = 9;
  EXPECT_OK(halyard_incarnation(&incarnation));
  EXPECT_EQ(incarnation, 0U);
  int host = 9;
  EXPECT_OK(halyard_host_of(job_size() - 1, &host));
  EXPECT_EQ(host, 0);
}

TEST(Job, ConnectsToAnyRanksEvenItselfAndTwice) {
  std::vector<int> everyone(job_size());
  std::iota(everyone.begin(), everyone.end(), 0);
  everyone.push_back(next_rank());
  EXPECT_OK(halyard_connect(everyone.data(), everyone.size()));
  EXPECT_OK(halyard_connect(everyone.data(), everyone.size()));
  EXPECT_OK(halyard_connect(nullptr, 0));
}

TEST(Job, CountsAPutOnThePathThatItsSettingsChose) {
  const bool framed = job_size() > 1 && (getenv("HALYARD_PATHS") || getenv("HALYARD_IMPAIR"));
  const char* name = framed ? "bytes_sent" : "direct_bytes";
  const Symmetric<uint8_t> buffer(50'000);
  const uint64_t before = counter(name);
  ASSERT_OK(halyard_put(kDefault, buffer.data(), pattern(0, buffer.size()).data(), buffer.size(), next_rank()));
  ASSERT_OK(halyard_quiet(kDefault));
  EXPECT_GE(counter(name) - before, buffer.size());
}

}  // namespace
}  // namespace halyard::test
