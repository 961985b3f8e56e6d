// Decides whether a halo object compresses, when HALYARD_COMPRESS is auto.
//
// Compression helps if the network limits the job, and hurts if the processors do. No member can tell which from its
// own waits, and one member's choice has no effect, since the slowest link sets the pace. So all members time steps
// with and without compression, at the same step numbers. Each strip's header carries the greatest costs that its
// sender has heard of, so every member ends an epoch with the same figures, and makes the same choice. It reads no
// clock and does no I/O.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/time.h"

namespace halyard {

class CompressionPolicy {
 public:
  // What members agree on at the end of each epoch.
  struct Plan {
    uint32_t next_trial = 0;  // an epoch
    uint32_t last_trial = 0;
    float usual_cost = 0;  // seconds, in the first epoch after the last trial; 0 until then
    float other_cost = 0;  // of the other choice, in that trial
    uint16_t compress = 1;
    uint16_t challenged = 0;  // whether the other choice won the last trial narrowly

    auto operator<=>(const Plan&) const = default;
  };
  // What members tell their neighbours. Merging takes the greater of each part, so all members converge, in any order.
  struct Gossip {
    Plan plan;
    std::array<float, 2> cost{};  // of a step in this epoch, raw and compressed, in seconds; 0 until it is measured
  };

  // Whether to compress the strips of the present step.
  bool compresses() const;
  const Gossip& gossip() const { return gossip_; }
  // Takes in what a neighbour sent at the present step.
  void merge(const Gossip& other);
  // Ends the step. `period` is the time since the step before ended, and `exchanging` is the part of it that the
  // program spent in the exchange's calls.
  void on_step(Duration period, Duration exchanging);

 private:
  // The mean of a series, without its two greatest values. A single stall must not decide a trial.
  struct TrimmedMean {
    void add(float value);
    float mean() const { return (sum - greatest[0] - greatest[1]) / static_cast<float>(count - 2); }

    float sum = 0;
    std::array<float, 2> greatest{};
    int count = 0;
  };
  // The steps of an epoch in which one choice, raw or compressed, is measured.
  struct Window {
    uint64_t first;
    uint64_t end;
    bool compress;
  };

  uint32_t epoch() const;
  bool in_trial() const { return epoch() >= gossip_.plan.next_trial; }
  Window usual_window() const;
  Window trial_window() const;
  Plan after_trial() const;
  Plan after_quiet_epoch() const;

  Gossip gossip_;
  TrimmedMean measured_;
  uint64_t step_ = 0;
};

}  // namespace halyard
