// Writes a worker's records. Every library call is made through it, so that every reported failure is recorded.
#pragma once

#include "check/record.h"
#include "check/worker_page.h"
#include "halyard.h"

namespace halyard::check {

// A call's HALYARD_PEER_FAILED. It is thrown after it has been recorded.
struct PeerFailed {
  Process named;
  halyard_cause cause;
};

class CallRecorder {
 public:
  CallRecorder(const std::filesystem::path& records, int rank);

  void note(Event event);
  void note(Entry entry);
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
  CallRecorder(const std::filesystem::path& stem, const std::filesystem::path& page);

  [[noreturn]] void report(ApiCall call);

  RecordFile events_;
  RecordFile traffic_;
  WorkerPage page_;
};

}  // namespace halyard::check
