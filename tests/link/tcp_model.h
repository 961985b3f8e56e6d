// A model of one Linux TCP connection, with what decides how soon a loss is repaired: a congestion window, delayed and
// selective acknowledgements, a tail loss probe and a retransmit timeout. It counts bytes and does not hold them.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "base/path_stats.h"
#include "link/dice.h"

namespace halyard::sim {

struct TcpNetwork {
  size_t mtu = 0;               // in bytes; zero means that the path is not modelled as TCP
  double loss = 0;              // of each packet, both ways
  double bytes_per_second = 0;  // of each direction; zero for no limit. The queue before the link never overflows.
};

class TcpModel {
 public:
  TcpModel(const TcpNetwork& tcp_network, Duration latency, Dice& dice);

  TcpNetwork network;
  // The packets that each end sends are lost until then, or until that many with data have been.
  std::array<Time, 2> lose_until{};
  std::array<int, 2> lose_next{};

  void write(int end, size_t bytes, Time now);
  // How many of the bytes that `end` wrote can be read at the other end.
  uint64_t delivered(int end) const { return ends_[1 - end].received; }
  PathStats stats(int end) const;

  Time due() const;
  void advance(Time now);

 private:
  struct Segment {
    uint64_t begin;
    uint64_t end;
    uint64_t serial = 0;  // of its latest transmission
    Time sent{};
    bool retransmitted = false;
    bool sacked = false;
    bool lost = false;
  };
  struct Packet {
    int to;
    uint64_t begin;
    uint64_t end;
    uint64_t ack;
    std::vector<uint64_t> sacked;  // where each segment that came out of order begins
    bool duplicate;                // a DSACK
  };
  struct End {
    // Sending.
    uint64_t written = 0;
    uint64_t next = 0;
    std::deque<Segment> unacked;
    uint64_t serial = 0;
    double window = 10;  // in packets
    double slow_start_threshold = 1e9;
    uint64_t recovery_end = 0;
    Duration smoothed_round_trip{};
    Time timer = kNever;
    int timeouts = 0;
    bool tail_probed = false;
    Time link_free_at{};
    PathStats totals;

    // Receiving.
    uint64_t received = 0;
    uint64_t acknowledged = 0;
    std::map<uint64_t, uint64_t> out_of_order;
    Time ack_at = kNever;
  };

  size_t segment_bytes() const { return network.mtu - 52; }
  static size_t in_flight(const End& own);
  static void arm_timer(End& own, Time now);
  void push(int end, Time now);
  void transmit(int end, Segment& segment, Time now);
  void emit(int end, uint64_t begin, uint64_t finish, bool duplicate, Time now);
  void on_data(const Packet& packet, Time now);
  void on_ack(const Packet& packet, Time now);
  void on_timer(int end, Time now);

  Duration latency_;
  Dice* dice_;
  std::array<End, 2> ends_;
  std::multimap<Time, Packet> packets_;
};

}  // namespace halyard::sim
