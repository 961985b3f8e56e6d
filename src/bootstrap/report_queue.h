// Sends reports to the launcher in order, without blocking the caller and without dropping any. The socket holds under
// 300, and a replacement reports every earlier failure of the job at once.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "bootstrap/control.h"

namespace halyard {

class ReportQueue {
 public:
  // `control` must outlive the queue.
  explicit ReportQueue(const Fd& control) : control_(control) {}
  ~ReportQueue();

  // May be called from any thread, and never throws.
  void send(const Report& report);

 private:
  // Returns whether the backlog is empty. The caller holds `mutex_`.
  bool send_what_fits();
  void drain();

  const Fd& control_;
  std::mutex mutex_;  // guards the next three
  std::deque<Report> backlog_;
  bool is_draining_ = false;
  bool is_closing_ = false;
  std::jthread drainer_;  // runs only while there is a backlog
};

}  // namespace halyard
