// What the windows since a shape began have shown, and which part of that has lasted. No window is to be trusted by
// itself: even on an idle virtual machine, a core's speed swings by a third. See journal/when-to-balance.md.
#pragma once

#include <deque>

#include "launcher/balance/workload.h"

namespace halyard::launcher::balance {

class History {
 public:
  // It must have the blocks of the earlier windows.
  void add(Workload workload, Duration span);
  // What they have taught about the machines' noise stays.
  void forget_windows();

  const Workload& latest() const { return windows_.back().workload; }
  int count() const { return static_cast<int>(windows_.size()); }
  Duration age() const { return age_; }
  // How many of the latest windows it takes to cover that time, or all that are kept.
  int windows_in(Duration span) const;

  // Of so many latest windows. A block or a machine differs from the typical one only as far as it has in nearly all,
  // or in half of them if they are as many as are kept.
  Workload lasting(int windows) const;
  // Of so many windows, which end `skipped` before the latest. Each host takes the mean of its times.
  Workload mean(int windows, int skipped) const;
  // What those blocks would have added to the steps of so many latest windows, with all their noise.
  double gain_of(const Blocks& blocks, int windows, std::span<const Workload> earlier) const;

  // By how much a block's work usually changes from one window to the next, as a share.
  double noise() const { return cost_noise_.mean(); }
  // Of the spells that have passed, and in which a host took at least that share longer than a typical one.
  Duration longest_spell(double excess) const;
  // Whether the host that has been slowest has been slow ever since the first window.
  bool has_had_unbroken_spell() const;
  struct Spell {
    double excess = 0;
    Duration length{};
  };
  void note_passed(Spell spell);

 private:
  struct Entry {
    Entry(Workload measured, Duration span, bool blames_machines);

    Workload measured;
    Duration span;
    Workload workload;          // with the blame where it now seems to lie
    std::vector<double> costs;  // the logarithm of that of each block's cells, over the typical one
    double typical_cost;
    std::vector<double> speeds;  // the logarithm of each machine's
  };
  class Noise {
   public:
    void note(std::span<const double> before, std::span<const double> after, std::span<const double> weights);
    double mean() const { return mean_; }

   private:
    double mean_ = 0;
    int count_ = 0;
  };
  struct OpenSpell : Spell {
    int calm_windows = 0;
  };

  double lasting_part(std::vector<double> Entry::*values, size_t index, int windows, double noise) const;
  void place_blame();
  void follow_spells(const Workload& workload, Duration span);

  std::deque<Entry> windows_;
  Duration age_{};
  bool blames_machines_ = false;
  Noise cost_noise_;
  Noise speed_noise_;
  std::vector<OpenSpell> open_;  // by host
  std::vector<Spell> passed_;    // none is both weaker and shorter than another
};

}  // namespace halyard::launcher::balance
