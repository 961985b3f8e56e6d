#include "checkpoint/disk_thread.h"

#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

void DiskThread::await(FunctionRef<void()> check) {
  if (!thread_.joinable()) return;
  while (done_.wait_for(kFailureCheckPeriod) != std::future_status::ready) check();
  thread_.join();
}

// A process that can start no thread does the work itself.
void DiskThread::start(const std::function<void()>& use) {
  const std::exception_ptr error = capture_error([&] {
    const auto task = std::make_shared<std::packaged_task<void()>>(use);
    done_ = task->get_future();
    thread_ = start_thread("halyard-disk", [task] { (*task)(); });
  });
  if (error) use();
}

}  // namespace halyard::checkpoint
