#include "checkpoint/declared_inputs.h"

#include <map>

#include "archive/sharing.h"
#include "checkpoint/files/output_files.h"
#include "checkpoint/session/agreement.h"
#include "checkpoint/session/own_work.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

using archive::Input;
using archive::InputListing;
using archive::InputSum;

const auto library_loaded_at = std::chrono::system_clock::now();

// It needs no clock, and shows a folder above the file that has been swapped, but only of what this process has opened.
std::optional<std::filesystem::path> changed_since_opening(const InputListing& listing) {
  for (const std::filesystem::path& path : listing.files()) {
    const std::string name = name_of_file(path);
    const auto facts = [](const Stamp& each) { return std::tuple(each.inode, each.length, each.changed_at); };
    const std::optional<Stamp> first = OutputFiles::of_process().first_stamp_of(name);
    if (first && facts(*first) != facts(Stamp::of(facts_of_file(name)))) return path;
  }
  return std::nullopt;
}

// The set-up may have read the input at any time, and a digest must be of what it found. So this follows our reading.
void require_unchanged_since_the_start(const Input& input) {
  const InputListing listing(input.path);
  std::optional<std::filesystem::path> changed = listing.changed_after(library_loaded_at);
  if (!changed) changed = changed_since_opening(listing);
  if (changed)
    fail(HALYARD_MISMATCH,
         "the input {} was changed after the program had started, which may have read it before; run the job again. "
         "If the job itself makes that input before it reads it, or the file server's clock is ahead, set "
         "HALYARD_TRUST_INPUTS=on",
         changed->c_str());
}

// What this process has read, and under --tasks its launcher, by the stamps that the files then had.
class KnownSums {
 public:
  static KnownSums& of_process() {
    static KnownSums& known = *new KnownSums;  // an exit handler may yet run a loop
    return known;
  }

  std::optional<InputSum> find(uint64_t stamp, const Settings& settings) const {
    for (const SurveyedInput& each : settings.surveyed_inputs)
      if (each.stamp == stamp) return InputSum{each.digest, each.locator};
    const std::lock_guard lock(mutex_);
    return sums_.contains(stamp) ? std::optional(sums_.at(stamp)) : std::nullopt;
  }
  void note(uint64_t stamp, const InputSum& sum) {
    const std::lock_guard lock(mutex_);
    sums_[stamp] = sum;
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint64_t, InputSum> sums_;
};

// A large input that this member has yet to read.
struct SharedReading {
  Input* input;
  InputListing listing;
  bool has_settled = listing.time_to_settle() == 0s;
};

// Returns those that are too large for that.
std::vector<SharedReading> read_alone(std::span<Input> inputs, const Settings& settings) {
  std::vector<SharedReading> readings;
  for (Input& input : inputs) {
    InputListing listing(input.path);
    input.bytes = listing.bytes();
    if (input.bytes <= kInputBytesReadAlone)
      input.sum = listing.read_share(0, 1, [] {});
    else if (const std::optional<InputSum> known = KnownSums::of_process().find(listing.stamp(), settings))
      input.sum = *known;
    else
      readings.push_back({&input, std::move(listing)});
  }
  return readings;
}

// The same for all who have the very same files. Only a server's file is known to be its namesakes on other hosts.
uint64_t team_of(const SharedReading& reading, const Session& session) {
  const std::string& path = reading.input->path;
  const Agent& agent = session.agent();
  if (!archive::is_of_a_network_kind(path))
    return mix(machine_of(agent.view().endpoint(agent.self().rank)), reading.listing.stamp()) | 1;
  return mix(digest(std::as_bytes(std::span(path))), reading.listing.outline()) | 1;
}

// Collective. Every member gives as many words, and gets them all, by member.
std::vector<uint64_t> gather_words(Agreement& agreement, const Members& members, std::span<const uint64_t> own) {
  std::vector<uint64_t> all(members.size() * own.size());
  std::ranges::copy(own, all.begin() + members.self() * std::ssize(own));
  agreement.maximum_of_each(all);
  return all;
}

// Collective. Each member has no more than `most` readings.
void read_in_teams(Agreement& agreement, const Session& session, std::span<SharedReading> readings, size_t most) {
  const Members& members = session.group().members();
  std::vector<uint64_t> own_teams(most), own_sums(2 * most);
  for (size_t index = 0; index < readings.size(); ++index) own_teams[index] = team_of(readings[index], session);
  const std::vector<uint64_t> teams = gather_words(agreement, members, own_teams);
  agreement.attempt([&] {
    for (size_t index = 0; index < readings.size(); ++index) {
      const auto own = teams.begin() + static_cast<ptrdiff_t>(members.self() * most + index);
      const InputSum share = readings[index].listing.read_share(
          std::count(teams.begin(), own, *own), std::ranges::count(teams, *own), [&] { session.check(); });
      own_sums[2 * index] = share.digest, own_sums[2 * index + 1] = share.locator;
    }
  });
  const std::vector<uint64_t> sums = gather_words(agreement, members, own_sums);
  for (size_t index = 0; const SharedReading& reading : readings) {
    InputSum sum;
    for (size_t place = 0; place < teams.size(); ++place)
      if (teams[place] == own_teams[index]) sum += {sums[2 * place], sums[2 * place + 1]};
    reading.input->sum = sum;
    if (reading.has_settled) KnownSums::of_process().note(reading.listing.stamp(), sum);
    ++index;
  }
}

}  // namespace

