// Where tasks leave their shots' images, to be stacked exactly once.
//
// A task may write its image twice: it can be killed after writing, or be cut off and write while its successor runs.
// So nobody adds to a shared sum. Each shot has one file, which appears whole or not at all, and has the same bytes
// whoever wrote it. The stack is the sum of those files in the order of the shots, so making it twice does no harm
// either.
#pragma once

#include <filesystem>
#include <vector>

#include "options.h"

namespace seismic {

class ShotFiles {
 public:
  ShotFiles(std::filesystem::path directory, int shots, size_t cells)
      : directory_(std::move(directory)), shots_(shots), cells_(cells) {}

  std::filesystem::path path(int shot) const;
  // Makes the directory, and throws if `write` would be refused, or the shot could never be stacked.
  // `origins` has, for each shot, a digest of all that its image is made from.
  void prepare(int shot, const Options& options, const std::vector<uint64_t>& origins) const;
  void write(int shot, const std::vector<float>& image) const;
  std::vector<int> missing() const;
  // Throws if any file is missing or damaged.
  std::vector<float> stack() const;

 private:
  std::vector<uint64_t> read_origins() const;
  void take_unchanged_shots(const std::vector<int>& shots, const std::vector<uint64_t>& origins) const;
  void require_shots(const std::vector<int>& shots) const;
  void claim_for(uint64_t command) const;

  std::filesystem::path directory_;
  int shots_;
  size_t cells_;
};

}  // namespace seismic
