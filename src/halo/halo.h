// The halo exchange. Everything comes in two sets, one for even steps and one for odd.
//
// A neighbour starts step s + 1 only after its wait for step s. So its strip of step s + 1 proves that it has received
// mine of step s, which frees my outbox, and that it has stopped reading that of step s - 1, which frees its inbox.
// That is why every edge signals both ways at each step, and why a step needs no copy, quiet or acknowledgement.
#pragma once

#include "collective/group.h"
#include "halyard/halo.h"

namespace halyard {

class Halo final : public Attachment {
 public:
  // Collective. The group owns the object.
  static Halo& create(Group& group, std::span<const halyard_edge> edges);
  // Collective. The object is gone even if it throws.
  static void destroy(Halo& halo);

  // It needs nobody else.
  Halo(Group& group, std::span<const halyard_edge> edges);
  // Starts afresh at step 0, and swaps addresses with the neighbours. Nothing may be on its way here.
  void open(ControlExchange& control) override;

  std::byte* outbox(size_t edge) const;
  void start();
  void wait();
  void quiet();
  const std::byte* inbox(size_t edge) const;

 private:
  template <typename T>
  using Alternating = std::array<T, 2>;

  // Where one edge's strips go, at its receiving end.
  struct Landing {
    Alternating<Address> inbox;
    Alternating<Address> arrivals;
  };
  struct Boxes {
    Alternating<std::byte*> out;
    Alternating<std::byte*> in;
  };
  struct Send {
    size_t edge;
    Rank rank;
  };
  struct Puts {
    std::vector<BorrowedPut> together;
    std::vector<BorrowedPut> apart;
  };

  void open_first();
  // Keeps the memory out of use until the group has recovered.
  void retire();

  Alternating<SignalCounter>& arrivals() const { return *reinterpret_cast<Alternating<SignalCounter>*>(block_.get()); }
  Landing landing(size_t edge) const;
  const Boxes& boxes(size_t edge) const;
  [[noreturn]] void refuse(const char* message) const;

  Group& group_;
  const std::vector<halyard_edge> edges_;
  Arena::Block block_;
  std::vector<Boxes> boxes_;      // by edge
  std::vector<Send> sends_;       // those that cross the network first
  Alternating<Puts> puts_;        // in that order
  std::vector<Rank> neighbours_;  // each once, and not this rank
  const uint64_t topic_;          // under which the members show how many steps they have started
  uint64_t step_ = 0;             // the number of waits that have returned
  bool started_ = false;
};

}  // namespace halyard
