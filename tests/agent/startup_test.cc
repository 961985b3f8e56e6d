#include <sys/wait.h>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

void expect_every_call_refused(const char* words) {
  uint64_t word = 0;
  int number = 0;
  void* pointer = nullptr;
  halyard_context context = nullptr;
  const halyard_strides strides{8, {1, 1}, {}, {}};
  for (const halyard_status status : {
           halyard_rank(&number),
           halyard_size(&number),
           halyard_connect(&number, 1),
           halyard_counter("waits", &word),
           halyard_alloc(8, 0, &pointer),
           halyard_context_create(&context),
           halyard_put(kDefault, &word, &word, 8, 0),
           halyard_put_signal(kDefault, nullptr, nullptr, 0, &word, 1, HALYARD_SIGNAL_ADD, 0),
           halyard_put_strided(kDefault, &word, &word, &strides, nullptr, 0, HALYARD_SIGNAL_ADD, 0),
           halyard_get(kDefault, &word, &word, 8, 0),
           halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &word, 8, 1, 0, nullptr, 0),
           halyard_fence(kDefault),
           halyard_quiet(kDefault),
           halyard_wait(&word, HALYARD_EQ, 0, nullptr, nullptr),
           halyard_test(&word, HALYARD_EQ, 0, nullptr, &number, nullptr),
           halyard_barrier(HALYARD_WORLD),
           halyard_abort(1),
           halyard_finalize(),
       })
    EXPECT_STATUS(status, HALYARD_NOT_STARTED);
  EXPECT_THAT(last_message(), testing::HasSubstr(words));
  EXPECT_EQ(word, 0U);
}

TEST(Startup, ACallBeforeInitOrAfterFinalizeIsRefused) {
  in_a_fresh_process("", [] {
    expect_every_call_refused("halyard_init");
    ASSERT_OK(halyard_init(nullptr));
    ASSERT_OK(halyard_finalize());
    expect_every_call_refused("halyard_finalize");
  });
}

// An exit handler that calls halyard_finalize is the usual way for this to happen.
TEST(Startup, ACallInAForkedChildIsRefusedAndLeavesTheParentsJobAlone) {
  for (const Route& route : {kShm, kTcp}) {
    ForkedJob job(2, route.settings);
    job.run([](int rank) {
      auto* word = allocate<uint64_t>(1);
      const pid_t child = fork();
      if (child == 0) {
        alarm(20);
        ASSERT_STATUS(halyard_put_signal(kDefault, nullptr, nullptr, 0, word, 10, HALYARD_SIGNAL_ADD, 1 - rank),
                      HALYARD_NOT_STARTED);
        expect_every_call_refused("forked from a rank");
        EXPECT_STATUS(halyard_init(nullptr), HALYARD_NOT_STARTED);
        _exit(0);
      }
      int status = -1;
      ASSERT_EQ(waitpid(child, &status, 0), child);
      EXPECT_EQ(status, 0);
      signal_to(1 - rank, word);
      ASSERT_OK(halyard_barrier(HALYARD_WORLD));
      EXPECT_EQ(std::atomic_ref(*word).load(), 1U);
    });
  }
}

TEST(Startup, AMalformedSettingIsNamedAndCanBePutRight) {
  in_a_fresh_process("HALYARD_HEAP_SIZE=plenty", [] {
    ASSERT_STATUS(halyard_init(nullptr), HALYARD_BAD_SETTING);
    EXPECT_THAT(last_message(), testing::ContainsRegex("HALYARD_HEAP_SIZE.*plenty"));
    unsetenv("HALYARD_HEAP_SIZE");
    ASSERT_OK(halyard_init(nullptr));
    ASSERT_OK(halyard_finalize());
  });
}

TEST(Startup, TheOptionsSetTheHeapsSizeAndAHeapThatCannotBeIsAnError) {
  in_a_fresh_process("", [] {
    halyard_init_options options{};
    ASSERT_STATUS(halyard_init(&options), HALYARD_INVALID_ARGUMENT);
    for (const size_t impossible : {size_t{1} << 60, SIZE_MAX - (1 << 20), SIZE_MAX}) {
      options = {.size = sizeof options, .heap_bytes = impossible};
      ASSERT_STATUS(halyard_init(&options), HALYARD_NO_RESOURCES);
    }
    options.heap_bytes = 1 << 20;
    ASSERT_OK(halyard_init(&options));
    char* all = allocate<char>(options.heap_bytes);
    void* more = nullptr;
    EXPECT_STATUS(halyard_alloc(1, 0, &more), HALYARD_HEAP_FULL);
    EXPECT_OK(halyard_put(kDefault, all + options.heap_bytes - 2, "x", 2, 0));
    EXPECT_STATUS(halyard_put(kDefault, all + options.heap_bytes - 1, "x", 2, 0), HALYARD_INVALID_ARGUMENT);
    ASSERT_OK(halyard_finalize());
  });
}

TEST(Startup, FinalizeCompletesWritesThatNobodyQuieted) {
  for (const Route& route : {kTcp, kImpaired}) {
    ForkedJob job(2, route.settings);
    job.start([](int rank) {
      static uint8_t memory[3'000'000];
      ASSERT_OK(halyard_register(memory, sizeof memory));
      halyard_context context = nullptr;
      ASSERT_OK(halyard_context_create(&context));
      const auto source = pattern(rank, sizeof memory);
      ASSERT_OK(halyard_put_nbi(context, memory, source.data(), source.size(), 1 - rank));
      ASSERT_OK(halyard_finalize());
      EXPECT_TRUE(holds_pattern(memory, 1 - rank));
    });
    job.expect_all_to_succeed();
  }
}

}  // namespace
}  // namespace halyard::test
