#include "drummer.h"

namespace audit {

Drummer::Drummer(const Team& team, const Ledger& ledger) : team_(team), ledger_(ledger) {
  must(halyard_context_create(&context_));
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (uint64_t number = 1; !stop.stop_requested(); ++number) {
      sleep_for(0.002);
      const std::scoped_lock lock(beating_);
      if (playing_) beat(number);
    }
  });
}

void Drummer::rest() {
  playing_ = false;
  const std::scoped_lock lock(beating_);
}

void Drummer::beat(uint64_t number) {
  Desk& desk = team_.my_desk();
  const int rank = team_.ranks[number % team_.size()];
  const uint64_t beat = uint64_t{team_.incarnation} << 40 | number;
  const Bytes source = noise(beat, sizeof desk.drum);
  const double began = now();
  halyard_put_signal(context_, desk.drum, source.data(), source.size(), &desk.drum_beat, beat, HALYARD_SIGNAL_SET,
                     rank);
  halyard_fence(context_);
  if (now() - began > 1) ledger_.note("slow put", R"("began":%.4f,"rank":%d)", began, rank);
}

}  // namespace audit
