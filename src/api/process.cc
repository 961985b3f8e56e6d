#include "api/process.h"

#include <pthread.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <optional>

#include "api/boundary.h"
#include "api/loading.h"
#include "base/mpi_progress.h"
#include "base/start_up.h"
#include "bootstrap/lone_mpi.h"
#include "checkpoint/files/exit.h"
#include "checkpoint/files/output_files.h"
#include "collective/finalize_barrier.h"
#include "collective/grace_period.h"

namespace halyard {
namespace {

std::mutex lifetime;
// halyard_init and halyard_finalize hold `lifetime` throughout. By these halyard_resign reaches them all the same.
std::mutex reach_mutex;
Agent* reachable_agent = nullptr;
bool is_starting = false;
std::atomic<bool> finalized{false};
std::optional<halyard_init_options> options_to_rejoin_with;  // guarded by `lifetime`
bool forked_from_rank = false;                               // written only in a new child, which has one thread

// A child has none of the library's threads, and shares its parent's sockets and heap. A call would hang, or would act
// for the parent. If `lifetime` is held, a thread of the parent was joining or leaving, and nothing will unlock it.
void after_fork_in_child() {
  forget_other_callers();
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

struct Kept {
  Process* process;
  const Kept* earlier;
};
const Kept* kept = nullptr;  // guarded by `lifetime`

void destroy_process(Process* process) {
  process->agent().discard_heap(process->heap().used_bytes());
  process->groups().world().arena().freeze();
  delete process;
}

// Nothing can call a thread back from the middle of a call. So the process stays, and that call ends as it would have.
void destroy_unless_in_use(Process* process) {
  if (!is_another_thread_inside_a_call()) return destroy_process(process);
  kept = new (std::nothrow) Kept{process, kept};
}

// The next incarnation needs their ports and addresses. They have resigned, so the calls that kept them are failing.
void destroy_kept() {
  constexpr Duration kForCallsToFail = 2s;
  if (!kept || !await_calls_under_way(now() + kForCallsToFail)) return;
  while (const std::unique_ptr<const Kept> last{kept}) {
    kept = last->earlier;
    destroy_process(last->process);
  }
}

// While it lives, halyard_resign abandons the start-up, and resigns only a process that it can reach.
struct Starting {
  Starting() { set(true); }
  Starting(const Starting&) = delete;
  ~Starting() { set(false); }

  static void set(bool starting) {
    const std::lock_guard lock(reach_mutex);
    is_starting = starting;
  }
};

// The caller holds `lifetime`.
void join(const halyard_init_options& options, bool is_rejoining) {
  std::optional<Starting> starting(std::in_place);
  reserve_standard_descriptors();
  Settings settings = Settings::from_environment();
  if (options.heap_bytes > 0) settings.heap_bytes = options.heap_bytes;
  settings.leaves_sigterm = options.set_up_despite_failure != 0;
  settings.will_rejoin = options.will_rejoin != 0;
  settings.is_rejoining = is_rejoining;
  settings.early_set_up = options.early_set_up != 0;
  if (options.program) settings.program = options.program;
  settings.keep_memory = options.keep_memory != 0;
  settings.compares_types = static_cast<int>(std::min<uint64_t>(options.compares_types, 3));
  ByteSpan variables = items(static_cast<std::byte*>(options.variables), options.variables_bytes, "variables");
  if (!settings.use_shm || !settings.share_variables) variables = {};
  Fd heap = Segment::make_file({SharedData::pages_around(variables).size(), settings.arena_bytes, settings.heap_bytes});
  // The variables can be moved only while there is one thread, and the bootstrap may start more.
  const SharedData shared_data = Segment::make_shared_data(variables, heap);
  std::unique_ptr<Bootstrap> bootstrap = Bootstrap::open(settings, &options);
  auto joined = std::make_unique<Process>(std::move(settings), std::move(heap), shared_data, std::move(bootstrap));
  starting.reset();
  if (is_start_up_abandoned()) joined->agent().resign();
  joined->agent().bootstrap().report({.kind = Report::Kind::kInitialized}, {});
  running_process.store(joined.release(), std::memory_order_release);
}

// Takes the process out of the program's reach, lets it `leave`, and destroys it. The caller holds `lifetime`.
void end_process(FunctionRef<void(Process&)> leave) {
  const std::unique_ptr<Process, void (*)(Process*)> leaving(&process(), destroy_unless_in_use);
  const Reachable reachable(leaving->agent());
  running_process = nullptr;
  handle_table().clear();
  leave(*leaving);
}

void exit_to_start_from_the_top() {
  checkpoint::flush_streams_and_end([] {
    if (running_process)
      process().agent().bootstrap().report({.kind = Report::Kind::kExiting, .exit_status = kRestartExitStatus}, {});
    std::_Exit(kRestartExitStatus);
  });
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

Reachable::Reachable(Agent& agent) {
  const std::lock_guard lock(reach_mutex);
  if (is_starting && is_start_up_abandoned()) agent.resign();
  reachable_agent = &agent;
}

Reachable::~Reachable() {
  const std::lock_guard lock(reach_mutex);
  reachable_agent = nullptr;
}

Process::Process(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap)
    : agent_(std::move(settings), std::move(heap), shared_data, std::move(bootstrap)),
      groups_(agent_),
      heap_(groups_.world()) {
  constexpr int kPython = 1;  // as in halyard_init_options
  for (Rank rank = 0; rank < agent_.size(); ++rank)
    has_python_rank_ |= agent_.view().endpoint(rank).compares_types() == kPython;
  if (agent_.self().rank == 0 && world_incarnation == 0 && !finalized) agent_.settings().warn_of_misspellings();
  // Ahead of the last round, so that no rank returns before every host has let its own through.
  agent_.bootstrap().await_admission();
  try {
    // This process has joined by now, so a failure is for its next call to report.
    completes_without_failure([&] {
      groups_.world().agree({CollectiveCall::kInit, {agent_.settings().leaves_sigterm}});
    });
  } catch (const Error& error) {
    if (error.status() == HALYARD_MISMATCH)
      completes_without_failure(
          [&] { leave(); });  // all leave together, so that each gets this error and not a peer's exit
    throw;
  }
  agent_.routes().end_start_up();
  starting_.reset();
}

void Process::own_until_finalize(std::shared_ptr<void> object, Close close) {
  const std::lock_guard lock(owned_mutex_);
  const void* const key = object.get();
  owned_.emplace(key, Owned{std::move(object), std::move(close), ++objects_made_});
}

void Process::destroy_owned(const void* object) {
  std::unique_lock lock(owned_mutex_);
  const auto entry = owned_.extract(object);
  lock.unlock();  // closing may wait
  if (entry) entry.mapped().close(true);
}

// Closing may wait for the other members, so all close in the order in which they made their objects together.
void Process::close_owned(std::exception_ptr& first_error) {
  const std::map<const void*, Owned> all = std::exchange(owned_, {});
  for (uint64_t closed = 0;;) {
    const Owned* next = nullptr;
    for (const auto& [key, each] : all)
      if (each.serial > closed && (!next || each.serial < next->serial)) next = &each;
    if (!next) return;
    closed = next->serial;
    if (const std::exception_ptr own = capture_error([&] { next->close(false); }); !first_error) first_error = own;
  }
}

void Process::leave() {
  completes_without_failure([&] { checkpoint::await_end_of_former_ranks(agent_); });
  std::exception_ptr error;
  close_owned(error);
  if (const std::exception_ptr own = capture_error([&] { checkpoint::OutputFiles::of_process().finalize(agent_); });
      !error)
    error = own;
  try {
    checkpoints_.moves.while_finalizing(agent_, [&] {
      finalize_barrier(groups_, [&](Group* world) { checkpoint::OutputFiles::of_process().judge(agent_, world); });
    });
  } catch (...) {
    checkpoint::OutputFiles::of_process().note_failure();
    // Local peers may still be running, and the shared variables outlive the library, so their direct writes must stop.
    // Another thread's call would keep the heartbeats going, and those peers would then wait for a verdict in vain.
    is_another_thread_inside_a_call() ? agent_.resign() : agent_.fencing().revoke_all();
    throw;
  }
  if (error) std::rethrow_exception(error);
}

}  // namespace halyard

using namespace halyard;

halyard_status halyard_init(const halyard_init_options* given) {
  return guarded([&] {
    fail_if_forked();
    const std::lock_guard lock(lifetime);
    if (running_process) fail(HALYARD_INVALID_ARGUMENT, "halyard_init has already been called");
    report_entering_init();
    const halyard_init_options options = given ? complete(*given) : halyard_init_options{sizeof(options)};
    options_to_rejoin_with = options.will_rejoin != 0 ? std::optional(options) : std::nullopt;
    look_for_mpi();
    join(options, false);
    checkpoint::OutputFiles::of_process().begin_watch(process().agent());
  });
}

halyard_status halyard_rejoin() {
  return guarded([] {
    fail_if_forked();
    require_no_strip_lent();
    const std::lock_guard lock(lifetime);
    if (!options_to_rejoin_with) {
      process();
      fail(HALYARD_INVALID_ARGUMENT, "set will_rejoin in halyard_init_options, or no launcher waits for this process");
    }
    if (running_process && !process().agent().bootstrap().launch().restarts)
      fail(HALYARD_LAUNCH_FAILED, "{}", kRestartsNeeded);
    if (checkpoint::Identities::has_gone_past_a_loop()) exit_to_start_from_the_top();
    if (running_process) end_process([](Process& leaving) { leaving.agent().resign(); });
    destroy_kept();
    // A start that fails is one more incarnation.
    const halyard_init_options options = *options_to_rejoin_with;
    while (!completes_without_failure([&] { join(options, true); }))
      if (is_start_up_abandoned()) fail(HALYARD_PEER_FAILED, "this process has resigned from the job");
    checkpoint::OutputFiles::of_process().begin_watch(process().agent());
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
    if (lock) return process().agent().resign();
    fail_if_forked();
    const std::lock_guard reach_lock(reach_mutex);
    if (is_starting) abandon_start_up();
    if (reachable_agent) return reachable_agent->resign();
    if (!is_starting)
      fail(HALYARD_NOT_STARTED, "another thread is just entering or leaving halyard_init or halyard_finalize");
  });
}

halyard_status halyard_finalize() {
  return guarded([] {
    fail_if_forked();
    require_no_strip_lent();
    const std::lock_guard lock(lifetime);
    const bool restarts = process().agent().bootstrap().launch().restarts;
    look_for_mpi();
    refuse_lone_mpi();
    finalized = true;
    const std::optional<halyard_init_options> options = std::exchange(options_to_rejoin_with, std::nullopt);
    try {
      end_process([](Process& leaving) { leaving.leave(); });
    } catch (const Error& error) {
      if (restarts && error.status() == HALYARD_PEER_FAILED) options_to_rejoin_with = options;
      throw;
    }
  });
}
