// A snapshot of the kernel's TCP_INFO for one socket.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>

#include "base/handles.h"
#include "path/thresholds.h"

namespace halyard {

struct TcpInfo : tcp_info {
  explicit TcpInfo(const Fd& socket) : tcp_info{} {
    socklen_t size = sizeof(tcp_info);
    getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, static_cast<tcp_info*>(this), &size);
  }

  // Whether the kernel fills in every field that is used here. The last came with Linux 5.4. QEMU's emulation of one
  // program passes on an int, and is let through.
  static bool is_complete(const Fd& socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    return getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
           (size > offsetof(tcp_info, tcpi_snd_wnd) || size == sizeof(int));
  }

  // The kernel's header has no names for the states, and the C library's lacks the newer fields.
  bool established() const { return tcpi_state == 1; }
  bool connecting() const { return tcpi_state == 2; }
  bool has_carried() const { return tcpi_bytes_acked > 1; }  // the SYN counts as one
  // Before the first sample the kernel's minimum is the largest integer, and its smoothed time is zero.
  Duration min_round_trip() const { return std::min(tcpi_min_rtt, tcpi_rtt) * 1us; }
  // The send MSS would not do, since it starts at half of the peer's first window. 52 bytes are IPv4's and TCP's
  // headers, and the advertised MSS allows for IPv6's.
  size_t packet_bytes() const { return std::min(tcpi_pmtu - std::min(tcpi_pmtu, 52U), tcpi_advmss); }
  // The retransmit timer has fired for the oldest bytes, and they have still not been acknowledged. TCP does not start
  // that timer for a packet that this machine drops, as a veth does if its other end has a smaller MTU.
  bool timing_out() const { return established() && (tcpi_retransmits != 0 || (dropped_here() && !has_long_queue())); }
  // Or it would have by now, if the kernel had not remembered a long round trip from an earlier cut.
  bool overdue() const {
    return timing_out() || (established() && tcpi_unacked != 0 && tcpi_last_data_sent * 1ms >= kUsualRto);
  }
  // The connection's packets wait in a long queue, and some of them are dropped. Random loss shows only the drops, and
  // a machine that stalls or reads slowly shows only the delay.
  bool overflowing() const { return has_long_queue() && (tcpi_sacked != 0 || dropped_here()); }
  // Bytes wait, and either this machine drops them, or the peer's does not answer the probes of its closed window.
  bool stranded() const { return dropped_here() || (tcpi_notsent_bytes != 0 && tcpi_probes != 0); }

 private:
  bool dropped_here() const { return tcpi_unacked == 0 && tcpi_notsent_bytes != 0 && tcpi_snd_wnd >= tcpi_snd_mss; }
  bool has_long_queue() const { return tcpi_rtt * 1us > 2 * min_round_trip() + kLongQueueDelay; }
};

}  // namespace halyard
