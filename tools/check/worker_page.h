// A page that a worker shares with its host's fault injector: who it is, what it is doing, and what it is asked to do
// next.
#pragma once

#include <atomic>
#include <filesystem>
#include <string_view>

#include "base/handles.h"
#include "check/record.h"

namespace halyard::check {

// clang-format off
#define HALYARD_CHECKED_CALLS(X)                                                                  \
  X(none) X(init) X(set_up) X(put) X(get) X(atomic) X(fence) X(quiet) X(wait) X(test) X(allreduce) \
  X(allgather) X(barrier) X(halo) X(checkpoint) X(recover) X(part) X(finalize)
// clang-format on

// `part` stands for the calls that a worker makes after its load has ended and before it finalizes.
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
  struct Fields {
    // Written by the worker. `pid` is zero while it is not at work in the job, and is stored after `incarnation`.
    std::atomic<int> pid;
    std::atomic<uint32_t> incarnation;
    std::atomic<UnixTime> origin;  // when the job began to run
    std::atomic<ApiCall> call;
    std::atomic<bool> saving;  // a checkpoint has begun, and has not been reported saved
    // Written by the injector, `order` last.
    std::atomic<UnixTime> order_until;
    std::atomic<Order> order;
  };

  // Each incarnation of a rank takes over its predecessor's page.
  static std::filesystem::path path_of(const std::filesystem::path& records, int rank);
  explicit WorkerPage(const std::filesystem::path& path);

  Fields* operator->() const { return reinterpret_cast<Fields*>(mapping_.data()); }

 private:
  Mapping mapping_;
};

}  // namespace halyard::check
