#include "api/process.h"

#include <pthread.h>

#include <cstring>
#include <mutex>

#include "api/boundary.h"
#include "collective/finalize_barrier.h"
#include "collective/grace_period.h"
#include "collective/recover.h"

namespace halyard {
namespace {

std::mutex lifetime;
std::atomic<bool> finalized{false};
bool forked_from_rank = false;  // written only in a new child, which has one thread

// A child has none of the library's threads, and shares its parent's sockets and heap. A call would hang, or would act
// for the parent. If `lifetime` is held, a thread of the parent was joining or leaving, and nothing will unlock it.
void after_fork_in_child() {
  const bool was_idle = lifetime.try_lock();
  if (was_idle) lifetime.unlock();
  forked_from_rank |= running_process.exchange(nullptr) != nullptr || !was_idle;
}

// Registered at load time, this runs before the program's own fork handlers.
[[gnu::constructor]] void handle_forks() { pthread_atfork(nullptr, nullptr, after_fork_in_child); }

// A program that was built against an older header has a shorter struct.
halyard_init_options complete(const halyard_init_options& given) {
  if (given.size < sizeof(given.size) || given.size > 4 * kKiB)
    fail(HALYARD_INVALID_ARGUMENT, "set the options' size to sizeof(halyard_init_options)");
  halyard_init_options options{};
  std::memcpy(&options, &given, std::min(given.size, sizeof(options)));
  options.size = sizeof(options);
  return options;
}

}  // namespace

std::atomic<Process*> running_process{nullptr};

void fail_if_forked() {
  if (forked_from_rank)
    fail(HALYARD_NOT_STARTED,
         "this process was forked from a rank, and cannot use Halyard; end it with _exit, which runs no exit handlers, "
         "or exec another program");
}

void fail_not_started() {
  fail_if_forked();
  fail(HALYARD_NOT_STARTED, "{}", finalized ? "halyard_finalize has been called" : "call halyard_init first");
}

Process::Process(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap)
    : agent_(std::move(settings), std::move(heap), shared_data, std::move(bootstrap)),
      groups_(agent_),
      heap_(groups_.world()) {
  if (agent_.self() == Identity{0, 0} && !finalized) agent_.settings().warn_of_misspellings();
  try {
    // This process has joined by now, so a failure is for its next call to report.
    completes_without_failure([&] {
      groups_.world().agree({CollectiveCall::kInit, {agent_.settings().set_up_despite_failure}});
    });
  } catch (const Error& error) {
    if (error.status() == HALYARD_MISMATCH)
      completes_without_failure(
          [&] { leave(); });  // all leave together, so that each gets this error and not a peer's exit
    throw;
  }
}

void Process::own_until_finalize(std::shared_ptr<void> object) {
  const std::lock_guard lock(owned_mutex_);
  const void* const key = object.get();
  owned_.emplace(key, std::move(object));
}

void Process::destroy_owned(const void* object) {
  std::unique_lock lock(owned_mutex_);
  const auto entry = owned_.extract(object);
  lock.unlock();  // the destructor may wait
}

void Process::leave() {
  owned_.clear();
  try {
    finalize_barrier(groups_, replaces_ranks(agent_));
  } catch (...) {
    // Local peers may still be running, and the shared variables outlive the library, so their direct writes must stop.
    agent_.fencing().revoke_all();
    throw;
  }
}

}  // namespace halyard

using namespace halyard;

halyard_status halyard_init(const halyard_init_options* given) {
  return guarded([&] {
    fail_if_forked();
    const std::lock_guard lock(lifetime);
    if (running_process) fail(HALYARD_INVALID_ARGUMENT, "halyard_init has already been called");

    const halyard_init_options options = given ? complete(*given) : halyard_init_options{sizeof(options)};
    Settings settings = Settings::from_environment();
    if (options.heap_bytes > 0) settings.heap_bytes = options.heap_bytes;
    settings.set_up_despite_failure = options.set_up_despite_failure != 0;
    settings.keep_memory = options.keep_memory != 0;
    ByteSpan variables = items(static_cast<std::byte*>(options.variables), options.variables_bytes, "variables");
    if (!settings.use_shm || !settings.share_variables) variables = {};
    Fd heap =
        Segment::make_file({SharedData::pages_around(variables).size(), settings.arena_bytes, settings.heap_bytes});
    // The variables can be moved only while there is one thread, and the bootstrap may start more.
    const SharedData shared_data = Segment::make_shared_data(variables, heap);
    std::unique_ptr<Bootstrap> bootstrap = Bootstrap::open(settings, &options);
    running_process.store(new Process(std::move(settings), std::move(heap), shared_data, std::move(bootstrap)),
                          std::memory_order_release);
  });
}

halyard_status halyard_init_resilient(const halyard_init_options* given) {
  halyard_init_options options{sizeof options};
  if (const halyard_status status = guarded([&] { options = given ? complete(*given) : options; })) return status;
  options.set_up_despite_failure = 1;
  return halyard_init(&options);
}

halyard_status halyard_resign() {
  return guarded([] {
    const std::unique_lock lock(lifetime, std::try_to_lock);
    if (!lock) fail(HALYARD_NOT_STARTED, "another thread is in halyard_init or halyard_finalize");
    process().agent().resign();
  });
}

halyard_status halyard_finalize() {
  return guarded([] {
    fail_if_forked();
    const std::lock_guard lock(lifetime);
    const std::unique_ptr<Process> leaving(&process());
    finalized = true;
    running_process = nullptr;
    handle_table().clear();
    leaving->leave();
  });
}
