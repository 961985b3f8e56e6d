// A fence between a long put through a socket and a direct store, while another thread keeps meeting a failure.
#include <atomic>
#include <thread>
#include <vector>

#include "drill.h"

namespace audit {
namespace {

// On one host. Rank 0 writes to rank 1 for so many seconds. Rank 2 lives on, and the script ends rank 3.
void fence_between_routes(Drill& drill) {
  static std::vector<uint64_t> block(8 << 20), source(block.size());
  uint64_t* const words = allocate<uint64_t>(2);
  must(halyard_register(block.data(), block.size() * 8));
  must(halyard_barrier(HALYARD_WORLD));
  if (drill.rank > 1) return;
  const int partner = 1 - drill.rank;
  auto options = sized<halyard_wait_options>();
  options.ranks = &partner, options.rank_count = 1;
  const auto signal = [&](uint64_t round) {
    must(halyard_put_signal(nullptr, nullptr, nullptr, 0, words, round, HALYARD_SIGNAL_SET, partner));
  };
  for (uint64_t round = 1, seen = 0; drill.rank == 1; ++round) {
    must(halyard_wait(words, HALYARD_GE, round, &options, &seen));
    if (seen == UINT64_MAX) return;
    drill.expect(std::atomic_ref(block.back()).load() == round, "a signal passed the fence");
    signal(round);
  }
  const std::jthread other([](const std::stop_token& stop) {
    halyard_context context{};
    for (halyard_context_create(&context); !stop.stop_requested(); halyard_quiet(context))
      for (const int rank : {2, 3}) halyard_put(context, block.data(), source.data(), 8, rank);
  });
  const double end = now() + static_cast<double>(drill.number);
  for (uint64_t round = 1; now() < end; ++round) {
    source.back() = round;
    must(halyard_put_nbi(nullptr, block.data(), source.data(), block.size() * 8, partner));
    for (const double until = now() + static_cast<double>(4 + drill.draw(16)) / 1000; now() < until;)
      must(halyard_put(nullptr, &words[1], &round, 8, partner));
    must(halyard_fence(nullptr));
    signal(round);
    must(halyard_wait(words, HALYARD_GE, round, &options, nullptr));
    must(halyard_quiet(nullptr));
  }
  signal(UINT64_MAX);
}

const bool added = add_drills({{"fence_between_routes", fence_between_routes}});

}  // namespace
}  // namespace audit
