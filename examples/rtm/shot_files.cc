#include "shot_files.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <fstream>
#include <set>

#include "errors.h"
#include "options.h"

namespace seismic {
namespace {

// A file has the image's floats, and then this.
std::string seal_of(int shot, const std::vector<float>& image) {
  return fmt::format("{:016x}", XXH3_64bits_withSeed(image.data(), image.size() * sizeof(float), shot));
}

}  // namespace

std::filesystem::path ShotFiles::path(int shot) const { return directory_ / fmt::format("shot-{}", shot); }

void ShotFiles::prepare(int shot) const {
  std::error_code error;
  create_directories(directory_, error);
  if (error) fail("cannot make {}: {}; give another --shot-dir", directory_.string(), error.message());
  sync_name(directory_);
  sync_name(directory_.parent_path());
  check_output(kMaker, path(shot), true);
}

void ShotFiles::write(int shot, const std::vector<float>& image) const {
  std::string bytes(reinterpret_cast<const char*>(image.data()), image.size() * sizeof(float));
  bytes += seal_of(shot, image);
  write_output(kMaker, path(shot), bytes, true, true);  // under another name, which it syncs and then renames
}

std::vector<int> ShotFiles::missing() const {
  if (!exists(directory_))
    fail("there is no {}; give the options and the files that the tasks had", directory_.string());
  const std::set<std::filesystem::path> present(std::filesystem::directory_iterator(directory_), {});
  std::vector<int> shots;
  for (int shot = 0; shot < shots_; ++shot)
    if (!present.contains(path(shot))) shots.push_back(shot);
  return shots;
}

std::vector<float> ShotFiles::stack() const {
  if (const std::vector<int> shots = missing(); !shots.empty())
    fail("{} lacks these shots: {}; run each again, with HALYARD_TASK set to its number", directory_.string(),
         fmt::join(shots, ", "));
  std::vector<float> sum(cells_), image(cells_);
  for (int shot = 0; shot < shots_; ++shot) {
    std::string seal;
    std::ifstream(path(shot), std::ios::binary).read(reinterpret_cast<char*>(image.data()), cells_ * sizeof(float)) >>
        seal;
    if (seal != seal_of(shot, image))
      fail("{} is damaged or cannot be read; run it again, with HALYARD_TASK={}", path(shot).string(), shot);
    std::ranges::transform(sum, image, sum.begin(), std::plus());
  }
  return sum;
}

}  // namespace seismic
