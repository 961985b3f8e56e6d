#include "bootstrap/report_queue.h"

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

void ReportQueue::send(const Report& report) {
  const std::lock_guard lock(mutex_);
  try {
    backlog_.push_back(report);
    if (is_draining_ || send_what_fits()) return;
    drainer_ = start_thread("halyard-report", [this] { drain(); });
    is_draining_ = true;
  } catch (const std::exception&) {
    return;  // with no thread or memory to spare, the backlog waits for the next report
  }
}

// Any error but a full socket means that the launcher has gone.
bool ReportQueue::send_what_fits() {
  for (; !backlog_.empty(); backlog_.pop_front())
    if (!send_packet(control_, bytes_of(backlog_.front())) && errno == EAGAIN) return false;
  return true;
}

void ReportQueue::drain() {
  for (;;) {
    await_socket(control_.get(), POLLOUT, now() + kClosingCheck);
    const std::lock_guard lock(mutex_);
    if (!is_closing_ && !send_what_fits()) continue;
    is_draining_ = false;
    return;
  }
}

}  // namespace halyard
