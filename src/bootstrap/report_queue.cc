#include "bootstrap/report_queue.h"

#include <fcntl.h>
#include <poll.h>

#include <cerrno>

#include "base/threads.h"
#include "bootstrap/sources.h"

namespace halyard {
namespace {

constexpr Duration kClosingCheck = 50ms;  // the longest that a stopped launcher can delay the queue's destruction

}  // namespace

ReportQueue::~ReportQueue() {
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
}

void ReportQueue::send(const Report& report, const Fd& attachment) {
  const std::lock_guard lock(mutex_);
  if (send_what_fits() && try_to_send(report, attachment)) return;
  try {
    backlog_.emplace_back(report, attachment ? Fd(fcntl(attachment.get(), F_DUPFD_CLOEXEC, 0)) : Fd());
    if (is_draining_) return;
    drainer_ = start_thread("halyard-report", [this] { drain(); });
    is_draining_ = true;
  } catch (const std::exception&) {
    return;  // with no thread or memory to spare, the backlog waits for the next report
  }
}

void ReportQueue::flush(Time deadline) {
  do {
    const std::lock_guard lock(mutex_);
    if (send_what_fits()) return;
  } while (await_socket(control_.get(), POLLOUT, deadline));
}

// Returns false if the socket is full, or the user has too many descriptors in transit. A report goes without a
// descriptor that cannot be passed, and any other error means that the launcher has gone.
bool ReportQueue::try_to_send(const Report& report, const Fd& attachment) const {
  if (attachment && send_packet(control_, bytes_of(report), &attachment)) return true;
  if (attachment && (errno == EAGAIN || errno == ETOOMANYREFS)) return false;
  return send_packet(control_, bytes_of(report)) || errno != EAGAIN;
}

bool ReportQueue::send_what_fits() {
  while (!backlog_.empty() && try_to_send(backlog_.front().first, backlog_.front().second)) backlog_.pop_front();
  return backlog_.empty();
}

void ReportQueue::drain() {
  // No event tells that descriptors in transit have arrived.
  for (;; std::this_thread::sleep_for(1ms)) {
    await_socket(control_.get(), POLLOUT, now() + kClosingCheck);
    const std::lock_guard lock(mutex_);
    if (!is_closing_ && !send_what_fits()) continue;
    is_draining_ = false;
    return;
  }
}

}  // namespace halyard
