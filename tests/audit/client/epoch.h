// The work between one recovery and the next, in chapters. Members run freely within a chapter, and meet at its end.
#pragma once

#include "drummer.h"
#include "errands.h"
#include "exchange.h"
#include "post.h"
#include "sentries.h"

namespace audit {

// What signals ask of the process.
struct Requests {
  std::atomic<bool> stop, compute, roll_back;
};

// Thrown when the process has been asked to recover its team although nothing has failed.
struct RollBack {};

class Epoch {
 public:
  // Collective. `partings` is what this member found when it last recovered, for the record.
  Epoch(const Team& team, Ledger& ledger, Drummer& drummer, Sentries& sentries, uint64_t seed,
        const std::vector<uint64_t>& partings);

  // Returns when some member has been asked to stop, or has seen the time `until`. `errands` may be null.
  void run(Requests& requests, double until, Errands* errands);

  uint64_t id() const { return id_; }
  Post& post() { return post_; }

 private:
  uint64_t meet();
  void post_sentries();
  void listen_to_drums();
  void nap(uint64_t key, int waker);
  void wake(uint64_t key, int napper);
  void compute(double seconds);
  uint64_t draw_tickets(uint64_t key);
  void check_collectives(uint64_t key);
  bool close_chapter(uint64_t key, bool stop, Errands* errands);

  const Team& team_;
  Ledger& ledger_;
  Drummer& drummer_;
  Sentries& sentries_;
  std::vector<uint64_t> incarnations_, beats_;
  uint64_t id_, key_, chapter_ = 0;
  Post post_;
  Exchange exchange_;
};

}  // namespace audit
