#include "epoch.h"

#include <algorithm>
#include <cinttypes>
#include <utility>

#include "variables.h"

namespace audit {
namespace {

constexpr double kLongestPassiveSeconds = 3, kComputeSeconds = 4.5;
constexpr int kTicketsEach = 2;

uint64_t swaps_in(uint64_t step) {
  if (variants.strips) return 3;
  return variants.bulk || step % 16 >= 13 ? 1 : 0;
}

}  // namespace

Epoch::Epoch(const Team& team, Recorder& recorder, BackgroundWriter& writer, WaitingThreads& waiters, uint64_t seed)
    : team_(team),
      recorder_(recorder),
      writer_(writer),
      waiters_(waiters),
      incarnations_(team.size()),
      background_signals_(team.size()),
      id_(meet()),
      key_(mix(seed, id_)),
      messages_(team, recorder, key_),
      halo_steps_(team, recorder) {
  recorder_.note("running", R"("epoch":%)" PRIu64 R"(,"incarnations":%s)", id_, listed(incarnations_).c_str());
}

uint64_t Epoch::meet() {
  must(halyard_barrier(team_.group));
  const uint64_t incarnation = team_.incarnation;
  must(halyard_allgather(team_.group, &incarnation, incarnations_.data(), sizeof incarnation));
  auto id = static_cast<uint64_t>(now() * 1e6);
  must(halyard_allreduce(team_.group, &id, &id, 1, HALYARD_UINT64, HALYARD_MAX));
  return id;
}

void Epoch::run(Requests& requests, double until, RareCalls* rare_calls) {
  writer_.resume();
  start_waiters();
  for (bool stop = false; !stop; ++phase_) {
    const uint64_t key = mix(~key_, phase_);
    const int passive_member = static_cast<int>(mix(key, 1) % team_.size());
    const int waker = static_cast<int>(mix(key, 2) % team_.size());
    if (team_.me == passive_member && passive_member != waker) stay_passive(key, waker);
    if (team_.me == waker && passive_member != waker) wake(key, passive_member);
    if (variants.variables && mix(key, 3 + team_.me) % 16 == 0) try_fork(team_, recorder_);
    for (uint64_t step = 0; step < kStepsPerPhase; ++step) {
      if (requests.compute.exchange(false)) compute(kComputeSeconds);
      messages_.step();
      check_background_writes();
      for (uint64_t swap = 0; swap < swaps_in(step); ++swap) halo_steps_.step(mix(key + swap, step));
    }
    if (rare_calls != nullptr) rare_calls->run(~key);
    stop = close_phase(key, requests.stop || now() > until, rare_calls);
  }
  writer_.suspend();
  waiters_.release();
  must(halyard_barrier(team_.group));
}

// Only in half of the members, since a waiting thread changes who moves the data.
void Epoch::start_waiters() {
  if (mix(key_, team_.me) % 2 == 0) waiters_.start();
}

void Epoch::check_background_writes() {
  for (int member = 0; member < team_.size(); ++member) {
    const uint64_t sequence = peek(team_.areas[member].background_signal);
    if (sequence == background_signals_[member]) continue;
    recorder_.expect(Promise::Fencing, BackgroundWriter::incarnation_of(sequence), incarnations_[member],
                     "a sequence's incarnation");
    recorder_.expect(Promise::Fence, sequence, std::max(sequence, background_signals_[member]),
                     "sets with fences between them");
    background_signals_[member] = sequence;
  }
}

// Makes no call, on any thread, until the waker has had a put, a quiet, a get and a signal go through.
void Epoch::stay_passive(uint64_t key, int waker) {
  writer_.suspend();
  waiters_.release();
  team_.signal(waker, team_.my_area().passive, phase_ + 1);
  const PeerArea& area = team_.areas[waker];
  const double began = now();
  for (bool noted = false; peek(area.alarm) <= phase_ && now() < began + kLongestPassiveSeconds; sleep_for(0.0002))
    if (now() > began + 0.1 && !std::exchange(noted, true))  // in case it does not live to the end of it
      recorder_.note("passive", R"("began":%.4f)", began);
  const bool woken = peek(area.alarm) > phase_;
  if (now() > began + 0.1) recorder_.note("was_passive", R"("began":%.4f,"woken":%d)", began, woken);
  if (!woken) team_.wait(area.alarm, HALYARD_GT, phase_);
  recorder_.got(Promise::Progress, digest(area.passive_data), digest(noise(key, kStripBytes)),
                "a put to a passive member");
  writer_.resume();
  start_waiters();
}

void Epoch::wake(uint64_t key, int passive_member) {
  team_.wait(team_.areas[passive_member].passive, HALYARD_GT, phase_);
  PeerArea& area = team_.my_area();
  const int rank = team_.ranks[passive_member];
  const Bytes passive_data = noise(key, kStripBytes);
  Bytes echo(kStripBytes);
  recorder_.sent(Promise::Progress, digest(passive_data));
  recorder_.count_put();
  must(halyard_put(team_.side, area.passive_data, passive_data.data(), kStripBytes, rank));
  must(halyard_quiet(team_.side));
  must(halyard_get(team_.side, echo.data(), area.passive_data, kStripBytes, rank));
  recorder_.expect(Promise::Progress, digest(echo), digest(passive_data), "a get from a passive member");
  team_.signal(passive_member, area.alarm, phase_ + 1);
}

void Epoch::compute(double seconds) {
  writer_.suspend();
  const double began = now();
  recorder_.note("computing", R"("until":%.4f)", began + seconds);
  while (now() < began + seconds) continue;
  recorder_.note("computed", R"("began":%.4f)", began);
  // If a member failed meanwhile, this call must say so, although the replacement has long since started.
  team_.wait(team_.shared->tally, HALYARD_GE, 0);
  writer_.resume();
}

// All members draw from one word, so each number must be drawn by just one of them.
uint64_t Epoch::draw_tickets(uint64_t key) {
  uint64_t sum = 0;
  for (int i = 0; i < kTicketsEach; ++i) {
    uint64_t ticket = 0;
    must(halyard_atomic(team_.side, HALYARD_ATOMIC_ADD, &team_.shared->tickets, 8, 1, 0, &ticket,
                        team_.ranks[key % team_.size()]));
    sum += mix(ticket);
  }
  return sum;
}

void Epoch::check_collectives(uint64_t key) {
  const int root = static_cast<int>(key % team_.size());
  const Bytes news = noise(key, 1 + key % kStripBytes);
  Bytes heard = team_.me == root ? news : Bytes(news.size());
  must(halyard_broadcast(team_.group, heard.data(), heard.size(), root));
  recorder_.expect(Promise::Collectives, digest(heard), digest(news), "a broadcast");

  // These terms round differently in each order.
  double sum = 1 / static_cast<double>(1 + mix(key, team_.me) % 1000);
  std::vector<double> sums(team_.size());
  must(halyard_allreduce(team_.group, &sum, &sum, 1, HALYARD_DOUBLE, HALYARD_SUM));
  must(halyard_allgather(team_.group, &sum, sums.data(), sizeof sum));
  recorder_.expect(Promise::Collectives, std::ranges::count(sums, sum), sums.size(), "members with the same bits");
}

bool Epoch::close_phase(uint64_t key, bool stop, RareCalls* rare_calls) {
  std::array<uint64_t, 3> sums{stop, draw_tickets(key), mix(key, team_.me)};
  must(halyard_barrier(team_.group));
  messages_.check_idle(static_cast<int>(phase_ % team_.size()));
  team_.shared->tickets = 0;
  if (rare_calls != nullptr) rare_calls->settle(~key);
  must(halyard_allreduce(team_.inner, sums.data(), sums.data(), sums.size(), HALYARD_UINT64, HALYARD_SUM));

  uint64_t tickets = 0, shares = 0;
  for (int ticket = 0; ticket < kTicketsEach * team_.size(); ++ticket) tickets += mix(ticket);
  for (int member = 0; member < team_.size(); ++member) shares += mix(key, member);
  recorder_.expect(Promise::Once, sums[1], tickets, "tickets drawn from one word");
  recorder_.expect(Promise::Collectives, sums[2], shares, "a reduction");
  check_collectives(key);
  recorder_.close_phase(id_, phase_);
  return sums[0] != 0;
}

}  // namespace audit
