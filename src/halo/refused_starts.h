// The starts that a halo object has refused since the last that it made. The program may repeat such a start, or go on
// to its next step. A repeat sends the cells that the refused start would have sent, so one that sends others is none.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/function_ref.h"
#include "halo/edge_buffers.h"
#include "halo/missed_calls.h"

namespace halyard {

// A start whose handle named nothing. Every object notes it, and it counts as meant for the one that its thread starts
// next. Only that thread uses `is_pending`.
struct UnnamedStart {
  const std::thread::id thread = std::this_thread::get_id();
  bool is_pending = true;
};

// Any thread may use it.
class RefusedStarts {
 public:
  // Of what a start would send now, by section.
  using Digests = std::vector<uint64_t>;
  using ReadDigests = FunctionRef<Digests()>;

  // `read` gives nothing for a start that is known to be of no new step. `unnamed` is null if it named this object.
  void add(ReadDigests read, std::shared_ptr<UnnamedStart> unnamed);
  // For a start that is being made. The count begins again.
  MissedCalls take(Selection selection, ReadDigests read);
  void clear();

  // Held while `read` runs. Whoever changes the address that a section is sent from holds it too.
  std::mutex& mutex() { return mutex_; }

 private:
  struct Refusal {
    Digests digests;
    std::shared_ptr<UnnamedStart> unnamed;
  };

  std::mutex mutex_;
  std::atomic<uint32_t> count_ = 0;  // it changes only under the mutex
  std::vector<Refusal> refusals_;
};

}  // namespace halyard
