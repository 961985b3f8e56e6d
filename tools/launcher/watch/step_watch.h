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
  StepWatch(const Host& host, LocalRanks& ranks, const LauncherPage& page);

  void on_page(Rank rank, const Fd& file);
  // As in WorldReport.
  std::optional<record::Standstill> standstill() const;

 private:
  void look();
  uint64_t digest_of_progress() const;
  const inspect::Reader* page_of(const RankProcess& process) const;
  bool is_excused(const RankProcess& process) const;
  record::Standstill::Position place_of(const RankProcess& process) const;

  const Host& host_;
  LocalRanks& ranks_;
  const LauncherPage& page_;
  const Duration period_;
  std::map<Rank, inspect::Reader> pages_;
  uint64_t progress_ = 0;  // at the latest look
  Duration still_for_{};
  std::optional<record::Standstill> standstill_;
  Timer next_look_{host_.loop};
};

}  // namespace halyard::launcher
