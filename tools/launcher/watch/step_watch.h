// Times this host's ranks against HALYARD_STEP_TIMEOUT and HALYARD_OUTSIDE_TIMEOUT. It only reads their status pages,
// so it costs a step nothing, and sees a rank that is stuck anywhere.
#pragma once

#include "bootstrap/launcher_page.h"
#include "inspect/reader.h"
#include "launcher/host/host.h"
#include "launcher/record/report.h"

namespace halyard::launcher {

class StepWatch {
 public:
  using StillGroups = std::map<uint64_t, record::StillGroup>;

  StepWatch(const Host& host, LocalRanks& ranks, const LauncherPage& page);

  void on_page(Rank rank, const Fd& file);
  // As in WorldReport.
  std::optional<record::Standstill> standstill() const;
  StillGroups still_groups() const;

 private:
  struct RankClock {
    uint64_t progress = 0;
    Duration still_for{};
    std::optional<record::StillGroup> alone;  // once it is past the deadline
  };
  // Of a save's or a restore's wait for the program's files or functions.
  struct WorkClock {
    uint64_t progress = 0;
    Duration still_for{};
  };

  void look();
  void look_at_rank(const RankProcess& process, bool is_host_excused);
  bool is_stuck_in_programs_work(const RankProcess& process);
  uint64_t progress_of(const RankProcess& process) const;
  uint64_t digest_of_progress() const;
  const inspect::Reader* page_of(const RankProcess& process) const;
  bool is_excused(const RankProcess& process) const;
  record::Standstill::Position place_of(const RankProcess& process) const;

  const Host& host_;
  LocalRanks& ranks_;
  const LauncherPage& page_;
  const Duration period_;
  std::map<Rank, inspect::Reader> pages_;
  std::map<Rank, RankClock> clocks_;
  std::map<Rank, WorkClock> work_clocks_;
  uint64_t progress_ = 0;  // at the latest look
  Duration still_for_{};
  std::optional<record::Standstill> standstill_;
  Timer next_look_{host_.loop};
};

}  // namespace halyard::launcher
