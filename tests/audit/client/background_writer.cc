#include "background_writer.h"

namespace audit {

BackgroundWriter::BackgroundWriter(const Team& team, const Recorder& recorder) : team_(team), recorder_(recorder) {
  must(halyard_context_create(&context_));
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (uint64_t number = 1; !stop.stop_requested(); ++number) {
      sleep_for(0.002);
      const std::scoped_lock lock(writing_);
      if (running_) sequence(number);
    }
  });
}

void BackgroundWriter::suspend() {
  running_ = false;
  const std::scoped_lock lock(writing_);
}

void BackgroundWriter::sequence(uint64_t number) {
  PeerArea& area = team_.my_area();
  const int rank = team_.ranks[number % team_.size()];
  const uint64_t sequence = uint64_t{team_.incarnation} << 40 | number;
  const Bytes source = noise(sequence, sizeof area.background_data);
  const double began = now();
  halyard_put_signal(context_, area.background_data, source.data(), source.size(), &area.background_signal, sequence,
                     HALYARD_SIGNAL_SET, rank);
  halyard_fence(context_);
  if (now() - began > 1) recorder_.note("slow put", R"("began":%.4f,"rank":%d)", began, rank);
}

}  // namespace audit
