// Finds a cut that only MPI's traffic crosses. MPI does not say which hosts it needs, but the kernel knows which of the
// ranks' TCP sockets go unanswered. The library's own detector then tells a cut from a full link.
#pragma once

#include "detector/stall_detector.h"
#include "launcher/host/host.h"
#include "launcher/watch/rejection_watch.h"
#include "launcher/watch/reset_watch.h"

namespace halyard::launcher {

class MpiWatch {
 public:
  // This host's part of `addresses`, which has one for each host of the world. MPI may use any of them.
  static Bytes own_addresses();

  // `on_cut` is given the host at the other end. `ports` is as in ResetWatch, and `broken_calls` as in RejectionWatch.
  MpiWatch(const Host& host, const Start& start, LocalRanks& ranks, const Record& record,
           const std::vector<Bytes>& addresses, const std::vector<Bytes>& ports, uint64_t broken_calls,
           std::function<void(Token)> on_cut);
  // Those that have left the job after their ranks had finished.
  void set_finished_hosts(const std::vector<Token>& hosts) { finished_ = hosts; }

 private:
  struct Unanswered {
    uint64_t bytes_acknowledged = 0;
    Time since;
    std::optional<bool> is_a_ranks;  // which is slow to find out
  };

  void read_sockets();
  void on_lost_connection(Rank place);
  void review();
  void ping();

  const Host& host_;
  LocalRanks& ranks_;
  const std::function<void(Token)> on_cut_;
  // To the detector, each host is a peer whose rank is its place here. It pings the host's launcher.
  const std::vector<Token> hosts_;
  std::vector<Token> finished_;
  std::vector<Endpoint> launchers_;
  std::map<IpAddress, Rank> places_;
  std::map<ino_t, Unanswered> unanswered_;
  std::map<Rank, Backlog> backlogs_;
  Poller poller_;
  StallDetector detector_;
  FdWatch answers_;
  RejectionWatch rejections_;
  ResetWatch resets_;
  uint64_t program_ = 0;  // of a script's, the one whose connections are followed
  Timer loss_{host_.loop};
  Timer reader_{host_.loop};
  Timer reviewer_{host_.loop};
  Timer pinger_{host_.loop};
};

}  // namespace halyard::launcher
