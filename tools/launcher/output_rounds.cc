#include "launcher/output_rounds.h"

#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

Output::Key results_of(const RankProcess& process) { return {process.rank(), Stream::kOut, process.pid()}; }

}  // namespace

void OutputRounds::on_joining(const RankProcess& process) {
  const Output::Key key = results_of(process);
  set_up_[key] = host_.output.bytes_given(key);
  if (!host_.options.tethered) written_[key] = set_up_[key];
}

// A job that cannot go on without this host, and leaves nothing to resume, will not claim success without its output.
void OutputRounds::update() {
  page_.holds_output = host_.options.tethered || (start_.can_restart && host_.options.hosts > 1) ||
                       !host_.options.checkpoint_dir.empty();
  while (page_.output_rounds_done != page_.output_rounds_begun || is_wanted_) {
    if (page_.output_rounds_done == page_.output_rounds_begun) begin();
    if (!is_delivered()) return check_.set(2ms, [] {});
    ++page_.output_rounds_done;
  }
}

// Ranks that have printed no more do not wait for another task's output.
void OutputRounds::begin() {
  is_wanted_ = false;
  begun_at_ = now();
  ++page_.output_rounds_begun;
  for (const auto& [rank, process] : ranks_.processes()) {
    const uint64_t bytes = host_.output.bytes_given(results_of(process));
    if (bytes != 0 && std::exchange(written_[results_of(process)], bytes) != bytes) end_.reset();
  }
}

bool OutputRounds::is_delivered() {
  Output& output = host_.output;
  const auto is_read = [&](const auto& each) {
    return output.bytes_from(each.first) >= each.second || output.bytes_unread(each.first) == 0;
  };
  if (!end_ && std::ranges::all_of(written_, is_read) && !output.holds_lines() && pass_unfinished_line())
    end_ = output.mark();
  return end_ && output.has_delivered(*end_);
}

// Only where one rank alone prints, since two lines cannot both be begun and stay whole. Returns false while it waits
// to see that.
bool OutputRounds::pass_unfinished_line() {
  std::vector<Output::Key> printers;
  for (const auto& [rank, process] : ranks_.processes())
    if (const Output::Key key = results_of(process); host_.output.bytes_given(key) > set_up_[key])
      printers.push_back(key);
  if (host_.options.tasks > 0 || printers.size() != 1 || !host_.output.has_unfinished_line(printers[0])) return true;
  has_passed_line_ |= now() >= begun_at_ + kForOthersToFlush;
  if (has_passed_line_) host_.output.begin_line(printers[0]);
  return has_passed_line_ && !host_.output.holds_lines();
}

}  // namespace halyard::launcher
