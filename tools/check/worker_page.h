// A page that a worker shares with its host's fault injector: who it is, what it is doing, and what it is asked to do
// next.
#pragma once

#include <atomic>
#include <string>
#include <string_view>

#include "base/handles.h"
#include "check/record.h"

namespace halyard::check {

// clang-format off
#define HALYARD_CHECKED_CALLS(X)                                                                  \
  X(none) X(init) X(set_up) X(put) X(get) X(atomic) X(fence) X(quiet) X(wait) X(test) X(allreduce) \
  X(allgather) X(barrier) X(halo) X(checkpoint) X(restore) X(recover) X(part) X(finalize)
// clang-format on

// `restore` is halyard_checkpoint_loop, and `recover` is halyard_rejoin. `part` stands for the calls that a worker
// makes after its load has ended and before it finalizes.
enum class ApiCall {
#define HALYARD_NAME(name) name,
  HALYARD_CHECKED_CALLS(HALYARD_NAME)
#undef HALYARD_NAME
};
std::string_view name_of(ApiCall call);

enum class Order {
  kNone,
  kCompute,    // make no call
  kFloodNear,  // put without a break to a rank on this host, so that a pause falls in the middle of a copy
  kFloodNext,  // the same to the group's next rank, so that the window to it fills
};

class WorkerPage {
 public:
  struct alignas(64) Fields {
    // Written by the worker. `pid` is zero while it is not at work in the job, and is stored after `incarnation`.
    std::atomic<int> pid;
    std::atomic<uint32_t> incarnation;
    std::atomic<UnixTime> origin;  // when the job began to run
    std::atomic<ApiCall> call;
    std::atomic<bool> saving;   // a checkpoint has begun, and has not been reported saved
    std::atomic<bool> on_disk;  // it is using the disk of the records
    // Written by the injector, `order` last.
    std::atomic<UnixTime> order_until;
    std::atomic<Order> order;
  };

  // Each incarnation of a rank takes over its predecessor's page.
  WorkerPage(const std::string& pages, int rank);

  Fields* operator->() const { return reinterpret_cast<Fields*>(mapping_.data()) + rank_; }

 private:
  Mapping mapping_;
  int rank_;
};

// The launcher's, with a page for every rank that may come to its host. They are in memory, since a store to a mapped
// file can wait for its disk.
class WorkerPages {
 public:
  explicit WorkerPages(int ranks);

  // By which this process and its children open them.
  std::string path() const;

 private:
  Fd file_;
};

}  // namespace halyard::check
