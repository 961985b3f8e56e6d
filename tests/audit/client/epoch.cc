#include "epoch.h"

#include <algorithm>
#include <cinttypes>
#include <cstring>

namespace audit {
namespace {

constexpr double kLongestNap = 3, kComputeSeconds = 4.5;
constexpr int kTicketsEach = 2;

}  // namespace

Epoch::Epoch(const Team& team, Ledger& ledger, Drummer& drummer, uint64_t seed, const std::vector<uint64_t>& partings)
    : team_(team),
      ledger_(ledger),
      drummer_(drummer),
      incarnations_(team.size()),
      beats_(team.size()),
      id_(meet()),
      key_(mix(seed, id_)),
      post_(team, ledger, key_) {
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

void Epoch::run(Requests& requests, double until) {
  drummer_.play();
  for (bool stop = false; !stop; ++chapter_) {
    const uint64_t key = mix(~key_, chapter_);
    const int napper = static_cast<int>(mix(key, 1) % team_.size());
    const int waker = static_cast<int>(mix(key, 2) % team_.size());
    if (team_.me == napper && napper != waker) nap(key, waker);
    if (team_.me == waker && napper != waker) wake(key, napper);
    for (uint64_t step = 0; step < kStepsPerChapter; ++step) {
      if (requests.compute.exchange(false)) compute(kComputeSeconds);
      if (requests.roll_back.exchange(false)) throw RollBack{};
      post_.step();
      listen_to_drums();
      if (step % 16 >= 13) exchange_halo(mix(key, step));
    }
    stop = close_chapter(key, requests.stop || now() > until);
  }
  drummer_.rest();
  must(halyard_barrier(team_.group));
}

void Epoch::exchange_halo(uint64_t key) {
  for (int edge = 0; edge < 2; ++edge) {
    void* outbox = nullptr;
    must(halyard_halo_outbox(team_.ring, edge, &outbox));
    std::memcpy(outbox, noise(mix(key, 2 * team_.me + edge), kStripBytes).data(), kStripBytes);
    ledger_.sent(Promise::Halo, digest(outbox, kStripBytes));
    ledger_.count_put();
  }
  must(halyard_halo_start(team_.ring));
  must(halyard_halo_wait(team_.ring));
  for (int edge = 0; edge < 2; ++edge) {
    const void* inbox = nullptr;
    must(halyard_halo_inbox(team_.ring, edge, &inbox));
    const uint64_t found = digest(inbox, kStripBytes);
    const int neighbour = (team_.me + (edge == 0 ? 1 : team_.size() - 1)) % team_.size();
    ledger_.got(Promise::Halo, found, digest(noise(mix(key, 2 * neighbour + 1 - edge), kStripBytes)), "a strip");
  }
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
  team_.signal(waker, team_.my_desk().napping, chapter_ + 1);
  const Desk& desk = team_.desks[waker];
  const double began = now();
  while (peek(desk.alarm) <= chapter_ && now() < began + kLongestNap) sleep_for(0.0002);
  const bool woken = peek(desk.alarm) > chapter_;
  if (now() > began + 0.1) ledger_.note("napped", R"("began":%.4f,"woken":%d)", began, woken);
  if (!woken) team_.wait(desk.alarm, HALYARD_GT, chapter_);
  ledger_.got(Promise::Progress, digest(desk.dream), digest(noise(key, kStripBytes)), "a put to a napping member");
  drummer_.play();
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

bool Epoch::close_chapter(uint64_t key, bool stop) {
  std::array<uint64_t, 3> sums{stop, draw_tickets(key), mix(key, team_.me)};
  must(halyard_barrier(team_.group));
  post_.check_idle(static_cast<int>(chapter_ % team_.size()));
  team_.commons->tickets = 0;
  must(halyard_allreduce(team_.inner, sums.data(), sums.data(), sums.size(), HALYARD_UINT64, HALYARD_SUM));

  uint64_t tickets = 0, shares = 0;
  for (int ticket = 0; ticket < kTicketsEach * team_.size(); ++ticket) tickets += mix(ticket);
  for (int member = 0; member < team_.size(); ++member) shares += mix(key, member);
  ledger_.expect(Promise::Once, sums[1], tickets, "tickets drawn from one word");
  ledger_.expect(Promise::Collectives, sums[2], shares, "a reduction");
  ledger_.close_chapter(id_, chapter_);
  return sums[0] != 0;
}

}  // namespace audit
