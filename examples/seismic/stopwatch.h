// Times the steps from --time-from to the last. Steps that are repeated after a failure cost time, and count once.
#pragma once

#include <fmt/format.h>

#include <chrono>

#include "options.h"

namespace seismic {

class Stopwatch {
 public:
  explicit Stopwatch(const Options& survey) : survey_(survey) {}

  void begin_step(int step) {
    if (running() || survey_.time_from < 0 || step < survey_.time_from) return;
    first_step_ = step;
    began_ = std::chrono::steady_clock::now();
  }
  bool running() const { return first_step_ >= 0; }

  // Call it after the last step.
  std::string report() const {
    const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began_;
    return fmt::format("{:.1f} steps/s from step {}", (survey_.steps - first_step_) / taken.count(), first_step_);
  }

 private:
  const Options& survey_;
  int first_step_ = -1;
  std::chrono::steady_clock::time_point began_;
};

}  // namespace seismic
