// Sends reports to the launcher in order, without blocking the caller and without dropping any. The socket holds under
// 300, and the loss of many hosts gives more verdicts than that at once.
#pragma once

#include <deque>
#include <mutex>

#include "base/threads.h"
#include "base/time.h"
#include "bootstrap/control.h"

namespace halyard {

class ReportQueue {
 public:
  // `control` must outlive the queue.
  explicit ReportQueue(const Fd& control) : control_(control) {}
  ~ReportQueue();

  // These may be called from any thread, and never throw.
  void send(const Report& report, const Fd& attachment = {});
  // Waits until all have been sent, or until `deadline`.
  void flush(Time deadline);

 private:
  bool try_to_send(const Report& report, const Fd& attachment) const;
  // Returns whether the backlog is empty. The caller holds `mutex_`.
  bool send_what_fits();
  void drain();

  const Fd& control_;
  std::mutex mutex_;  // guards the next three
  std::deque<std::pair<Report, Fd>> backlog_;
  bool is_draining_ = false;
  bool is_closing_ = false;
  Thread drainer_;  // runs only while there is a backlog
};

}  // namespace halyard
