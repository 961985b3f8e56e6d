#include "launcher/host/job_inputs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "base/error.h"
#include "base/settings.h"

namespace halyard::launcher {
namespace {

// Tasks would each read an input again that had only just been written. From this size, waiting costs less.
constexpr uint64_t kInputBytesWorthAWait = 64 * kMiB;

std::string with_escapes(const std::string& path) {
  std::string text;
  for (const char each : path) text += each == ':' || each == '\\' ? std::string{'\\', each} : std::string{each};
  return text;
}

// The kernel starts no program that has a longer variable.
void set_for_ranks(const char* name, const std::string& value) {
  constexpr size_t kLongestVariable = 128 * kKiB;
  if (std::strlen(name) + value.size() + 2 > kLongestVariable)
    fail(HALYARD_INVALID_ARGUMENT,
         "there are too many inputs to pass on to the ranks; give --input the folders that hold them");
  setenv(name, value.c_str(), 1);
}

SurveyedInput survey_input(const std::string& path, archive::Inputs& inputs) {
  if (path == archive::kNoInput) return {};
  archive::InputListing listing(path);
  if (listing.bytes() >= kInputBytesWorthAWait && listing.time_to_settle() > 0s) {
    std::this_thread::sleep_for(listing.time_to_settle());
    listing = archive::InputListing(path);
  }
  const uint64_t stamp = listing.time_to_settle() == 0s ? listing.stamp() : 0;
  inputs.push_back({path, listing.bytes(), listing.read_share(0, 1, [] {})});
  return {stamp, inputs.back().sum.digest, inputs.back().sum.locator};
}

}  // namespace

void declare_job_inputs(JobOptions& options, const std::vector<std::string>& paths) {
  std::vector<std::string> given = Settings::from_environment().inputs, whole, surveyed;
  given.insert(given.end(), paths.begin(), paths.end());
  for (const std::string& path : given) {
    archive::require_input(path, options.checkpoint_dir);
    const std::string absolute = std::filesystem::absolute(path);
    if (std::ranges::count(whole, with_escapes(absolute)) != 0) continue;
    whole.push_back(with_escapes(absolute));
    if (options.tasks == 0) continue;
    const SurveyedInput found = survey_input(absolute, options.surveyed_inputs);
    surveyed.push_back(fmt::format("{:x} {:x} {:x}", found.stamp, found.digest, found.locator));
  }
  if (given.empty()) return;
  set_for_ranks("HALYARD_INPUTS", fmt::format("{}", fmt::join(whole, ":")));
  set_for_ranks("HALYARD_SURVEYED", fmt::format("{}", fmt::join(surveyed, " ")));
  if (options.command == 0) options.declared_inputs = whole.size() - std::ranges::count(whole, archive::kNoInput);
  // A host with another copy must not join.
  for (const archive::Input& input : options.surveyed_inputs) options.work += fmt::format("\n{:x}", input.sum.digest);
}

}  // namespace halyard::launcher
