// Rounds of another launcher's allgather, whose own traffic nobody protects.
//
// Each rank's item is encrypted under the job's secret, and bound to its rank and to all that was gathered before. The
// first round holds a random word of every rank's, so nothing of another job can pass in any later one. The ranks could
// not agree to repeat a round that only some had seen damaged, so every item is sent twice, and either copy will do.
#pragma once

#include <vector>

#include "bootstrap/sources.h"

namespace halyard {

class SealedGather {
 public:
  // Each round throws if some rank's item has no good copy.
  template <typename Item>
  std::vector<Item> gather(Allgather& allgather, const Secret& secret, const Item& mine, Time deadline) {
    static_assert(std::has_unique_object_representations_v<Item>, "padding would be sent uninitialized");
    std::vector<Item> all(allgather.size());
    gather_bytes(allgather, secret, bytes_of(mine), std::as_writable_bytes(std::span(all)), deadline);
    return all;
  }

 private:
  void gather_bytes(Allgather& allgather, const Secret& secret, ByteView mine, ByteSpan all, Time deadline);

  Proof history_{};  // of the rounds so far
};

}  // namespace halyard
