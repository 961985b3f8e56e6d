// The state of this process's part in its job, from halyard_init to halyard_finalize.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "agent/agent.h"
#include "api/handles.h"
#include "collective/groups.h"
#include "collective/heap.h"

namespace halyard {

template <>
inline constexpr HandleKind kHandleKind<Group>{"group"};

class Grid;
template <>
inline constexpr HandleKind kHandleKind<Grid>{"grid"};

class Process {
 public:
  Process(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap);

  Agent& agent() { return agent_; }
  Groups& groups() { return groups_; }
  Heap& heap() { return heap_; }
  // A null handle is HALYARD_WORLD.
  Group& group(halyard_group handle) { return handle ? object_of<Group>(handle) : groups_.world(); }

  // The grids that the program has not destroyed. They end with the process.
  struct Grids {
    std::mutex mutex;
    std::vector<std::shared_ptr<Grid>> living;
  };
  Grids& grids() { return grids_; }

  // For an object that has threads of its own. If the program does not destroy it, `leave` does so first of all.
  void own_until_finalize(std::shared_ptr<void> object);
  void destroy_owned(const void* object);

  void leave();

 private:
  Agent agent_;
  Groups groups_;
  Heap heap_;
  Grids grids_;
  std::mutex owned_mutex_;
  std::map<const void*, std::shared_ptr<void>> owned_;
};

// The process is not destroyed at exit, because the program's other threads may still be inside a call.
extern std::atomic<Process*> running_process;

// Throws in a child process that a rank has forked.
void fail_if_forked();
[[noreturn]] void fail_not_started();

inline Process& process() {
  Process* const running = running_process.load(std::memory_order_acquire);  // pairs with halyard_init's store
  if (!running) [[unlikely]]
    fail_not_started();
  return *running;
}

}  // namespace halyard
