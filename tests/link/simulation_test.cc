// SEEDS=FIRST-LAST runs those seeds instead of the usual few. SEEDS=N replays one.
#include "link/simulation.h"

#include <gtest/gtest.h>

#include <cinttypes>

#include "link/contract_checker.h"

namespace halyard::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kUsualSeeds = 150;
#else
constexpr uint64_t kUsualSeeds = 1500;
#endif

void run_seeds(Variation variation) {
  uint64_t first = 1;
  uint64_t last = variation.tcp ? kUsualSeeds / 3 : kUsualSeeds;
  const char* chosen = getenv("SEEDS");
  if (chosen && sscanf(chosen, "%" SCNu64 "-%" SCNu64, &first, &last) == 1) last = first;

  Totals totals;
  uint64_t failures = 0;
  for (uint64_t seed = first; seed <= last; ++seed) {
    try {
      simulate(seed, totals, variation);
    } catch (const Violation& violation) {
      if (++failures <= 10) ADD_FAILURE() << "SEEDS=" << seed << ": " << violation.what();
    }
  }
  std::cout << failures << " of " << last - first + 1 << " seeds failed; " << totals.fragments << " fragments, "
            << totals.retransmits << " retransmits, " << totals.hedges << " hedges, " << totals.duplicates
            << " duplicates, " << totals.held_fragments << " held, " << totals.resumed << " resumed\n";
  if (chosen) return;
  for (const uint64_t count : {totals.retransmits, totals.hedges, totals.duplicates, totals.held_fragments})
    EXPECT_GT(count, 0U);
  EXPECT_TRUE(totals.resumed != 0 || !variation.congestion);
}

TEST(Simulation, KeepsEveryPromiseThroughFaultsAndThenFinishes) { run_seeds({}); }

TEST(Simulation, KeepsThemWhenFailedQuietsTakeTheirBuffersBack) { run_seeds({.quiets_fail = true}); }

TEST(Simulation, KeepsThemWhenPutsAreHalved) { run_seeds({.quiets_fail = true, .packet_bytes = 36'000}); }

TEST(Simulation, KeepsThemOverTcpThatLosesPackets) { run_seeds({.quiets_fail = true, .tcp = true}); }

TEST(Simulation, KeepsThemWhenStripsOvertakeEachOther) {
  run_seeds({.quiets_fail = true, .strips = true});
  run_seeds({.tcp = true, .strips = true});
}

TEST(Simulation, KeepsThemThroughRelaysThatDieStallAndDeliverLate) { run_seeds({.quiets_fail = true, .relays = true}); }

TEST(Simulation, KeepsThemUnderCongestion) {
  run_seeds({.quiets_fail = true, .congestion = true});
  run_seeds({.quiets_fail = true, .tcp = true, .congestion = true});
}

TEST(Simulation, ReplaysFromItsSeed) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Totals once;
    Totals again;
    simulate(seed, once);
    simulate(seed, again);
    EXPECT_EQ(std::tie(once.fragments, once.retransmits, once.duplicates, once.held_fragments),
              std::tie(again.fragments, again.retransmits, again.duplicates, again.held_fragments));
  }
}

}  // namespace
}  // namespace halyard::sim
