// The TCP options that Halyard asks for, and which of them this kernel grants to this user. Each option only helps, so
// a refusal is not an error; `halyard info` reports it.
#pragma once

#include <string>

#include "base/handles.h"
#include "base/time.h"

namespace halyard {

struct TcpSupport {
  // Found once, by trying each option on a socket.
  static const TcpSupport& get();

  std::string default_congestion_control;
  // The algorithm for a new connection; empty to keep the default. BBR's pacing delays the end of each strip, so where
  // it is the default a connection starts on Reno, which every user may choose.
  std::string without_loss;
  // The algorithm under heavy loss; empty if there is none to change to. BBR keeps its window under random loss.
  std::string with_loss;
  int bbr_error = 0;  // the errno with which BBR was refused, if it was asked for

  // The shortest minimum retransmit timeout that the kernel accepts; zero if it has no such option (before Linux 6.15).
  Duration min_rto{};
  // Whether TCP_INFO has the peer's window, without which a path that drops every packet looks like a slow reader.
  bool reports_windows = false;
};

// For a socket that has yet to connect or listen. Accepted sockets inherit from their listener.
void tune_new_socket(const Fd& socket);
// Shortens the minimum retransmit timeout, and the delayed acknowledgement that would otherwise trigger it.
void shorten_retransmit_timeout(const Fd& socket);
// Until its timer next has to send one.
void hold_acks(const Fd& socket);
// Chooses whether the connection keeps its congestion window when it loses packets, if this kernel offers the choice.
void tolerate_loss(const Fd& socket, bool on);

}  // namespace halyard
