// The messages of one epoch.
//
// Each pair of members has two slots, used in turn. The receiver reads a message, wipes it, and lets the sender go on;
// when the next one comes, the first slot must still be blank. So anything that lands late or twice is seen.
#pragma once

#include <deque>

#include "team.h"

namespace audit {

class Messages {
 public:
  Messages(const Team& team, Recorder& recorder, uint64_t key);

  void step();
  // Only while no member is inside a step.
  void check_idle(int sender);
  // Only after a quiet of the side context, whatever that returned.
  void spoil_sources();
  // After a failure: if `sender`'s last message's signal is there, the bytes must be too.
  void check_in_flight(int sender);

 private:
  struct Pair {
    uint64_t sent = 0, received = 0;
    uint64_t next_step = 0;  // the step after the last message received
    size_t last_extent = 0;
  };

  void send(const Message& message);
  void count(const Message& message);
  void transmit(const Message& message, Slot& slot);
  void send_pieces(const Message& message, Slot& slot);
  void send_fenced(const Message& message, Slot& slot);
  void relay(const Message& message);
  void receive(const Message& message);
  void check_pieces(const Message& message, const Bytes& image, const Slot& slot, uint64_t bits);
  void check_blank(const Slot& slot, size_t extent);
  // A source that stays as it is until the end of the step.
  Bytes& keep(Bytes bytes) { return kept_.emplace_back(std::move(bytes)); }

  const Team& team_;
  Recorder& recorder_;
  uint64_t key_, step_ = 0, tally_ = 0;
  std::vector<Pair> pairs_;
  std::deque<Bytes> kept_;
};

}  // namespace audit
