// Rounds of calls in trouble. Each may meet a failure, and none may then give a wrong answer.
#pragma once

#include <halyard.h>

#include <cstdint>
#include <stop_token>
#include <vector>

#include "../client/recorder.h"

namespace audit {

// While one exists, the given share of its thread's allocations fails.
class Shortage {
 public:
  Shortage(double share, uint64_t seed);
  Shortage(const Shortage&) = delete;
  ~Shortage();
};

class Rounds {
 public:
  explicit Rounds(Recorder& recorder);

  // Every member gives the same `seed`, which no earlier round has had.
  void strips_without_memory(uint64_t seed);
  void fences_between_routes(uint64_t seed);
  void mistake_in_a_group(int kind, uint64_t seed);  // 1 to 3

  // Gets from other ranks, and quiets much later, whatever other threads have done to the context meanwhile.
  void keep_getting(const std::stop_token& stop, uint64_t seed) const;

 private:
  static constexpr size_t kStrips = 48, kStripWords = 1 << 15, kTableWords = 512;
  struct Heap {
    uint64_t signals[kStrips];
    uint64_t flag, answer;
    uint64_t table[kTableWords];
    uint64_t strips[kStrips * kStripWords];
  };

  void reset_words();
  void keep_writing(const std::stop_token& stop);
  void put_strips(uint64_t seed, int target);
  void check_strips(uint64_t seed, bool is_complete);
  halyard_status sum_in(halyard_group group, const std::vector<int>& ranks, uint64_t seed);
  void refuse_a_broadcast(const std::vector<int>& ranks, uint64_t seed);
  void destroy_too_early(const std::vector<int>& ranks, uint64_t seed);
  void sync_for_a_barrier(const std::vector<int>& ranks, uint64_t seed);

  Recorder& recorder_;
  int rank_ = 0, size_ = 0;
  Heap* heap_ = nullptr;
  std::vector<uint64_t> registered_;  // which ranks on one host reach by another route than the heap
  std::vector<uint64_t> source_;
  halyard_context shared_context_ = nullptr, writing_context_ = nullptr;
};

}  // namespace audit
