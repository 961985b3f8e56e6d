#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Ranks take turns at being slow, before they start and while they read, so that their neighbours run ahead.
void run_unevenly(const std::vector<halyard_edge>& edges, int steps) {
  Exchange exchange(HALYARD_WORLD, edges);
  for (int step = 0; step < steps; ++step) {
    ASSERT_OK(exchange.step(step));
    if (step / 3 % job_size() != my_rank()) continue;
    std::this_thread::sleep_for(1ms);
    exchange.check(step);
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

std::vector<halyard_edge> ring(size_t forward_bytes, size_t backward_bytes) {
  return {{(my_rank() + 1) % job_size(), 0, 1, forward_bytes, backward_bytes},
          {(my_rank() + job_size() - 1) % job_size(), 1, 0, backward_bytes, forward_bytes}};
}

halyard_status try_to_create(const std::vector<halyard_edge>& edges) {
  halyard_halo halo = nullptr;
  const halyard_status status = halyard_halo_create(HALYARD_WORLD, edges.data(), edges.size(), &halo);
  EXPECT_EQ(halo, nullptr);
  return status;
}

TEST(Halo, SwapsStripsWithSixNeighbours) { run_unevenly(torus(HALYARD_WORLD, 65'536), 40); }

TEST(Halo, SwapsStripsWithTwentySixNeighbours) { run_unevenly(torus(HALYARD_WORLD, 100, true), 40); }

TEST(Halo, HoldsBackASenderThatReceivesNothing) { run_unevenly(ring(5000, 0), 100); }

TEST(Halo, CarriesLongStrips) { run_unevenly(ring(1'500'001, 1), 4); }

TEST(Halo, AllowsAStarAndAMemberWithNoEdges) {
  const auto bytes = [](int member) { return static_cast<size_t>(member); };
  std::vector<halyard_edge> edges;
  for (int member = job_size() - 2; member > 0; --member) {
    if (my_rank() == 0) edges.push_back({member, -5, 9, bytes(member), 2 * bytes(member)});
    if (my_rank() == member) edges.push_back({0, 9, -5, 2 * bytes(member), bytes(member)});
  }
  run_unevenly(edges, 30);
}

TEST(Halo, TwoObjectsMayBeInFlightAtOnce) {
  Exchange first(HALYARD_WORLD, ring(100, 200));
  Exchange second(HALYARD_WORLD, ring(100, 200));
  for (int step = 0; step < 40; step += 2) {
    ASSERT_OK(first.start(step));
    ASSERT_OK(second.step(step + 1));
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    ASSERT_OK(first.finish(step));
  }
  EXPECT_OK(halyard_halo_destroy(first.halo()));
  EXPECT_OK(halyard_halo_destroy(second.halo()));
}

TEST(Halo, RefusesCallsOutOfOrder) {
  Exchange exchange(HALYARD_WORLD, ring(8, 8));
  const halyard_halo halo = exchange.halo();
  void* out = nullptr;
  const void* in = nullptr;
  EXPECT_STATUS(halyard_halo_inbox(halo, 0, &in), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_halo_outbox(halo, 2, &out), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(exchange.step(1));
  EXPECT_STATUS(halyard_halo_inbox(halo, 2, &in), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(exchange.start(2));
  EXPECT_STATUS(halyard_halo_outbox(halo, 0, &out), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_halo_inbox(halo, 0, &in), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(exchange.finish(2));
  EXPECT_OK(halyard_halo_destroy(halo));

  const std::array<halyard_status (*)(Exchange&), 3> mistakes{
      [](Exchange& each) { return halyard_halo_wait(each.halo()); },
      [](Exchange& each) {
        EXPECT_OK(each.step(1));
        return halyard_halo_wait(each.halo());
      },
      [](Exchange& each) {
        EXPECT_OK(each.start(1));
        return halyard_halo_start(each.halo());
      },
  };
  for (const auto mistake : mistakes) {
    Exchange broken(HALYARD_WORLD, ring(8, 8));
    EXPECT_STATUS(mistake(broken), HALYARD_INVALID_ARGUMENT);
    EXPECT_STATUS(broken.step(2), HALYARD_MISMATCH);
    EXPECT_OK(halyard_halo_destroy(broken.halo()));
  }
}

// The neighbour on the left sends (step, rank) to the right.
uint64_t ring_value(int step, int rank) { return 1000 * step + (rank + job_size()) % job_size(); }

TEST(Halo, SendsWhatIsWrittenThroughPointersThatWereAskedForOnce) {
  const Exchange exchange(HALYARD_WORLD, ring(8, 0));
  void* out = nullptr;
  const void* in = nullptr;
  ASSERT_OK(halyard_halo_outbox(exchange.halo(), 0, &out));
  for (int step = 1; step <= 12; ++step) {
    *static_cast<uint64_t*>(out) = ring_value(step, my_rank());
    ASSERT_OK(halyard_halo_start(exchange.halo()));
    ASSERT_OK(halyard_halo_wait(exchange.halo()));
    if (!in) {
      ASSERT_OK(halyard_halo_inbox(exchange.halo(), 1, &in));
    }
    EXPECT_EQ(*static_cast<const uint64_t*>(in), ring_value(step, my_rank() - 1));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, KeepsPointersRightForAProgramThatAsksDuringAWarmUpAndNowAndThenAfterIt) {
  const Exchange exchange(HALYARD_WORLD, ring(8, 0));
  void *out = nullptr, *ignored_out = nullptr;
  const void *in = nullptr, *ignored_in = nullptr;
  for (int step = 1; step <= 40; ++step) {
    const bool asks = step <= 3 || step % 3 == 0;
    if (asks) {
      ASSERT_OK(halyard_halo_outbox(exchange.halo(), 0, step <= 3 ? &out : &ignored_out));
    }
    *static_cast<uint64_t*>(out) = ring_value(step, my_rank());
    ASSERT_OK(halyard_halo_start(exchange.halo()));
    ASSERT_OK(halyard_halo_wait(exchange.halo()));
    if (asks) {
      ASSERT_OK(halyard_halo_inbox(exchange.halo(), 1, step <= 3 ? &in : &ignored_in));
    }
    EXPECT_EQ(*static_cast<const uint64_t*>(in), ring_value(step, my_rank() - 1));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, KeepsEveryPointerRightHoweverLongAProgramGoesOnAsking) {
  const Exchange exchange(HALYARD_WORLD, ring(8, 0));
  std::vector<void*> outboxes;
  std::vector<const void*> inboxes;
  for (int step = 1; step <= 60; ++step) {
    const bool asks = step <= 40;
    if (asks) {
      ASSERT_OK(halyard_halo_outbox(exchange.halo(), 0, &outboxes.emplace_back()));
    }
    *static_cast<uint64_t*>(outboxes[(step - 1) / 2]) = ring_value(step, my_rank());
    ASSERT_OK(halyard_halo_start(exchange.halo()));
    ASSERT_OK(halyard_halo_wait(exchange.halo()));
    if (asks) {
      ASSERT_OK(halyard_halo_inbox(exchange.halo(), 1, &inboxes.emplace_back()));
    }
    for (const void* in : inboxes) EXPECT_EQ(*static_cast<const uint64_t*>(in), ring_value(step, my_rank() - 1));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, AnyKindOfStartGoesWithAnyKindOfWaitOrTest) {
  std::vector<halyard_edge> edges = torus(HALYARD_WORLD, 3001);
  edges.push_back({HALYARD_NO_MEMBER, 0, 0, 8, 0});
  edges.push_back({(my_rank() + 1) % job_size(), 100, 101, 300'001, 0});
  edges.push_back({(my_rank() + job_size() - 1) % job_size(), 101, 100, 0, 300'001});
  Exchange exchange(HALYARD_WORLD, edges);
  for (int step = 1; step <= 15; ++step) {
    ASSERT_OK((step + my_rank()) % 3 ? exchange.start_with_loans(step) : exchange.start(step));
    const int way = (step + 2 * my_rank()) % 5;
    for (int done = way > 1; !done;)
      ASSERT_OK(way ? exchange.finish_with_loans(step, &done) : halyard_halo_test(exchange.halo(), &done));
    ASSERT_OK(way == 2 ? exchange.finish(step) : exchange.finish_with_loans(step));
    const void* in = nullptr;
    EXPECT_STATUS(halyard_halo_inbox(exchange.halo(), 0, &in), way == 2 ? HALYARD_OK : HALYARD_INVALID_ARGUMENT);
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, AnOutboxMayChangeOnceItsStartHasReturnedAndOutlastsLoans) {
  constexpr size_t kBytes = 300'000;
  Exchange exchange(HALYARD_WORLD, ring(kBytes, 0));
  void* out = nullptr;
  const void* in = nullptr;
  ASSERT_OK(halyard_halo_outbox(exchange.halo(), 0, &out));
  fill(out, kBytes, 0);
  for (int step = 0; step < 4; ++step) {
    ASSERT_OK(halyard_halo_start(exchange.halo()));
    fill(out, kBytes, step + 1);
    ASSERT_OK(halyard_halo_wait(exchange.halo()));
    ASSERT_OK(halyard_halo_inbox(exchange.halo(), 1, &in));
    EXPECT_TRUE(is_filled(in, kBytes, step));
    for (int loan = 0; loan < step; ++loan) {
      ASSERT_OK(exchange.start_with_loans(loan));
      ASSERT_OK(exchange.finish_with_loans(loan));
    }
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, AFunctionThatIsLentAStripCannotEndTheObject) {
  const Exchange exchange(HALYARD_WORLD, ring(8, 0));
  const auto meddle = [](size_t, auto*, size_t, void* halo) {
    EXPECT_STATUS(halyard_halo_destroy(static_cast<halyard_halo>(halo)), HALYARD_INVALID_ARGUMENT);
    EXPECT_STATUS(halyard_finalize(), HALYARD_INVALID_ARGUMENT);
    EXPECT_THAT(last_message(), HasSubstr("packs or unpacks"));
  };
  EXPECT_OK(halyard_halo_start_with(exchange.halo(), meddle, exchange.halo()));
  EXPECT_OK(halyard_halo_wait_with(exchange.halo(), meddle, exchange.halo()));
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, ANullFunctionOrAWaitFromInsideOneBreaksTheObject) {
  Exchange first(HALYARD_WORLD, ring(8, 0)), second(HALYARD_WORLD, ring(8, 0));
  EXPECT_STATUS(halyard_halo_start_with(first.halo(), nullptr, nullptr), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(first.start_with_loans(1), HALYARD_MISMATCH);
  const halyard_pack wait = [](size_t, void*, size_t, void* halo) {
    EXPECT_STATUS(halyard_halo_wait(static_cast<halyard_halo>(halo)), HALYARD_INVALID_ARGUMENT);
  };
  EXPECT_OK(halyard_halo_start_with(second.halo(), wait, second.halo()));
  EXPECT_STATUS(halyard_halo_wait(second.halo()), HALYARD_MISMATCH);
  EXPECT_OK(halyard_halo_destroy(first.halo()));
  EXPECT_OK(halyard_halo_destroy(second.halo()));
}

TEST(Halo, SendsNothingAlongAnEdgeWithNoNeighbour) {
  const int left = my_rank() > 0 ? my_rank() - 1 : HALYARD_NO_MEMBER;
  const int right = my_rank() + 1 < job_size() ? my_rank() + 1 : HALYARD_NO_MEMBER;
  const Exchange exchange(HALYARD_WORLD, {{right, 0, 1, 8, 8}, {left, 1, 0, 8, 8}});
  for (int step = 1; step <= 4; ++step) {
    for (const size_t edge : {0, 1}) {
      void* out = nullptr;
      ASSERT_OK(halyard_halo_outbox(exchange.halo(), edge, &out));
      *static_cast<uint64_t*>(out) = ring_value(step, my_rank());
    }
    ASSERT_OK(halyard_halo_start(exchange.halo()));
    ASSERT_OK(halyard_halo_wait(exchange.halo()));
    for (const auto& [edge, member] : {std::pair(0, right), {1, left}}) {
      const void* in = nullptr;
      ASSERT_OK(halyard_halo_inbox(exchange.halo(), edge, &in));
      EXPECT_EQ(*static_cast<const uint64_t*>(in), member == HALYARD_NO_MEMBER ? 0 : ring_value(step, member));
    }
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, ATestCompletesAStepOnlyOnceTheNeighboursHaveStarted) {
  Exchange exchange(HALYARD_WORLD, ring(5000, 300));
  for (int step = 0; step < 6; ++step) {
    int done = 1;
    const bool early = my_rank() == step % job_size();
    if (early) {
      ASSERT_OK(exchange.start(step));
      ASSERT_OK(halyard_halo_test(exchange.halo(), &done));
      EXPECT_EQ(done, job_size() == 1);
    }
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    if (!early) {
      ASSERT_OK(exchange.start(step));
    }
    for (done = 0; !done;) ASSERT_OK(halyard_halo_test(exchange.halo(), &done));
    exchange.check(step);
    EXPECT_OK(halyard_halo_wait(exchange.halo()));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

// Each member learns it one step after its neighbour does, so the error reaches a member at distance d in step 3 + d.
TEST(Halo, AWaitFailsIfANeighbourDestroyedTheObjectAStepEarly) {
  if (job_size() == 1) GTEST_SKIP();
  Exchange exchange(HALYARD_WORLD, ring(8, 8));
  const int distance = std::min(my_rank(), job_size() - my_rank());
  for (int step = 0; step < 3 + std::max(distance - 1, 0); ++step) ASSERT_OK(exchange.step(step));
  if (distance > 0) {
    EXPECT_STATUS(exchange.step(2 + distance), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("every member must make the same number"));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
}

TEST(Halo, EdgesThatDoNotMatchAreAnErrorEverywhere) {
  if (job_size() == 1) GTEST_SKIP();
  using Edges = std::vector<halyard_edge>;
  const int last = job_size() - 1;
  const std::array<void (*)(Edges&), 4> mistakes{
      [](Edges& edges) { edges.pop_back(); },
      [](Edges& edges) { ++edges[1].receive_bytes; },
      [](Edges& edges) { edges[1].send_tag = 7; },
      [](Edges& edges) {
        edges.push_back({edges[1].member, 3, 3, 0, 0});
      },
  };
  for (const auto mistake : mistakes) {
    Edges edges = ring(64, 32);
    if (my_rank() == last) mistake(edges);
    EXPECT_STATUS(try_to_create(edges), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("members " + std::to_string(last - 1) + " and " + std::to_string(last)));
  }
  run_unevenly(ring(64, 32), 3);
}

TEST(Halo, OneMembersBadEdgeIsAnErrorEverywhere) {
  constexpr size_t kHuge = size_t{6} << 30;  // less than the arena, which cannot hold the four buffers
  const std::array<std::pair<std::vector<halyard_edge>, halyard_status>, 5> mistakes{{
      {{{-2, 0, 0, 8, 8}}, HALYARD_INVALID_ARGUMENT},
      {{{job_size(), 0, 0, 8, 8}}, HALYARD_INVALID_ARGUMENT},
      {{{0, 0, 0, SIZE_MAX, 8}}, HALYARD_INVALID_ARGUMENT},
      {{{0, 0, 1, 8, 8}, {0, 0, 2, 8, 8}}, HALYARD_INVALID_ARGUMENT},
      {{{0, 0, 0, kHuge, kHuge}}, HALYARD_NO_RESOURCES},
  }};
  const bool culprit = my_rank() == job_size() / 2;
  for (const auto& [edges, status] : mistakes)
    EXPECT_STATUS(try_to_create(culprit ? edges : ring(8, 8)), culprit ? status : HALYARD_MISMATCH);
}

TEST(Halo, GivesItsMemoryBack) {
  for (int round = 0; round < 4; ++round) {
    const Exchange exchange(HALYARD_WORLD, ring(size_t{1} << 30, size_t{1} << 30));
    EXPECT_OK(halyard_halo_destroy(exchange.halo()));
  }
}

}  // namespace
}  // namespace halyard::test
