#include "launcher/world/output_rounds.h"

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
    if (has_printed_ && host_.output.has_lost_since(start_of_output_) && !host_.output.loss().empty())
      page_.has_lost_output = 1;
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
    if (bytes != 0 && std::exchange(written_[results_of(process)], bytes) != bytes) end_.reset(), has_printed_ = true;
  }
}

bool OutputRounds::is_delivered() {
  Output& output = host_.output;
  const auto is_read = [&](const auto& each) {
    return output.bytes_from(each.first) >= each.second || output.bytes_unread(each.first) == 0;
  };
  if (!end_ && std::ranges::all_of(written_, is_read) && pass_unfinished_lines() && !output.holds_lines())
    end_ = output.secure();
  return end_ && output.has_delivered(*end_);
}

// A split line is better than a lost one. Returns false while some line may yet end by itself, as one will that its
// rank was just writing.
bool OutputRounds::pass_unfinished_lines() {
  if (host_.processes.hooks.on_line) return true;  // a tool of ours takes the lines
  bool are_passed = true;
  for (const auto& [rank, process] : ranks_.processes()) {
    const Output::Key key = results_of(process);
    if (!process.keeps_checkpoints() || (written_[key] <= set_up_[key] && !host_.options.tethered) ||
        !host_.output.awaits_end_of_line(key, written_[key]))
      continue;
    if (host_.output.has_begun_line(key) || now() >= begun_at_ + kForEndOfLine)
      host_.output.begin_line(key);
    else
      are_passed = false;
  }
  return are_passed;
}

}  // namespace halyard::launcher
