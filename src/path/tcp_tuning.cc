#include "path/tcp_tuning.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <cerrno>

#include "path/sockets.h"
#include "path/tcp_info.h"
#include "path/thresholds.h"

namespace halyard {
namespace {

// Socket options of Linux 6.15, which are newer than the C library's headers.
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelackMaxUs = 46;

bool set_congestion_control(const Fd& socket, std::string_view name) {
  return !name.empty() && setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

bool set_microseconds(const Fd& socket, int option, Duration span) {
  const int value = static_cast<int>(span / 1us);
  return setsockopt(socket.get(), IPPROTO_TCP, option, &value, sizeof value) == 0;
}

TcpSupport try_options(const Fd& socket) {
  TcpSupport support;
  char name[16]{};
  socklen_t size = sizeof name - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name, &size);
  support.default_congestion_control = name;

  // Any default but these two is an administrator's choice for this network, such as DCTCP, and is left alone.
  const bool bbr_by_default = support.default_congestion_control == "bbr";
  if (bbr_by_default || support.default_congestion_control == "cubic") {
    if (set_congestion_control(socket, "bbr"))
      support.with_loss = "bbr";
    else
      support.bbr_error = errno;
  }
  if (bbr_by_default && set_congestion_control(socket, "reno")) support.without_loss = "reno";

  // The kernel refuses less than two of its ticks, which last from 1 to 10 ms.
  for (Duration rto = kShortRto; rto <= 4 * kShortRto && support.min_rto == Duration::zero(); rto *= 2)
    if (set_microseconds(socket, kTcpRtoMinUs, rto)) support.min_rto = rto;
  support.reports_windows = TcpInfo::is_complete(socket);
  return support;
}

}  // namespace

const TcpSupport& TcpSupport::get() {
  static const TcpSupport support =
      try_options(Fd::checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  return support;
}

void tune_new_socket(const Fd& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_congestion_control(socket, TcpSupport::get().without_loss);
}

void shorten_retransmit_timeout(const Fd& socket) {
  const Duration rto = TcpSupport::get().min_rto;
  if (rto == Duration::zero()) return;
  set_microseconds(socket, kTcpRtoMinUs, rto);
  set_microseconds(socket, kTcpDelackMaxUs, rto);
}

void hold_acks(const Fd& socket) {
  const int off = 0;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_QUICKACK, &off, sizeof off);
}

void tolerate_loss(const Fd& socket, bool on) {
  const std::string& tolerant = TcpSupport::get().with_loss;
  if (!tolerant.empty()) set_congestion_control(socket, on ? tolerant : "reno");
}

}  // namespace halyard
