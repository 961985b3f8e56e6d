#include "launcher/host/input_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/error.h"

namespace halyard::launcher {

struct InputWatch::State {
  struct Watched {
    archive::Input input;
    uint64_t stamp = 0;  // at which it is known to have that digest; 0 if there is none
    archive::InputListing::History history;
  };

  std::vector<Watched> inputs;
  bool is_trusted = false;  // the job itself may write it again

  std::mutex mutex;  // for the rest
  std::condition_variable changed;
  uint64_t asked = 0;
  Findings findings;
  bool closing = false;

  void look_at(Watched& each, Findings& found) const try {
    const std::string& path = each.input.path;
    const archive::InputListing listing(path);
    const archive::InputListing::History before = std::exchange(each.history, listing.history());
    const bool is_untouched = before.writings == each.history.writings && before.changes == each.history.changes;
    // Python writes those as it imports, and they change the digest.
    if (listing.stamp() == each.stamp || (listing.has_bytecode() && is_untouched)) return;
    const bool has_settled = listing.time_to_settle() == 0s;
    const archive::InputSum sum = listing.read_share(0, 1, [] {});
    const bool is_same = sum.digest == each.input.sum.digest;
    each.stamp = is_same && has_settled ? listing.stamp() : 0;
    if (!is_same)
      found.change =
          fmt::format("the input {} has changed since the survey began; put it back, and run the survey again",
                      listing.changed_file(each.input.sum, sum).value_or(path).c_str());
    if (!each.history.may_have_had_other_bytes_since(before) || is_trusted) return;
    ++found.disturbances;
    found.disturbance = fmt::format("the input {} was written to or moved while the task ran", path);
  } catch (const Error& error) {
    ++found.disturbances;
    found.disturbance = error.what();
  }

  void run() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [&] { return closing || asked != findings.answered; });
      if (closing) return;
      Findings found = findings;
      found.answered = asked;
      lock.unlock();
      for (Watched& each : inputs) look_at(each, found);
      lock.lock();
      findings = std::move(found);
    }
  }
};

InputWatch::InputWatch(const JobOptions& options, const Settings& settings) : state_(std::make_shared<State>()) {
  state_->is_trusted = settings.trust_inputs;
  for (const archive::Input& input : options.surveyed_inputs) {
    const archive::InputListing listing(input.path);
    const bool is_as_read = std::ranges::count(settings.surveyed_inputs, listing.stamp(), &SurveyedInput::stamp) > 0;
    state_->inputs.push_back({input, is_as_read ? listing.stamp() : 0, listing.history()});
  }
  if (!state_->inputs.empty()) thread_ = start_thread("halyard-inputs", [state = state_] { state->run(); });
}

InputWatch::~InputWatch() {
  const std::lock_guard lock(state_->mutex);
  state_->closing = true;
  state_->changed.notify_all();
  if (state_->asked != state_->findings.answered) thread_.detach();
}

uint64_t InputWatch::ask() {
  const std::lock_guard lock(state_->mutex);
  state_->changed.notify_all();
  return state_->inputs.empty() ? 0 : ++state_->asked;
}

InputWatch::Findings InputWatch::findings() const {
  const std::lock_guard lock(state_->mutex);
  return state_->findings;
}

}  // namespace halyard::launcher
