#include "membership/crowding.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace halyard {
namespace {

// A sequential test of 40% loss against 10%, in fifths of the logarithm of the odds. It breaks even at 22%.
constexpr int kForALoss = 7;
constexpr int kForAnArrival = -2;
constexpr int kConvincing = 80;
constexpr int kMostEvidence = 2 * kConvincing;

// More losses in a row than this are a pause or a cut that has healed, and say nothing of a queue.
constexpr int kLongestRun = 5;

Score with_arrival(Score known, uint16_t serial, bool newest) {
  const uint16_t step = serial - known.newest;
  const uint16_t back = -step;
  if (!newest) return {known.newest, static_cast<uint16_t>(back < 16 ? known.lost & ~(1 << back) : known.lost)};
  if (known.newest == 0 || step == 0 || step > kLongestRun + 1) return {serial, 0};
  return {serial, static_cast<uint16_t>(known.lost << step | ((1 << step) - 2))};
}

}  // namespace

void Crowding::count(const Datagram::Header& header, bool newest, Scores& scores, Time now) {
  if (header.serial == 0) return;
  weigh(inward_, scores.inward, with_arrival(scores.inward, header.serial, newest), now);
  if (newest) weigh(outward_, scores.outward, header.score, now);
}

void Crowding::weigh(int& evidence, Score& known, Score news, Time now) {
  const Score before = std::exchange(known, news);
  const uint16_t step = news.newest - before.newest;
  if (before.newest == 0 || step > kLongestRun + 1) return;
  const int only_late = std::popcount(static_cast<uint16_t>(before.lost << step & ~news.lost));
  evidence = std::max(0, evidence + only_late * (kForAnArrival - kForALoss));
  for (int back = step - 1; back >= 0; --back) {
    const bool lost = news.lost >> back & 1;
    evidence = std::clamp(evidence + (lost ? kForALoss : kForAnArrival), 0, kMostEvidence);
    if (lost && evidence >= kConvincing) crowded_at_ = now;
  }
}

}  // namespace halyard
