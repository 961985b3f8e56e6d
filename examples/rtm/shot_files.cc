#include "shot_files.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>

#include "base/new_file.h"
#include "errors.h"

namespace seismic {
namespace {

constexpr const char* kOrigins = ".origins";

// A file has the image's floats, and then this.
std::string seal_of(int shot, const std::vector<float>& image) {
  return fmt::format("{:016x}", XXH3_64bits_withSeed(image.data(), image.size() * sizeof(float), shot));
}

}  // namespace

std::filesystem::path ShotFiles::path(int shot) const { return directory_ / fmt::format("shot-{}", shot); }

void ShotFiles::prepare(int shot, const Options& options, const std::vector<uint64_t>& origins) const {
  std::error_code error;
  create_directories(directory_, error);
  if (error) fail("cannot make {}: {}; give another --shot-dir", directory_.string(), error.message());
  halyard::sync_name(directory_);
  halyard::sync_name(directory_.parent_path());
  check_output(kMaker, path(shot), true);
  if (options.done_before) {
    take_unchanged_shots(*options.done_before, origins);
    require_shots(*options.done_before);
  }
  claim_for(options.command);
  if (!exists(directory_ / kOrigins))
    write_output(kMaker, directory_ / kOrigins, fmt::format("{}\n", fmt::join(origins, "\n")), true, true);
}

std::vector<uint64_t> ShotFiles::read_origins() const {
  std::ifstream file(directory_ / kOrigins);
  return {std::istream_iterator<uint64_t>(file), {}};
}

// A survey with one new file of traces has a new directory, but its other shots are as they were.
void ShotFiles::take_unchanged_shots(const std::vector<int>& shots, const std::vector<uint64_t>& origins) const {
  for (const std::filesystem::path& folder : std::filesystem::directory_iterator(directory_.parent_path())) {
    const ShotFiles other(folder, shots_, cells_);
    const std::vector<uint64_t> theirs = other.read_origins();
    if (folder == directory_ || theirs.size() != origins.size()) continue;
    for (const int shot : shots) {
      std::error_code error;  // one that it lacks is named next
      if (theirs.at(shot) == origins[shot]) create_hard_link(other.path(shot), path(shot), error);
    }
  }
}

void ShotFiles::require_shots(const std::vector<int>& shots) const {
  std::vector<int> lacking;
  std::ranges::set_intersection(missing(), shots, std::back_inserter(lacking));
  if (!lacking.empty())
    fail("{} lacks shots whose tasks are done, so this one could never be stacked; add {} to --redo",
         directory_.string(), fmt::join(lacking, ","));
}

// If one command's tasks came to different surveys, no directory would get all the shots, and no task would stack them.
// Each leaves a mark before it looks for others', so of two that differ at least one is refused.
void ShotFiles::claim_for(uint64_t command) const {
  const std::filesystem::path top = directory_.parent_path();
  const std::string prefix = fmt::format(".command-{:016x}-", command), count = fmt::format("{}{}", prefix, shots_);
  const std::filesystem::path own = top / fmt::format("{}.{}", count, directory_.filename().string());
  const bool is_new = !exists(own);
  if (is_new && !std::ofstream(own)) fail("cannot write {}; give another --shot-dir", own.string());
  for (const std::filesystem::path& mark : std::filesystem::directory_iterator(top)) {
    if (mark == own || !mark.stem().string().starts_with(prefix) || !mark.has_extension()) continue;
    const ShotFiles other(top / mark.extension().string().substr(1), shots_, cells_);
    if (!exists(other.directory_) || (mark.stem() == count && other.missing().empty())) continue;
    if (is_new) remove(own);
    fail(
        "{} has shots of this same command, but of other input files or another number of tasks, and they cannot be "
        "stacked with this one; give every host the same files with no link of its own, or remove it and run all the "
        "tasks again",
        other.directory_.string());
  }
}

void ShotFiles::write(int shot, const std::vector<float>& image) const {
  std::string bytes(reinterpret_cast<const char*>(image.data()), image.size() * sizeof(float));
  bytes += seal_of(shot, image);
  write_output(kMaker, path(shot), bytes, true, true);  // under another name, which it syncs and then renames
}

std::vector<int> ShotFiles::missing() const {
  if (!exists(directory_))
    fail("there is no {}; give the options and the files that the tasks had, and their number as --shots",
         directory_.string());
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
