// Writes a worker's records. Every library call is made through it, so that every reported failure is recorded.
#pragma once

#include "base/function_ref.h"
#include "check/record.h"
#include "check/worker_page.h"
#include "check/workload.h"
#include "halyard.h"

namespace halyard::check {

// A call's HALYARD_PEER_FAILED. It is thrown after it has been recorded.
struct PeerFailed {
  Process named;
  halyard_cause cause;
};

class CallRecorder {
 public:
  CallRecorder(const Workload& workload, int rank);

  void note(Event event);
  void note(Entry entry);
  bool finds_stop_file();
  const WorkerPage& page() const { return page_; }

  // Runs `body`, which makes one library call. Throws PeerFailed, or std::runtime_error for any other failure.
  template <typename Body>
  void call(ApiCall call, Body body) {
    page_->call.store(call, std::memory_order_relaxed);
    const halyard_status status = body();
    page_->call.store(ApiCall::none, std::memory_order_relaxed);
    if (status != HALYARD_OK) report(call);
  }

 private:
  CallRecorder(const Workload& workload, int rank, UnixTime began);

  [[noreturn]] void report(ApiCall call);
  // Records a long wait in `use`, so that the judge does not charge it to the library.
  void use_disk(FunctionRef<void()> use);
  void note_if_long(UnixTime began);
  std::optional<DiskWait> long_wait_since(UnixTime began);

  const std::filesystem::path stop_file_;
  RecordFile events_;
  RecordFile traffic_;
  RecordFile waits_;
  std::optional<DiskWait> unrecorded_wait_;  // that of recording the one before
  double runnable_ = 0;                      // the seconds for which the thread had been runnable, when last read
  UnixTime runnable_read_at_ = 0;
  WorkerPage page_;
};

}  // namespace halyard::check
