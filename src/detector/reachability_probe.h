// Asks whether TCP can reach a peer's machine. A ping is a call that proves nothing and is soon hung up. The far kernel
// answers it even for a process that gets no time to run, and each is a fresh try, while a path backs off for seconds.
#pragma once

#include <deque>

#include "base/endpoint.h"
#include "detector/thresholds.h"
#include "path/poller.h"

namespace halyard {

struct TcpInfo;

class ReachabilityProbe final : private Poller::Handler {
 public:
  // The latest time of each.
  struct Findings {
    Time began{};               // a series
    Time answered{};            // a ping connected, or the like
    Time congested{};           // pings were slow, or many were lost before one that was not
    Time severely_congested{};  // dozens were lost in a row, and yet the next connected
    Time carried{};             // the far machine took a packet of the largest size
  };

  ReachabilityProbe(const Endpoint& endpoint, Duration failure_timeout, Poller& poller)
      : endpoint_(endpoint), timeout_(failure_timeout), poller_(poller) {}
  ReachabilityProbe(const ReachabilityProbe&) = delete;
  ~ReachabilityProbe() { keep_newest(0); }

  // Begins a series, unless one is under way. If `full_size`, a ping that connects then sends a packet of the largest
  // size.
  void proceed(bool full_size, Time now);
  // Sends no more. Those that have gone may still be answered.
  void pause() { due_ = kNever; }
  // The far machine has answered in some other way.
  void note_answer(Time when) { findings_.answered = std::max(findings_.answered, when); }
  const Findings& look(Time now);
  // How many laden pings of the latest series have connected.
  int full_size_sent() const { return full_size_sent_; }
  // The series under way has sent many that were to be laden, and not one of its pings has connected.
  bool many_lost() const {
    return lost() != 0 && connected_ == 0 && full_size_tried_ >= thresholds::kLostPingsForOneWayCut;
  }

  Time due() const { return due_; }
  // How many the series under way has sent since one connected, or zero.
  int lost() const { return due_ == kNever ? 0 : in_a_row_; }
  // When the earliest of the last `length` of those was sent, or kNever if they are fewer.
  Time start_of_run(int length) const;
  void ping(Duration least_gap, Time now);

  size_t sockets() const { return pings_.size(); }
  void keep_newest(size_t count);

 private:
  struct Ping {
    Fd socket;
    int number;
    bool connecting = true;
    bool full_size = false;
  };

  void on_ready(int descriptor, uint32_t events) override;
  void on_connected(Ping& ping, const TcpInfo& facts, Time now);

  Endpoint endpoint_;
  Duration timeout_;
  Poller& poller_;
  std::deque<Ping> pings_;
  Findings findings_;

  // Of the present series.
  bool full_size_ = false;
  Time due_ = kNever;
  int sent_ = 0;
  int in_a_row_ = 0;
  std::deque<Time> sent_at_;  // of the latest
  int connected_ = 0;
  int full_size_tried_ = 0;
  int full_size_sent_ = 0;
};

}  // namespace halyard
