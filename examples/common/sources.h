// What sources emit.
#pragma once

#include <cstdint>

#include "survey.h"

namespace seismic {

// The Ricker wavelet, whose peak is at time 0.
double ricker(double time, double frequency);

// A hash, for the checksum and for choices that must look random and be the same at every rank.
uint64_t mix_bits(uint64_t x);

// A source somewhere in the model that keeps firing wavelets, at its own interval and each with its own strength. A
// few hundred fill the model with waves for the whole run, as the injected traces of a reverse-time migration do.
class NoiseSource {
 public:
  NoiseSource(const Survey& survey, int index);

  Point cell() const { return cell_; }
  double amplitude(double time) const;

 private:
  double uniform(uint64_t draw) const;  // from 0 to 1

  const Survey* survey_;
  uint64_t seed_;
  Point cell_{};
};

}  // namespace seismic
