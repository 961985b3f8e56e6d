// Makes this process's kernel drop packets at random, before TCP sees them. It needs no privilege, and unlike a lossy
// network it can change from one turn to the next.
#pragma once

namespace halyard::bench {

// It applies to the TCP connections that are open now, until it is destroyed.
class PacketLoss {
 public:
  explicit PacketLoss(double share);
  PacketLoss(const PacketLoss&) = delete;
  ~PacketLoss();

 private:
  double share_;
};

}  // namespace halyard::bench
