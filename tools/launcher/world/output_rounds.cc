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
  filters_.erase(process.rank());
  if (process.member_pid() != process.pid())
    filters_.try_emplace(process.rank(), host_.processes.children.tree(), process.family(), process.member_pid(),
                         host_.output.pipe_of_source(key));
}

// A job that cannot go on without this host, and leaves nothing to resume, will not claim success without its output.
void OutputRounds::update() {
  page_.holds_output = host_.options.tethered || (start_.can_restart && host_.options.hosts > 1) ||
                       !host_.options.checkpoint_dir.empty();
  while (page_.output_rounds_done != page_.output_rounds_begun || is_wanted_) {
    if (page_.output_rounds_done == page_.output_rounds_begun) begin();
    if (!has_passed_filters() || !is_delivered()) return check_.set(2ms, [] {});
    if (has_printed_ && host_.output.has_lost_since(start_of_output_, Stream::kOut) && !host_.output.loss().empty())
      page_.has_lost_output = 1;
    ++page_.output_rounds_done;
  }
}

void OutputRounds::begin() {
  is_wanted_ = false;
  is_in_filters_ = true;
  ++page_.output_rounds_begun;
  for (auto& [rank, filters] : filters_) filters.begin_round();
}

bool OutputRounds::has_passed_filters() {
  if (!is_in_filters_) return true;
  if (!std::ranges::all_of(filters_, [](auto& each) { return each.second.have_passed_on(); })) return false;
  is_in_filters_ = false;
  for (const auto& [rank, filters] : filters_) {
    const std::optional<std::string> holder = page_.has_held_output == 0 ? filters.holder() : std::nullopt;
    if (!holder) continue;
    page_.has_held_output = 1;
    if (std::ranges::count(host_.settings.ignored_files, "/dev/stdout") == 0)
      host_.output.say_once(
          "filter",
          fmt::format(
              "warning: after a restart the job would end with status {}, since '{}' may hold back the output of rank "
              "{}; "
              "put that filter after halyard run, or set HALYARD_IGNORE_FILES=/dev/stdout",
              kFileInDoubtStatus, *holder, rank));
  }
  note_what_is_written();
  return true;
}

// Ranks that have printed no more do not wait for another task's output.
void OutputRounds::note_what_is_written() {
  begun_at_ = now();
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
