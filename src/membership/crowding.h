// Tells a full link from a cut one. A cut loses everything on some edges, and a full queue loses a share on all of
// them.
#pragma once

#include "membership/timing.h"
#include "wire/datagram.h"

namespace halyard {

class Crowding {
 public:
  // An edge's part. Each time that an end sends along the edge, it does so under a new serial number.
  struct Scores {
    uint16_t serial = 0;
    Score inward;
    Score outward;  // as the peer last reported it

    void fill(Datagram::Header& header) const {
      header.serial = serial;
      header.score = inward;
    }
  };

  explicit Crowding(const Timing& timing) : timing_(timing) {}

  // For each datagram on an edge from another host. It is the `newest` if no other had so late a stamp.
  void count(const Datagram::Header& header, bool newest, Scores& scores, Time now);
  // Whether this host's link has lately been losing more, one way or the other, than a merely poor network does.
  bool crowded(Time now) const { return crowded_at_ > now - timing_.suspect_after; }

 private:
  void weigh(int& evidence, Score& known, Score news, Time now);

  const Timing& timing_;
  int inward_ = 0;
  int outward_ = 0;
  Time crowded_at_ = kLongAgo;
};

}  // namespace halyard
