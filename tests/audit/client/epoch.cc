#include "epoch.h"

#include <algorithm>
#include <cinttypes>
#include <utility>

#include "variables.h"

namespace audit {
namespace {

constexpr double kLongestTimedSleep = 3, kComputeSeconds = 4.5;
constexpr int kTicketsEach = 2;

uint64_t swaps_in(uint64_t step) {
  if (habits.strips) return 3;
  return habits.bulk || step % 16 >= 13 ? 1 : 0;
}

}  // namespace

Epoch::Epoch(const Team& team, Ledger& ledger, Drummer& drummer, Sentries& sentries, uint64_t seed,
             const std::vector<uint64_t>& partings)
    : team_(team),
      ledger_(ledger),
      drummer_(drummer),
      sentries_(sentries),
      incarnations_(team.size()),
      beats_(team.size()),
      id_(meet()),
      key_(mix(seed, id_)),
      post_(team, ledger, key_),
      exchange_(team, ledger) {
  ledger_.drop_chapter();
  ledger_.note("running", R"("epoch":%)" PRIu64 R"(,"incarnations":%s,"partings":%s)", id_,
               listed(incarnations_).c_str(), listed(partings).c_str());
}

// The epoch is named after the time, since every member that knew the last one's name may have been replaced.
uint64_t Epoch::meet() {
  must(halyard_barrier(team_.group));
  const uint64_t incarnation = team_.incarnation;
  must(halyard_allgather(team_.group, &incarnation, incarnations_.data(), sizeof incarnation));
  auto id = static_cast<uint64_t>(now() * 1e6);
  must(halyard_allreduce(team_.group, &id, &id, 1, HALYARD_UINT64, HALYARD_MAX));
  return id;
}

void Epoch::run(Requests& requests, double until, Errands* errands) {
  drummer_.play();
  post_sentries();
  for (bool stop = false; !stop; ++chapter_) {
    const uint64_t key = mix(~key_, chapter_);
    const int napper = static_cast<int>(mix(key, 1) % team_.size());
    const int waker = static_cast<int>(mix(key, 2) % team_.size());
    if (team_.me == napper && napper != waker) nap(key, waker);
    if (team_.me == waker && napper != waker) wake(key, napper);
    if (habits.variables && mix(key, 3 + team_.me) % 16 == 0) try_fork(team_, ledger_);
    for (uint64_t step = 0; step < kStepsPerChapter; ++step) {
      if (requests.compute.exchange(false)) compute(kComputeSeconds);
      if (requests.roll_back.exchange(false)) throw RollBack{};
      post_.step();
      listen_to_drums();
      for (uint64_t swap = 0; swap < swaps_in(step); ++swap) exchange_.step(mix(key + swap, step));
    }
    if (errands != nullptr) errands->run(~key);
    stop = close_chapter(key, requests.stop || now() > until, errands);
  }
  drummer_.rest();
  sentries_.relieve();
  must(halyard_barrier(team_.group));
}

// Only in half of the members, since a waiting thread changes who moves the data.
void Epoch::post_sentries() {
  if (mix(key_, team_.me) % 2 == 0) sentries_.post();
}

void Epoch::listen_to_drums() {
  for (int member = 0; member < team_.size(); ++member) {
    const uint64_t beat = peek(team_.desks[member].drum_beat);
    if (beat == beats_[member]) continue;
    ledger_.expect(Promise::Fencing, Drummer::incarnation_of(beat), incarnations_[member], "a beat's incarnation");
    ledger_.expect(Promise::Fence, beat, std::max(beat, beats_[member]), "sets with fences between them");
    beats_[member] = beat;
  }
}

// Makes no call, on any thread, until the waker has had a put, a quiet, a get and a signal go through.
void Epoch::nap(uint64_t key, int waker) {
  drummer_.rest();
  sentries_.relieve();
  team_.signal(waker, team_.my_desk().napping, chapter_ + 1);
  const Desk& desk = team_.desks[waker];
  const double began = now();
  for (bool noted = false; peek(desk.alarm) <= chapter_ && now() < began + kLongestTimedSleep; sleep_for(0.0002))
    if (now() > began + 0.1 && !std::exchange(noted, true))  // in case it does not live to the end of it
      ledger_.note("napping", R"("began":%.4f)", began);
  const bool woken = peek(desk.alarm) > chapter_;
  if (now() > began + 0.1) ledger_.note("napped", R"("began":%.4f,"woken":%d)", began, woken);
  if (!woken) team_.wait(desk.alarm, HALYARD_GT, chapter_);
  ledger_.got(Promise::Progress, digest(desk.dream), digest(noise(key, kStripBytes)), "a put to a napping member");
  drummer_.play();
  post_sentries();
}

void Epoch::wake(uint64_t key, int napper) {
  team_.wait(team_.desks[napper].napping, HALYARD_GT, chapter_);
  Desk& desk = team_.my_desk();
  const int rank = team_.ranks[napper];
  const Bytes dream = noise(key, kStripBytes);
  Bytes echo(kStripBytes);
  ledger_.sent(Promise::Progress, digest(dream));
  ledger_.count_put();
  must(halyard_put(team_.side, desk.dream, dream.data(), kStripBytes, rank));
  must(halyard_quiet(team_.side));
  must(halyard_get(team_.side, echo.data(), desk.dream, kStripBytes, rank));
  ledger_.expect(Promise::Progress, digest(echo), digest(dream), "a get from a napping member");
  team_.signal(napper, desk.alarm, chapter_ + 1);
}

void Epoch::compute(double seconds) {
  drummer_.rest();
  const double began = now();
  ledger_.note("computing", R"("until":%.4f)", began + seconds);
  while (now() < began + seconds) continue;
  ledger_.note("computed", R"("began":%.4f)", began);
  // If a member failed meanwhile, this call must say so, although the replacement has long since started.
  team_.wait(team_.commons->tally, HALYARD_GE, 0);
  drummer_.play();
}

// All members draw from one word, so each number must be drawn by just one of them.
uint64_t Epoch::draw_tickets(uint64_t key) {
  uint64_t sum = 0;
  for (int i = 0; i < kTicketsEach; ++i) {
    uint64_t ticket = 0;
    must(halyard_atomic(team_.side, HALYARD_ATOMIC_ADD, &team_.commons->tickets, 8, 1, 0, &ticket,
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
  ledger_.expect(Promise::Collectives, digest(heard), digest(news), "a broadcast");

  // These terms round differently in each order.
  double sum = 1 / static_cast<double>(1 + mix(key, team_.me) % 1000);
  std::vector<double> sums(team_.size());
  must(halyard_allreduce(team_.group, &sum, &sum, 1, HALYARD_DOUBLE, HALYARD_SUM));
  must(halyard_allgather(team_.group, &sum, sums.data(), sizeof sum));
  ledger_.expect(Promise::Collectives, std::ranges::count(sums, sum), sums.size(), "members with the same bits");
}

bool Epoch::close_chapter(uint64_t key, bool stop, Errands* errands) {
  std::array<uint64_t, 3> sums{stop, draw_tickets(key), mix(key, team_.me)};
  must(halyard_barrier(team_.group));
  post_.check_idle(static_cast<int>(chapter_ % team_.size()));
  team_.commons->tickets = 0;
  if (errands != nullptr) errands->settle(~key);
  must(halyard_allreduce(team_.inner, sums.data(), sums.data(), sums.size(), HALYARD_UINT64, HALYARD_SUM));

  uint64_t tickets = 0, shares = 0;
  for (int ticket = 0; ticket < kTicketsEach * team_.size(); ++ticket) tickets += mix(ticket);
  for (int member = 0; member < team_.size(); ++member) shares += mix(key, member);
  ledger_.expect(Promise::Once, sums[1], tickets, "tickets drawn from one word");
  ledger_.expect(Promise::Collectives, sums[2], shares, "a reduction");
  check_collectives(key);
  ledger_.close_chapter(id_, chapter_);
  return sums[0] != 0;
}

}  // namespace audit
