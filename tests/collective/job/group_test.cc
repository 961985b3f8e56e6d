#include <atomic>
#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;

int sum_over(halyard_group group, int32_t value) {
  EXPECT_OK(halyard_allreduce(group, &value, &value, 1, HALYARD_INT32, HALYARD_SUM));
  return value;
}

halyard_group everyone(uint64_t tag = 0) { return make_group(ranks_from(0, job_size()), tag); }

void destroy(halyard_group group) { EXPECT_OK(halyard_group_destroy(group)); }

TEST(Group, NeedsOnlyItsMembers) {
  const std::vector<int> ranks = ranks_from(my_rank() % 3, job_size(), 3);
  const halyard_group group = make_group(ranks);
  int size = 0;
  int member = 0;
  int rank = 0;
  EXPECT_OK(halyard_group_size(group, &size));
  EXPECT_OK(halyard_group_member(group, &member));
  EXPECT_OK(halyard_group_rank_of(group, size - 1, &rank));
  EXPECT_EQ(std::tuple(size, member, rank), std::tuple(ranks.size(), my_rank() / 3, ranks.back()));
  for (int round = 0; round < 5 * (1 + my_rank() % 3); ++round) EXPECT_EQ(sum_over(group, round), round * size);
  destroy(group);
}

TEST(Group, RefusesBadArguments) {
  halyard_group group = nullptr;
  const int self = my_rank();
  for (const std::vector<int>& ranks : {std::vector<int>{}, {self, self}, {self, -1}, {self, job_size()}, {self + 1}})
    EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), 0, &group), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_create(nullptr, 1, 0, &group), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_create(&self, 1, 0, nullptr), HALYARD_INVALID_ARGUMENT);
  int rank = 0;
  EXPECT_STATUS(halyard_group_rank_of(HALYARD_WORLD, job_size(), &rank), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_destroy(HALYARD_WORLD), HALYARD_INVALID_ARGUMENT);

  group = make_group({self});
  const Exchange exchange(group, {});
  EXPECT_STATUS(halyard_group_destroy(group), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
  destroy(group);
  EXPECT_STATUS(halyard_group_destroy(group), HALYARD_INVALID_ARGUMENT);
}

// Each new group takes over the memory, and every other one the id, of a group that has streamed data and recovered.
TEST(Group, UsingItOrItsHaloObjectAfterDestructionIsAnError) {
  const halyard_group group = make_group(ranks_from(0, job_size()));
  Exchange exchange(group, torus(group, 100));
  ASSERT_OK(halyard_halo_destroy(exchange.halo()));
  destroy(group);
  // These take the memory and the slots that the destroyed objects had.
  const halyard_group later = make_group(ranks_from(0, job_size()));
  Exchange later_exchange(later, torus(later, 100));

  EXPECT_STATUS(halyard_halo_start(exchange.halo()), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("halo object, or it has been destroyed"));
  EXPECT_STATUS(halyard_halo_destroy(exchange.halo()), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_barrier(group), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("group, or it has been destroyed"));
  EXPECT_STATUS(halyard_recover(group), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_sync(reinterpret_cast<halyard_group>(later_exchange.halo())), HALYARD_INVALID_ARGUMENT);
  int never_set = 0;
  EXPECT_STATUS(halyard_sync(reinterpret_cast<halyard_group>(&never_set)), HALYARD_INVALID_ARGUMENT);

  EXPECT_OK(later_exchange.step(0));
  EXPECT_OK(halyard_halo_destroy(later_exchange.halo()));
  destroy(later);
}

TEST(Group, MembersMayDestroyItAtDifferentTimes) {
  halyard_group old = everyone();
  for (int round = 0; round < 6; ++round) {
    if (my_rank() % 2) destroy(old);
    const halyard_group group = everyone();
    if (my_rank() % 2 == 0) destroy(old);
    EXPECT_EQ(sum_over(group, 1), job_size());
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    ASSERT_OK(halyard_recover(group));
    std::vector<uint8_t> data(70'000);
    if (my_rank() == 0) fill(data.data(), data.size(), round);
    ASSERT_OK(halyard_broadcast(group, data.data(), data.size(), 0));
    EXPECT_TRUE(is_filled(data.data(), data.size(), round));
    old = group;
    if (round % 2) continue;
    destroy(old);
    old = everyone();
  }
  destroy(old);
}

TEST(Group, EachThreadMayHaveItsOwn) {
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 3; ++thread) {
    threads.emplace_back([thread] {
      const halyard_group group = everyone(thread);
      const halyard_group other = everyone(thread);
      Exchange exchange(group, torus(group, 1000));
      for (int step = 0; step < 30; ++step) {
        ASSERT_OK(exchange.step(step * 3 + thread));
        EXPECT_EQ(sum_over(group, step + thread), (step + thread) * job_size());
        if (step != 10 + thread) continue;
        ASSERT_OK(halyard_sync(other));  // or the recovery could fail a member that is still in the reduction
        ASSERT_OK(halyard_recover(group));
      }
      EXPECT_OK(halyard_halo_destroy(exchange.halo()));
      destroy(group);
      destroy(other);
    });
  }
}

