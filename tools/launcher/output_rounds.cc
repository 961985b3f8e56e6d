#include "launcher/output_rounds.h"

namespace halyard::launcher {

// A job that cannot go on without this host will not claim success without its output.
void OutputRounds::update() {
  page_.holds_output = host_.options.tethered || (start_.can_restart && host_.options.hosts > 1);
  while (page_.output_rounds_done != page_.output_rounds_begun || is_wanted_) {
    if (page_.output_rounds_done == page_.output_rounds_begun) begin();
    if (!is_delivered()) return check_.set(2ms, [] {});
    ++page_.output_rounds_done;
  }
}

// Ranks that have printed no more do not wait for another task's output.
void OutputRounds::begin() {
  is_wanted_ = false;
  ++page_.output_rounds_begun;
  if (written_.empty()) end_ = Output::Mark();
  for (const auto& [rank, process] : ranks_.processes()) {
    const Output::Key key{rank, Stream::kOut, process.pid()};
    const uint64_t bytes = host_.output.bytes_from(key) + host_.output.bytes_unread(key);
    if (bytes != 0 && std::exchange(written_[key], bytes) != bytes) end_.reset();
  }
}

bool OutputRounds::is_delivered() {
  Output& output = host_.output;
  const auto is_read = [&](const auto& each) {
    return output.bytes_from(each.first) >= each.second || output.bytes_unread(each.first) == 0;
  };
  if (!end_ && std::ranges::all_of(written_, is_read)) end_ = output.mark();
  return end_ && output.has_delivered(*end_);
}

}  // namespace halyard::launcher
