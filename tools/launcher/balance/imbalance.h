// Tells an imbalance that lasts from noise that passes. It chooses better blocks from one window, and then holds each
// later window against them, so that chance cannot both suggest a move and confirm it.
#pragma once

#include <bitset>

#include "launcher/balance/thresholds.h"
#include "launcher/balance/workload.h"

namespace halyard::launcher::balance {

// How much the hosts' times change by themselves.
class Restlessness {
 public:
  void note(const Workload& workload, Duration span);
  void forget_levels() { levels_.clear(); }

  // The root mean square of the changes in the latest window, as a share.
  double latest_change() const { return latest_change_; }
  // Of the spells in which a host was slower, and which have passed.
  Duration longest_spell() const { return longest_spell_; }

 private:
  struct Level {
    double time = 0;  // against the median host's
    Duration age{};
  };

  std::vector<Level> levels_;  // by host
  double latest_change_ = 0;
  Duration longest_spell_{};
};

class Imbalance {
 public:
  struct Cure {
    record::Shape shape;
    double gain = 0;
    std::string reason;
  };

  // For each window. `restart` is what a move costs. Returns a cure once one is due.
  std::optional<Cure> review(const Workload& workload, Duration span, Duration restart);
  // If it is the latest cure's, what was measured before helps to refine it.
  void note_new_shape(bool is_cure);
  void note_new_machine() { suspicion_.reset(); }
  // The latest cure has not brought the `expected` gain, or could not be made.
  void note_vain_cure(double expected);
  double least_gain() const { return least_gain_for(Kind::kArisen); }

 private:
  enum class Kind {
    kInborn,  // it lies in the cells, and has been there since the shape began, so it is taken to stay
    kArisen,
    kGone,  // what the present blocks were chosen for
  };
  struct Suspicion {
    double noise() const { return changes / std::max(windows - 1, 1); }

    Kind kind{};
    Blocks better;
    Workload mean;
    int windows = 0;
    std::bitset<kRecentWindows> confirmed;  // the latest window is bit 0
    Duration age{};
    Duration lost{};     // for want of the better blocks
    double changes = 0;  // the sum of the windows' Restlessness::latest_change
  };

  std::optional<Suspicion> suspect(const Workload& workload) const;
  Blocks better_blocks(const Workload& workload, Kind kind) const;
  double gain_of(const Blocks& blocks, const Workload& workload, Kind kind) const;
  double least_gain_for(Kind kind) const;
  bool may_be_inborn(const Suspicion& suspicion) const;
  bool is_due(const Suspicion& suspicion, Duration restart) const;
  std::optional<Cure> cure(const Suspicion& suspicion) const;

  std::optional<Suspicion> suspicion_;
  std::vector<Workload> earlier_;  // the shapes that a run of cures has left
  std::optional<Blocks> first_;    // those before all the cures
  bool has_returned_ = false;      // to those, by the latest cure
  Restlessness restlessness_;
  int windows_of_shape_ = 0;
  Duration rest_{};        // until the next search
  double least_gain_ = 0;  // after a cure that was in vain
  int vain_cures_ = 0;
};

}  // namespace halyard::launcher::balance
