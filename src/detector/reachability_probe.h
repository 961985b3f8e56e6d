// Tests whether TCP can reach a peer's machine. A ping is a TCP connection that is closed soon after it is made. The
// peer's kernel accepts it even if the process gets no processor time. Each ping is a fresh attempt, whereas an
// existing connection backs off for seconds.
#pragma once

#include <deque>

#include "base/endpoint.h"
#include "detector/loss_run.h"
#include "path/poller.h"

namespace halyard {

struct TcpInfo;

// What the probes of all the peers on one machine have found together. A cut usually takes the whole machine, and then
// a lost ping to one peer is as good evidence as a lost ping to another.
struct MachineFindings {
  LossRun run;
  Time connected{};              // when a ping last connected
  int series = 0;                // how many series of pings are under way
  bool may_have_paused = false;  // no heartbeat has come from the machine lately, by any route

  // The peers on a silent machine share one rate of pings.
  bool is_silent() const { return run.length() > thresholds::kLongRunOfLostPings; }
};

class ReachabilityProbe final : private Poller::Handler {
 public:
  // The latest time at which each of these happened.
  struct Findings {
    Time began{};                        // a series of pings began
    Time answered{};                     // a ping connected, or the machine was heard in another way
    Time congested = kLongAgo;           // a ping was slow, or many were lost before one connected
    Time severely_congested = kLongAgo;  // dozens were lost in a row, and yet the next connected
    Time carried{};                      // the peer's machine acknowledged a full-size packet
  };

  ReachabilityProbe(const Endpoint& endpoint, MachineFindings& machine, Duration failure_timeout, Poller& poller)
      : endpoint_(endpoint), machine_(machine), timeout_(failure_timeout), poller_(poller) {}
  ReachabilityProbe(const ReachabilityProbe&) = delete;
  ~ReachabilityProbe() {
    pause();
    keep_newest(0);
  }

  // Begins a series, unless one is under way. If `full_size`, a ping that connects then sends a full-size packet.
  void proceed(bool full_size, Time now);
  // Ends the series. Pings that are in flight may still be answered.
  void pause();
  // The peer's machine was heard in some other way.
  void note_answer(Time when) { findings_.answered = std::max(findings_.answered, when); }
  const Findings& look(Time now);
  // How many pings of the latest series have connected and sent a full-size packet.
  int full_size_sent() const { return full_size_sent_; }
  // Whether the present series has tried full-size pings, none of its pings has connected, and many have been lost.
  bool many_lost() const;

  Time due() const { return due_; }
  // How many pings the present series has sent since one last connected. Zero if no series is under way.
  int lost() const { return run_.length(); }
  const LossRun& run() const { return run_; }
  const MachineFindings& machine() const { return machine_; }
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
  MachineFindings& machine_;
  Duration timeout_;
  Poller& poller_;
  std::deque<Ping> pings_;
  Findings findings_;

  // The state of the present series.
  bool full_size_ = false;
  Time due_ = kNever;
  int sent_ = 0;
  LossRun run_;
  int connected_ = 0;
  int full_size_tried_ = 0;
  int full_size_sent_ = 0;
};

}  // namespace halyard