void read_inputs(Agreement& agreement, const Session& session, std::span<Input> inputs) {
  std::vector<SharedReading> readings;
  agreement.attempt([&] { readings = read_alone(inputs, session.agent().settings()); });
  uint64_t most = readings.size();
  agreement.maximum(most);
  if (most > 0) read_in_teams(agreement, session, readings, most);
}

bool was_changed_since_the_start(const Input& input, const Launch& launch) {
  const auto job_began =
      std::chrono::system_clock::now() - std::chrono::floor<std::chrono::microseconds>(now() - launch.began);
  bool is_of_earlier_start = false;
  const std::optional<Error> error = error_of([&] {
    require_unchanged_since_the_start(input);
    is_of_earlier_start = world_incarnation > 0 && InputListing(input.path).changed_after(job_began);
  });
  return error || is_of_earlier_start;
}

InputDates dates_of_input(const std::filesystem::path& path) try {
  const InputListing listing(path);
  const bool is_steady = listing.time_to_settle() == 0s && !listing.changed_after(library_loaded_at);
  return {is_steady ? listing.outline() : 0, listing.changed_at().time_since_epoch() / 1ns};
} catch (const Error&) {
  return {};
}

DeclaredInputs::DeclaredInputs(const Settings& settings, const DeclaredInputs* outer) {
  if (outer) *this = *outer, all_inputs_ = 0;
  for (const std::string& path : settings.inputs) note(path);
}

void DeclaredInputs::add(const std::filesystem::path& path, const std::filesystem::path& directory) {
  archive::require_input(path, directory);
  note(path);
}

void DeclaredInputs::note(const std::string& path) {
  are_declared_ = true;
  const std::string whole = std::filesystem::absolute(path);
  if (path != archive::kNoInput && std::ranges::count(inputs_, whole, &Input::path) == 0) inputs_.push_back({whole});
}

DeclaredInputs::Vote DeclaredInputs::begin_to_read(const Session& session) {
  const Settings& settings = session.agent().settings();
  // Another member may still be making a trusted input.
  if (settings.trust_inputs && known_ < inputs_.size()) return {.needs_others = 1};
  const OwnWork work(session);
  if (!read_alone(std::span(inputs_).subspan(known_), settings).empty()) return {.needs_others = 1};
  return {.lists = check_what_was_read(settings)};
}

Unanimous DeclaredInputs::check_what_was_read(const Settings& settings) const {
  compare_with_survey(settings);
  if (!settings.trust_inputs)
    std::ranges::for_each(std::span(inputs_).subspan(known_), require_unchanged_since_the_start);
  return Unanimous(archive::digest_of_inputs(inputs_));
}

void DeclaredInputs::finish_reading(Agreement& agreement, const Session& session, Vote vote) {
  if (vote.needs_others) {
    const Settings& settings = session.agent().settings();
    const OwnWork work(session);
    read_inputs(agreement, session, std::span(inputs_).subspan(known_));
    agreement.attempt([&] { vote.lists = check_what_was_read(settings); });
    agreement.maximum(vote.lists);
  }
  const uint64_t own = archive::digest_of_inputs(inputs_);
  known_ = inputs_.size();
  all_inputs_ = own;
  if (vote.lists.holds()) return;
  const std::vector<uint64_t> each = gather_words(agreement, session.group().members(), {&own, 1});
  all_inputs_ = 0;
  for (const uint64_t list : std::set(each.begin(), each.end())) all_inputs_ += list;
}

// The list of done tasks has what the launcher read.
void DeclaredInputs::compare_with_survey(const Settings& settings) const {
  for (size_t index = 0; index < std::min(settings.inputs.size(), settings.surveyed_inputs.size()); ++index)
    for (const Input& input : inputs_)
      if (input.path == settings.inputs[index] && input.sum.digest != settings.surveyed_inputs[index].digest)
        fail(HALYARD_MISMATCH, "the input {} has changed since the survey began; put it back, and run the survey again",
             input.path);
}

}  // namespace halyard::checkpoint
