// The state of this process's part in its job, from halyard_init to halyard_finalize.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "agent/agent.h"
#include "api/handles.h"
#include "checkpoint/checkpoint.h"
#include "collective/groups.h"
#include "collective/heap.h"

namespace halyard {

template <>
inline constexpr HandleKind kHandleKind<Group>{"group"};

class Grid;
template <>
inline constexpr HandleKind kHandleKind<Grid>{"grid"};

// While it lives, halyard_resign can reach a process that is not yet running, or no longer.
class Reachable {
 public:
  explicit Reachable(Agent& agent);
  Reachable(const Reachable&) = delete;
  ~Reachable();
};

class Process {
 public:
  Process(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap);

  Agent& agent() { return agent_; }
  Groups& groups() { return groups_; }
  Heap& heap() { return heap_; }
  checkpoint::Registry& checkpoints() { return checkpoints_; }
  bool has_python_rank() const { return has_python_rank_; }
  // A null handle is HALYARD_WORLD.
  Group& group(halyard_group handle) { return handle ? object_of<Group>(handle) : groups_.world(); }
  // For the handle of a collective call. One that names nothing may have been meant for any group, and breaks them all.
  template <typename Object>
  Object& object_for(const void* handle) {
    try {
      return object_of<Object>(handle);
    } catch (const Error&) {
      groups_.note_refusal();
      throw;
    }
  }
  Group& group_for(halyard_group handle) { return handle ? object_for<Group>(handle) : groups_.world(); }

  // The same for the handle of a start, for which a neighbour on any group may be waiting.
  template <typename Object>
  Object& object_to_start(const void* handle) {
    try {
      return object_of<Object>(handle);
    } catch (const Error&) {
      for (const auto& group : groups_.living_groups()) group->state().break_for_mistake();
      throw;
    }
  }

  // The grids that the program has not destroyed. They end with the process.
  struct Grids {
    std::mutex mutex;
    std::vector<std::shared_ptr<Grid>> living;
  };
  Grids& grids() { return grids_; }

  // For an object that has threads of its own. If the program does not destroy it, `leave` calls `close` first of all.
  // Both `leave` and `destroy_owned` throw its error once all their work is done.
  using Close = std::function<void(bool is_destroyed_by_program)>;
  void own_until_finalize(std::shared_ptr<void> object, Close close);
  void destroy_owned(const void* object);

  void leave();

 private:
  void close_owned(std::exception_ptr& first_error);

  Agent agent_;
  std::optional<Reachable> starting_{std::in_place, agent_};  // before the world's group, which waits for connections
  Groups groups_;
  Heap heap_;
  Grids grids_;
  bool has_python_rank_ = false;
  checkpoint::Registry checkpoints_;
  std::mutex owned_mutex_;
  struct Owned {
    std::shared_ptr<void> object;
    Close close;
    uint64_t serial;
  };
  std::map<const void*, Owned> owned_;
  uint64_t objects_made_ = 0;
};

// The process is not destroyed at exit, because the program's other threads may still be inside a call.
extern std::atomic<Process*> running_process;

// Throws in a child process that a rank has forked.
void fail_if_forked();
[[noreturn]] void fail_not_started();

// Set while this thread runs a function of the program's, to which a halo object has lent a strip.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local bool is_strip_lent = false;
inline void require_no_strip_lent() {
  if (is_strip_lent) [[unlikely]]
    fail(HALYARD_INVALID_ARGUMENT,
         "a function that packs or unpacks a strip may not use a halo object, or leave the job; make this call after "
         "it has returned");
}

inline Process& process() {
  Process* const running = running_process.load(std::memory_order_acquire);  // pairs with halyard_init's store
  if (!running) [[unlikely]]
    fail_not_started();
  return *running;
}

}  // namespace halyard
