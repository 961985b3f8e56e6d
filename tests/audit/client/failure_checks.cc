#include "failure_checks.h"

#include <unistd.h>

#include <cinttypes>
#include <optional>

#include "variables.h"

namespace audit {
namespace {

// Long enough for a write that is under way to land, and short enough to be done before the launcher ends one that is
// out.
constexpr double kLinger = 0.25;

halyard_status test_rank(const Team& team, int member) {
  halyard_wait_options options = team.whole();
  options.ranks = &team.ranks[member];
  options.rank_count = 1;
  int met = 0;
  uint64_t seen = 0;
  return halyard_test(&team.shared->tally, HALYARD_GE, 0, &options, &met, &seen);
}

}  // namespace

FailureChecks::FailureChecks(const Team& team, Recorder& recorder, BackgroundWriter& writer, WaitingThreads& waiters)
    : team_(team), recorder_(recorder), writer_(writer), waiters_(waiters) {}

void FailureChecks::examine(Epoch* epoch) {
  freeze(*halyard_last_error());
  note_failure(recorder_);
  find_the_failed();
  if (is_out()) take_back_sources(epoch);
  if (one_in(4)) sleep_for(kLinger);
  for (const auto& [member, fenced] : fenced_) {
    if (epoch != nullptr) epoch->messages().check_in_flight(member);
    try_calls(member);
  }
  exit_if_out();
  writer_.suspend();
  std::optional<AbandonedPuts> abandoned;
  if (epoch != nullptr) abandoned.emplace(team_, recorder_, epoch->id());
  take_back_sources(epoch);
  sleep_for(kLinger);
  for (int member = 0; epoch != nullptr && member < team_.size(); ++member) epoch->messages().check_in_flight(member);
  if (abandoned) abandoned->inspect();
  waiters_.expect_failed(!fenced_.empty());
  check_frozen();
}

// A quiet frees the sources of the non-blocking puts, whatever it returns.
void FailureChecks::take_back_sources(Epoch* epoch) {
  halyard_quiet(team_.side);
  halyard_quiet(HALYARD_DEFAULT_CONTEXT);
  if (epoch != nullptr) epoch->messages().spoil_sources();
}

// From now on, the peer area of the process that `error` names must not change.
void FailureChecks::freeze(const halyard_error& error) {
  const int member = team_.failed_member(error);
  if (member >= 0 && !fenced_.contains(member))
    fenced_[member] = {error, digest(&team_.areas[member], sizeof(PeerArea))};
}

void FailureChecks::find_the_failed() {
  for (int member = 0; member < team_.size(); ++member)
    if (test_rank(team_, member) == HALYARD_PEER_FAILED) freeze(*halyard_last_error());
}

void FailureChecks::try_calls(int member) {
  const int rank = team_.ranks[member];
  uint64_t word = 1;
  uint64_t* target = &team_.my_area().counter;
  const halyard_wait_options whole = team_.whole();
  const std::array statuses{halyard_put(team_.side, target, &word, 8, rank),
                            halyard_put_signal(team_.side, nullptr, nullptr, 0, target, 1, HALYARD_SIGNAL_ADD, rank),
                            halyard_get(team_.side, &word, target, 8, rank),
                            halyard_atomic(team_.side, HALYARD_ATOMIC_ADD, target, 8, 1, 0, &word, rank),
                            test_rank(team_, member),
                            halyard_wait(target, HALYARD_GE, 0, &whole, nullptr),
                            halyard_sync(team_.group),
                            halyard_sync(team_.inner),
                            halyard_halo_start(team_.halo)};
  recorder_.note("tried", R"("rank":%d,"statuses":%s)", rank, listed(statuses).c_str());
}

void FailureChecks::check_frozen() {
  for (const auto& [member, fenced] : fenced_)
    recorder_.note("fenced",
                   R"("rank":%d,"incarnation":%u,"cause":%d,"when_told":"%)" PRIx64 R"(","now":"%)" PRIx64 "\"",
                   fenced.error.rank, fenced.error.incarnation, fenced.error.cause, fenced.digest,
                   digest(&team_.areas[member], sizeof(PeerArea)));
  fenced_.clear();
}

void FailureChecks::exit_if_out() {
  if (!is_out()) return;
  recorder_.note("out", R"("team":%d)", team_.number);
  for (int member = 0; member < team_.size(); ++member)
    if (member != team_.me) try_calls(member);
  if (variants.variables && one_in(2))
    try_fork(team_, recorder_);
  else
    sleep_for(kLinger);
  waiters_.expect_failed(true);
  check_frozen();
  _exit(1);
}

}  // namespace audit
