// A client of PMIx, which Open MPI's mpirun and Slurm's --mpi=pmix serve. The library is loaded only under them.
#include "bootstrap/sources.h"

#ifdef HALYARD_HAS_PMIX

#include <dlfcn.h>
#include <pmix.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <future>
#include <mutex>
#include <utility>

#include "base/proc.h"
#include "base/start_up.h"

namespace halyard {
namespace {

// The file that this process has loaded, or else the nearest of its ancestors. Empty if none shows one.
std::string pmix_in_use() {
  for (pid_t pid = getpid(); pid > 0; pid = kernel_status_of(pid).value_or(KernelStatus{}).parent) {
    std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
    for (std::string line; std::getline(mappings, line);) {
      const std::string_view name = std::string_view(line).substr(line.rfind('/') + 1);
      if (name.starts_with("libpmix.so") || name.starts_with("libpmix-")) return line.substr(line.find('/'));
    }
  }
  return {};
}

// The launcher's own comes first, since an MPI that is loaded later gets the same library, and may fail with another.
// Never unloaded, since its threads may outlive a failed call.
void* load_pmix() {
  const std::string in_use = pmix_in_use();
  void* library = in_use.empty() ? nullptr : dlopen(in_use.c_str(), RTLD_NOW | RTLD_GLOBAL);
  if (!library) library = dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL);
  if (!library)
    fail(HALYARD_LAUNCH_FAILED,
         "the launcher speaks PMIx, whose library cannot be loaded: {}; add it to LD_LIBRARY_PATH", dlerror());
  return library;
}

#define HALYARD_PMIX(name) reinterpret_cast<decltype(&(name))>(find(#name))

// Only PMIx's types and calls are used, and none of its macros, which differ between versions and call into it.
class Pmix final : public Allgather {
 public:
  Pmix() : library_(load_pmix()) {
    check(connect(), "connect");
    const Value size = get(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE);
    size_ = static_cast<Rank>(size->data.uint32);
  }

  ~Pmix() override {
    if (getpid() == owner_ && is_connected_) HALYARD_PMIX(PMIx_Finalize)(nullptr, 0);
  }

  Rank rank() const override { return static_cast<Rank>(self_.rank); }
  Rank size() const override { return size_; }
  uint32_t application(Time /*deadline*/) override try {
    return get(self_.rank, PMIX_APPNUM)->data.uint32;
  } catch (const Error&) {
    return 0;  // a server need not give it
  }

  void gather(ByteView mine, ByteSpan all, Time deadline) override {
    check(connect(), "connect");
    const std::string key = fmt::format("halyard.{}", round_++);
    pmix_value_t value{.type = PMIX_BYTE_OBJECT};
    value.data.bo = {const_cast<char*>(reinterpret_cast<const char*>(mine.data())), mine.size()};
    check(HALYARD_PMIX(PMIx_Put)(PMIX_GLOBAL, key.c_str(), &value), "put");
    check(HALYARD_PMIX(PMIx_Commit)(), "commit");
    fence(deadline);
    for (Rank rank = 0; rank < size_; ++rank) {
      const Value theirs = get(rank, key.c_str());
      if (theirs->type != PMIX_BYTE_OBJECT || theirs->data.bo.size != mine.size())
        fail(HALYARD_LAUNCH_FAILED, "rank {} runs another version of Halyard", rank);
      std::memcpy(&all[rank * mine.size()], theirs->data.bo.bytes, mine.size());
    }
  }

  // Open MPI 5 learns its own name only if it is the one that connects. Its launcher takes a process back any time.
  void end_gathers(Time deadline) override {
    if (!std::getenv("PRTE_LAUNCHED")) return;
    fence(deadline);  // so nobody still asks for this rank's values
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_connected_, false)) check(HALYARD_PMIX(PMIx_Finalize)(nullptr, 0), "disconnect");
  }

  void abort(int exit_status) override {
    if (connect() == PMIX_SUCCESS) HALYARD_PMIX(PMIx_Abort)(exit_status, "halyard_abort", nullptr, 0);
  }

 private:
  struct FreeValue {
    void operator()(pmix_value_t* value) const {
      if (value->type == PMIX_BYTE_OBJECT) std::free(value->data.bo.bytes);
      std::free(value);
    }
  };
  using Value = std::unique_ptr<pmix_value_t, FreeValue>;

  pmix_status_t connect() {
    const std::lock_guard lock(mutex_);
    const pmix_status_t status = is_connected_ ? PMIX_SUCCESS : HALYARD_PMIX(PMIx_Init)(&self_, nullptr, 0);
    is_connected_ = status == PMIX_SUCCESS;
    return status;
  }

  void* find(const char* name) const {
    void* function = dlsym(library_, name);
    if (!function) fail(HALYARD_LAUNCH_FAILED, "this machine's PMIx library has no {}", name);
    return function;
  }

  void check(pmix_status_t status, std::string_view doing) const {
    if (status != PMIX_SUCCESS)
      fail(HALYARD_LAUNCH_FAILED, "PMIx cannot {}: {}", doing, HALYARD_PMIX(PMIx_Error_string)(status));
  }

  Value get(pmix_rank_t rank, const char* key) const {
    pmix_proc_t process = self_;
    process.rank = rank;
    pmix_value_t* value = nullptr;
    check(HALYARD_PMIX(PMIx_Get)(&process, key, nullptr, 0, &value), fmt::format("get {}", key));
    return Value(value);
  }

  // Not every server honours a time limit, so the waiting is done here. The fence may then outlive this call.
  void fence(Time deadline) const {
    struct Fence {
      pmix_info_t collect{.key = PMIX_COLLECT_DATA, .value = {.type = PMIX_BOOL, .data = {.flag = true}}};
      std::promise<pmix_status_t> result;
    };
    auto* fence = new Fence;
    std::future<pmix_status_t> result = fence->result.get_future();
    const auto finish = [](pmix_status_t status, void* argument) {
      std::unique_ptr<Fence>(static_cast<Fence*>(argument))->result.set_value(status);
    };
    const pmix_status_t started = HALYARD_PMIX(PMIx_Fence_nb)(nullptr, 0, &fence->collect, 1, finish, fence);
    if (started != PMIX_SUCCESS) finish(started == PMIX_OPERATION_SUCCEEDED ? PMIX_SUCCESS : started, fence);
    const auto has_ended = [&](Time until) { return result.wait_until(until) == std::future_status::ready; };
    if (!wait_in_start_up(deadline, has_ended)) fail_overdue();
    check(result.get(), "fence");
  }

  pid_t owner_ = getpid();  // a forked child must not finalize its parent's session
  void* library_;
  std::mutex mutex_;
  bool is_connected_ = false;
  pmix_proc_t self_{};
  Rank size_ = 0;
  unsigned round_ = 0;
};

#undef HALYARD_PMIX

}  // namespace

std::shared_ptr<Allgather> pmix_session() {
  static const auto session = std::make_shared<Pmix>();
  return session;
}

}  // namespace halyard

#else

std::shared_ptr<halyard::Allgather> halyard::pmix_session() {
  fail(HALYARD_LAUNCH_FAILED,
       "the launcher speaks PMIx, but Halyard was built without it; install PMIx's headers and build again, or start "
       "the job with halyard run, MPICH's mpiexec or srun --mpi=pmi2");
}

#endif
