#include <cstdio>
#include <cstdlib>

#include "support/job.h"

namespace halyard::test {
namespace {

int own_rank = -1;
int ranks = 0;

void require(halyard_status status, const char* what) {
  if (status == HALYARD_OK) return;
  std::fprintf(stderr, "rank %d: %s: %s\n", own_rank, what, halyard_last_error()->message);
  std::_Exit(1);
}

// Keeps the ranks in the same test. The first failure ends the job, since the others may be waiting for that rank.
class InStep : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::fprintf(stderr, "rank %d: %s:%d: %s\n", own_rank, result.file_name(), result.line_number(), result.message());
    halyard_abort(1);
    std::_Exit(1);
  }
  void OnTestEnd(const testing::TestInfo& test) override { require(halyard_barrier(HALYARD_WORLD), test.name()); }
};

}  // namespace

int my_rank() { return own_rank; }
int job_size() { return ranks; }

void begin_another_job() {
  require(halyard_finalize(), "halyard_finalize");
  require(halyard_init(nullptr), "halyard_init");
}

}  // namespace halyard::test

int main(int argc, char** argv) {
  using namespace halyard::test;
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  testing::InitGoogleMock(&argc, argv);
  require(halyard_init(nullptr), "halyard_init");
  require(halyard_rank(&own_rank), "halyard_rank");
  require(halyard_size(&ranks), "halyard_size");

  testing::TestEventListeners& listeners = testing::UnitTest::GetInstance()->listeners();
  if (own_rank != 0) delete listeners.Release(listeners.default_result_printer());
  listeners.Append(new InStep);
  const int status = RUN_ALL_TESTS();
  require(halyard_finalize(), "halyard_finalize");
  return status;
}
