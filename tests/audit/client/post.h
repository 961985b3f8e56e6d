// The letters of one epoch, which lasts from one recovery to the next.
//
// Each pair of members has two slots, used in turn. The receiver reads a letter, wipes it, and lets the sender go on;
// when the next one comes, the first slot must still be blank. So anything that lands late or twice is seen.
#pragma once

#include <deque>

#include "team.h"

namespace audit {

class Post {
 public:
  Post(const Team& team, Ledger& ledger, uint64_t key);

  void step();
  // Only while no member is inside a step.
  void check_idle(int sender);
  // Only after a quiet of the side context, whatever that returned.
  void spoil_sources();
  // After `sender` has failed, or a recovery: if its last letter's signal is there, the bytes must be too.
  void check_in_flight(int sender);

 private:
  struct Pair {
    uint64_t sent = 0, received = 0;
    uint64_t next_step = 0;  // the step after the last letter received
    size_t last_extent = 0;
  };

  void send(const Letter& letter);
  void count(const Letter& letter);
  void transmit(const Letter& letter, Slot& slot);
  void send_pieces(const Letter& letter, Slot& slot);
  void send_fenced(const Letter& letter, Slot& slot);
  void witness(const Letter& letter);
  void receive(const Letter& letter);
  void check_pieces(const Letter& letter, const Bytes& image, const Slot& slot, uint64_t bits);
  void check_blank(const Slot& slot, size_t extent);
  // A source that stays as it is until the end of the step.
  Bytes& keep(Bytes bytes) { return kept_.emplace_back(std::move(bytes)); }

  const Team& team_;
  Ledger& ledger_;
  uint64_t key_, step_ = 0, tally_ = 0;
  std::vector<Pair> pairs_;
  std::deque<Bytes> kept_;
};

}  // namespace audit
