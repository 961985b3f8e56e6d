#include "collective/fault/scenario.h"

#include <cstdio>
#include <cstdlib>

namespace halyard::test {
namespace {

// A rank that merely exited would be started again, and the mistake forgotten.
class EndTheJob : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::printf("WRONG at rank %d: %s:%d: %s\n", my_rank(), result.file_name(), result.line_number(), result.message());
    std::fflush(stdout);
    halyard_abort(1);
    std::_Exit(1);
  }
};

int ranks = 0;

}  // namespace

int my_rank() { return std::atoi(std::getenv("HALYARD_RANK")); }
int job_size() { return ranks; }

uint32_t join(const halyard_init_options* options) {
  const halyard_status status = halyard_init(options);
  EXPECT_OK(status == HALYARD_PEER_FAILED && options && options->will_rejoin ? halyard_rejoin() : status);
  return learn_about_the_job();
}

uint32_t learn_about_the_job() {
  uint32_t incarnation = 0;
  EXPECT_OK(halyard_size(&ranks));
  EXPECT_OK(halyard_incarnation(&incarnation));
  return incarnation;
}

}  // namespace halyard::test

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  testing::UnitTest& tests = *testing::UnitTest::GetInstance();
  delete tests.listeners().Release(tests.listeners().default_result_printer());
  tests.listeners().Append(new halyard::test::EndTheJob);
  if (RUN_ALL_TESTS() != 0 || tests.successful_test_count() != 1) return 1;
  std::printf("rank %d passed\n", halyard::test::my_rank());
}
