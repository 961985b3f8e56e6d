// A shot gather: what the receivers heard of one shot.
#pragma once

#include "options.h"
#include "survey.h"

namespace seismic {

struct Gather {
  Point source{};
  std::vector<Point> receivers;
  std::vector<float> traces;  // [receiver * steps + step]
  float speed_at_source = 0;
};

// The recorded traces of a survey: one SEG-Y file with all the shots, or a file for each.
class TraceFiles {
 public:
  explicit TraceFiles(const std::vector<std::string>& paths);

  int shots() const { return static_cast<int>(std::max(paths_.size(), shots_in_first_.size())); }
  // The time of the last sample of any of the first so many shots, in seconds.
  double duration(int shots) const;
  // Resamples the traces to the survey's steps.
  Gather read(const Survey& survey, const Options& options, int shot) const;

 private:
  std::vector<std::string> paths_;
  std::vector<std::vector<int>> shots_in_first_;  // the traces of each
};

// Turns the traces into what the receivers must emit, to send the echoes back to where they came from.
void keep_echoes(const Survey& survey, Gather& gather);

}  // namespace seismic
