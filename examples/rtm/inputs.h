// The survey to migrate. Rank 0 reads and checks it, and tells the others.
#pragma once

#include "gather.h"

namespace seismic {

class Inputs {
 public:
  // Collective.
  explicit Inputs(const Options& options);

  // It has no sources or receivers, and only at rank 0 does its model have columns.
  const Survey& survey() const { return survey_; }
  // Differs between surveys whose images would differ.
  std::string name() const;
  // At rank 0. For each shot, a digest of all that its image is made from.
  const std::vector<uint64_t>& origins() const { return origins_; }
  // Collective. Without --traces, the gather has only the positions.
  Gather gather(int shot) const;

 private:
  void read();
  void count_shots();
  void take_digests();

  const Options& options_;
  Survey survey_;
  std::optional<TraceFiles> files_;  // at rank 0
  std::vector<uint64_t> origins_;
};

}  // namespace seismic
