#include "aftermath.h"

#include <unistd.h>

#include <algorithm>
#include <cinttypes>

#include "variables.h"

namespace audit {
namespace {

// Long enough for a replacement to have started, and short enough to be done before the launcher ends one that is out.
constexpr double kLinger = 0.25;

bool one_in(uint64_t times) { return mix(static_cast<uint64_t>(now() * 1e6)) % times == 0; }

halyard_status test_rank(const Team& team, int member) {
  halyard_wait_options options = team.whole();
  options.ranks = &team.ranks[member];
  options.rank_count = 1;
  int met = 0;
  uint64_t seen = 0;
  return halyard_test(&team.commons->tally, HALYARD_GE, 0, &options, &met, &seen);
}

}  // namespace

Aftermath::Aftermath(const Team& team, Ledger& ledger, Drummer& drummer, Sentries& sentries)
    : team_(team), ledger_(ledger), drummer_(drummer), sentries_(sentries) {}

void Aftermath::examine(Epoch* epoch) {
  freeze(*halyard_last_error());
  if (note_error(ledger_, "told") != HALYARD_PEER_FAILED) give_up(ledger_);
  find_the_failed();
  if (is_out()) take_back_sources(epoch);
  if (one_in(4)) sleep_for(kLinger);
  for (const auto& [member, fenced] : fenced_) {
    if (epoch != nullptr) epoch->post().check_in_flight(member);
    try_calls(member);
  }
  exit_if_out();
  leave(epoch, true);
}

void Aftermath::leave(Epoch* epoch, bool broken) {
  drummer_.rest();
  if (epoch != nullptr) bequest_.emplace(team_, ledger_, epoch->id(), broken);
  take_back_sources(epoch);
  if (epoch != nullptr) part(epoch->id());
}

// A quiet frees the sources of the non-blocking puts, whatever it returns.
void Aftermath::take_back_sources(Epoch* epoch) {
  halyard_quiet(team_.side);
  if (epoch != nullptr) epoch->post().spoil_sources();
}

// From now until the recovery, the desk of the process that `error` names must not change.
void Aftermath::freeze(const halyard_error& error) {
  const int member = team_.failed_member(error);
  if (member >= 0 && !fenced_.contains(member)) fenced_[member] = {error, digest(&team_.desks[member], sizeof(Desk))};
}

void Aftermath::find_the_failed() {
  for (int member = 0; member < team_.size(); ++member)
    if (test_rank(team_, member) == HALYARD_PEER_FAILED) freeze(*halyard_last_error());
}

void Aftermath::try_calls(int member) {
  const int rank = team_.ranks[member];
  uint64_t word = 1;
  uint64_t* target = &team_.my_desk().counter;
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
  ledger_.note("tried", R"("rank":%d,"statuses":%s)", rank, listed(statuses).c_str());
}

// Puts that nothing but the recovery completes.
void Aftermath::part(uint64_t epoch) {
  const std::vector<uint64_t> stamps(std::size(team_.my_desk().parting), epoch);
  std::vector<int> accepted;
  for (const int rank : team_.ranks)
    if (halyard_put(team_.side, team_.my_desk().parting, stamps.data(), kStripBytes, rank) == HALYARD_OK)
      accepted.push_back(rank);
  ledger_.note("parted", R"("epoch":%)" PRIu64 R"(,"ranks":%s)", epoch, listed(accepted).c_str());
}

bool Aftermath::try_to_recover() {
  ledger_.note("recovering", R"("team":%d)", team_.number);
  if (halyard_recover(team_.group) == HALYARD_OK && halyard_recover(team_.inner) == HALYARD_OK) return true;
  freeze(*halyard_last_error());
  if (note_error(ledger_, "told") != HALYARD_PEER_FAILED) give_up(ledger_);
  return false;
}

std::vector<uint64_t> Aftermath::recover(Epoch* epoch) {
  // Half of the attempts are made on a thread that has made no other call.
  while (!std::async(one_in(2) ? std::launch::async : std::launch::deferred, [this] { return try_to_recover(); }).get())
    exit_if_out();
  std::vector<uint64_t> partings(team_.size());
  for (int member = 0; member < team_.size(); ++member) {
    const uint64_t stamp = std::ranges::min(team_.desks[member].parting);
    partings[member] = Bequest::landed(team_.desks[member], stamp) ? stamp : 0;
    if (epoch != nullptr) epoch->post().check_in_flight(member);
  }
  if (bequest_) bequest_->inspect();
  bequest_.reset();
  ledger_.note("recovered", R"("team":%d)", team_.number);
  sentries_.debrief(!fenced_.empty());
  check_frozen();
  team_.wipe();
  return partings;
}

void Aftermath::check_frozen() {
  for (const auto& [member, fenced] : fenced_)
    ledger_.note("fenced", R"("rank":%d,"incarnation":%u,"cause":%d,"when_told":"%)" PRIx64 R"(","now":"%)" PRIx64 "\"",
                 fenced.error.rank, fenced.error.incarnation, fenced.error.cause, fenced.digest,
                 digest(&team_.desks[member], sizeof(Desk)));
  fenced_.clear();
}

void Aftermath::exit_if_out() {
  if (!is_out()) return;
  ledger_.note("out", R"("team":%d)", team_.number);
  for (int member = 0; member < team_.size(); ++member)
    if (member != team_.me) try_calls(member);
  if (habits.variables && one_in(2))
    try_fork(team_, ledger_);
  else
    sleep_for(kLinger);
  sentries_.debrief(true);
  check_frozen();
  _exit(1);
}

}  // namespace audit
