// The sending end of one channel, for one epoch. It has at most one batch in flight, and reuses its buffers at once.
#pragma once

#include <memory>

#include "check/channels.h"

namespace halyard::check {

// What the ends of a member's channels share during one epoch.
struct Epoch {
  const Workload& workload;
  Channels& channels;
  CallRecorder& recorder;
  uint64_t id;
  uint64_t round = 1;
};

// What a sender keeps beyond its epoch, because a failure can leave the library still using it.
struct SenderResources {
  halyard_context context = HALYARD_DEFAULT_CONTEXT;
  std::unique_ptr<std::byte[]> source;
  const std::byte* decoy = nullptr;
  uint64_t fetched = 0;
};

class Sender {
 public:
  Sender(Epoch& epoch, size_t channel, SenderResources& resources);

  int receiver() const { return receiver_; }
  bool busy() const { return busy_; }

  void send_batch();
  // Holds once the receiver has finished with the batch in flight. Call `release` then.
  halyard_condition released() const;
  void release() { busy_ = false; }
  // Tells the receiver that this round brings nothing more, and completes everything.
  void close();
  void flood(UnixTime until);

 private:
  struct Signal {
    uint64_t* word = nullptr;
    uint64_t value = 0;
    halyard_signal_op op = HALYARD_SIGNAL_SET;
  };

  void send_fenced(const Batch& batch, std::byte* target, uint64_t* signals);
  void send_relayed(const Batch& batch, uint64_t* signals);
  void add_to_pool(uint64_t amount);
  void fetch_and_add();

  void put(const Piece& piece, std::byte* target, int rank, const Signal& signal);
  void signal(const Signal& signal);
  void add(uint64_t* word, uint64_t amount);
  void fence();
  void quiet(int rank);

  Epoch& epoch_;
  CallRecorder& recorder_;
  SenderResources& resources_;
  halyard_context context_;
  size_t channel_;
  int receiver_;
  ChannelWords& words_;
  Random random_;
  uint64_t sent_ = 0;
  uint64_t fetch_counter_ = 0;
  bool busy_ = false;
};

// Describes a piece as blocks in two dimensions, visited out of order, which together cover it exactly.
halyard_strides strides_of(const Piece& piece);

}  // namespace halyard::check
