// Tells the ranks when their standard output has left this machine, or is on its disk. What they printed before a
// checkpoint is not printed again, so a save waits for that. Each *round* covers all that they had written when it
// began.
#pragma once

#include "bootstrap/launcher_page.h"
#include "launcher/host/host.h"
#include "launcher/process/output_filters.h"

namespace halyard::launcher {

class OutputRounds {
 public:
  OutputRounds(const Host& host, const Start& start, LocalRanks& ranks, LauncherPage& page)
      : host_(host), start_(start), ranks_(ranks), page_(page) {}

  // A restart prints again what the rank has printed so far. So that alone holds up no save, but under --hostfile.
  void on_joining(const RankProcess& process);
  void on_wanted() { is_wanted_ = true; }
  // To be called after each pass of the loop.
  void update();

 private:
  void begin();
  bool has_passed_filters();
  void note_what_is_written();
  bool is_delivered();
  bool pass_unfinished_lines();

  const Host& host_;
  const Start& start_;
  LocalRanks& ranks_;
  LauncherPage& page_;
  const uint64_t start_of_output_ = host_.output.bytes_queued();
  bool is_wanted_ = false;
  bool has_printed_ = false;
  bool is_in_filters_ = false;  // what the latest round covers
  Time begun_at_{};
  std::map<Rank, OutputFilters> filters_;
  std::map<Output::Key, uint64_t> set_up_;            // bytes from before the rank joined
  std::map<Output::Key, uint64_t> written_;           // as of the latest round
  std::optional<Output::Mark> end_ = Output::Mark();  // once all that has been read
  Timer check_{host_.loop};
};

}  // namespace halyard::launcher
