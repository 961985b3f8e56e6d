// One member's traffic for one epoch, in rounds. Within a round each channel runs at its own pace, and hot members
// get most of the batches. Between rounds the group synchronises, checks its pools, and decides whether to stop.
#pragma once

#include "check/receiver.h"

namespace halyard::check {

// The buffers and contexts of a member, which a failure can leave the library still using.
struct TrafficResources {
  TrafficResources(const Workload& workload, const Channels& channels, CallRecorder& recorder);

  std::vector<SenderResources> senders;
  Bytes decoy;
  Bytes fetched;
};

class Traffic {
 public:
  Traffic(const Epoch& epoch, TrafficResources& resources);

  // Returns when the group has agreed to stop. Throws PeerFailed.
  void run(UnixTime deadline);

 private:
  void send_until(UnixTime end);
  void close_channels();
  // Waits for one thing to happen, and deals with it. Without `until` it waits for as long as it takes.
  void serve(std::optional<UnixTime> until);
  Sender* choose_sender();
  void take_order();
  void compute(UnixTime until);
  bool end_round(bool wants_to_stop);

  // What a condition in a wait stands for.
  struct Meaning {
    enum class Kind { kReleased, kArrived, kClosed } kind;
    size_t channel;
    size_t index = 0;
  };

  Epoch epoch_;
  CallRecorder& recorder_;
  Random random_;
  std::vector<Sender> senders_;
  std::vector<double> weights_;  // of each sender's receiver
  std::vector<Receiver> receivers_;
  std::vector<bool> open_;  // whether each receiver may still get a batch in this round
  std::vector<halyard_condition> conditions_;
  std::vector<Meaning> meanings_;
};

}  // namespace halyard::check
