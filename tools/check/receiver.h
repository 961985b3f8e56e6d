// The receiving end of one channel, for one epoch. It reads each put the moment that its signal is seen.
#pragma once

#include <optional>

#include "check/sender.h"

namespace halyard::check {

class Receiver {
 public:
  // Relayed batches are fetched into `fetched`, which must outlive any failure.
  Receiver(Epoch& epoch, size_t channel, ByteSpan fetched);

  // What the next batch still waits for.
  const std::vector<halyard_condition>& awaited() const { return awaited_; }
  // `awaited()[index]` holds. Reads what it covers, and whatever else has arrived.
  void read(size_t index);
  // Holds once the sender has nothing more to send in this round.
  halyard_condition closed() const;

 private:
  void expect(uint64_t number);
  void read_piece(const std::byte* area, const Piece& piece);
  void fetch_relayed();
  void finish();

  std::byte* side() const { return epoch_.channels.side(channel_, batch_->name.number); }

  Epoch& epoch_;
  CallRecorder& recorder_;
  size_t channel_;
  int sender_;
  ChannelWords& words_;
  ByteSpan fetched_;
  std::optional<Batch> batch_;
  Entry seen_;
  std::vector<halyard_condition> awaited_;
  size_t wiped_bytes_ = 0;  // how much of the other side the batch before used
};

}  // namespace halyard::check