TEST(Recover, NeedsNoFailureAndMayBeRepeatedAtOnce) {
  const halyard_group group = everyone();
  for (int round = 0; round < 10; ++round) ASSERT_OK(halyard_recover(group));
  EXPECT_EQ(sum_over(group, 1), job_size());
  destroy(group);
}

TEST(Recover, FailsTheOtherMembersWaitsInThatGroupAlone) {
  auto* never = allocate<uint64_t>();
  const halyard_group group = everyone();
  const int caller = job_size() - 1;
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  if (my_rank() != caller) {
    const halyard_wait_options options{.size = sizeof options, .group = group};
    EXPECT_STATUS(my_rank() % 2 ? halyard_sync(group) : halyard_wait(never, HALYARD_NE, 0, &options, nullptr),
                  HALYARD_PEER_FAILED);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_RECOVERING);
    EXPECT_EQ(halyard_last_error()->rank, caller);
    EXPECT_STATUS(halyard_sync(group), HALYARD_PEER_FAILED);
    int met = 0;
    uint64_t seen = 0;
    EXPECT_OK(halyard_test(never, HALYARD_NE, 0, nullptr, &met, &seen));
  }
  ASSERT_OK(halyard_recover(group));
  EXPECT_EQ(sum_over(group, 1), job_size());
  destroy(group);
  EXPECT_OK(halyard_free(never));
}

// Member 0 keeps going off to recover the parent, and leaves the others in a call on the child.
TEST(Recover, OfAParentInterruptsMakingAndRecoveringAGroupWithinIt) {
  const halyard_group parent = everyone();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group child = nullptr;
  const auto create = [&] { return halyard_group_create_within(parent, ranks.data(), ranks.size(), 0, &child); };
  const auto interrupt = [&](const std::function<halyard_status()>& call) {
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    if (my_rank() == 0)
      std::this_thread::sleep_for(20ms);
    else
      EXPECT_STATUS(call(), HALYARD_PEER_FAILED);
    ASSERT_OK(halyard_recover(parent));
  };

  interrupt(create);
  ASSERT_OK(create());
  EXPECT_EQ(sum_over(child, 1), job_size());
  interrupt([&] { return halyard_recover(child); });
  ASSERT_OK(halyard_recover(child));
  EXPECT_EQ(sum_over(child, 1), job_size());
  destroy(child);
  destroy(parent);
}

TEST(Recover, FailsTheCallersOwnOtherThreads) {
  auto* never = allocate<uint64_t>();
  const halyard_group group = make_group({my_rank()});
  std::atomic<bool> failed = false;
  std::jthread waiter([&] {
    const halyard_wait_options options{.size = sizeof options, .group = group};
    EXPECT_STATUS(halyard_wait(never, HALYARD_NE, 0, &options, nullptr), HALYARD_PEER_FAILED);
    failed = true;
  });
  // A recovery of one member is over long before the waiter wakes. More are needed only if it had not begun to wait.
  for (int tries = 0; tries < 100 && !failed; ++tries) {
    std::this_thread::sleep_for(50ms);
    ASSERT_OK(halyard_recover(group));
  }
  ASSERT_TRUE(failed);
  waiter.join();
  destroy(group);
  EXPECT_OK(halyard_free(never));
}

TEST(Recover, CompletesTheWritesOfEveryContext) {
  auto* count = allocate<uint64_t>();
  halyard_context context = nullptr;
  ASSERT_OK(halyard_context_create(&context));
  const halyard_group group = everyone();
  for (int add = 0; add < 500; ++add)
    ASSERT_OK(halyard_atomic_nbi(context, HALYARD_ATOMIC_ADD, count, 8, 1, 0, nullptr, (my_rank() + 1) % job_size()));
  ASSERT_OK(halyard_recover(group));
  EXPECT_EQ(std::atomic_ref(*count).load(), 500);
  EXPECT_OK(halyard_context_destroy(context));
  destroy(group);
  EXPECT_OK(halyard_free(count));
}

// The put is long, and between two leaves of the tree, so that the recovery's own messages do not queue behind it.
TEST(Recover, WaitsForAPutThatTakesLongerThanItWould) {
  constexpr size_t kBytes = 48 << 20;
  const int last = job_size() - 1;
  const int sender = std::max(last - 1, 0);
  auto* target = allocate<uint8_t>(kBytes);
  auto* landed = allocate<uint64_t>();
  const halyard_group group = everyone();
  const std::vector<uint8_t> source(my_rank() == sender ? kBytes : 0, 1);
  if (my_rank() == sender) {
    ASSERT_OK(halyard_put_signal_nbi(nullptr, target, source.data(), kBytes, landed, 1, HALYARD_SIGNAL_SET, last));
  }
  ASSERT_OK(halyard_recover(group));
  EXPECT_EQ(std::atomic_ref(*landed).load(), my_rank() == last);
  destroy(group);
  EXPECT_OK(halyard_free(landed));
  EXPECT_OK(halyard_free(target));
}

}  // namespace
}  // namespace halyard::test
