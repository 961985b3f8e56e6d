// The state of this process's part in its job, from halyard_init to halyard_finalize.
#pragma once

#include <atomic>
#include <deque>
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
  // A null handle is HALYARD_WORLD.
  Group& group(halyard_group handle) { return handle ? object_of<Group>(handle) : groups_.world(); }
  // The same for the handle of a collective call, which is left out if the handle names nothing.
  Group& group_for(CollectiveCall::Kind kind, halyard_group handle);
  void destroy_group(halyard_group handle);
  template <typename Object>
  Object& object_for(CollectiveCall::Kind kind, const void* handle) {
    try {
      return object_of<Object>(handle);
    } catch (const Error&) {
      groups_.note_left_out(kind);
      throw;
    }
  }

  // The same for the handle of a start.
  template <typename Object>
  Object& object_to_start(const void* handle) {
    try {
      return object_of<Object>(handle);
    } catch (const Error&) {
      note_unnamed_start();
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
  struct Closed {
    std::exception_ptr error;
    bool outlasts_barrier;  // otherwise `leave` destroys the object at once
  };
  void own_until_finalize(std::shared_ptr<void> object, std::function<Closed()> close);
  void destroy_owned(const void* object);

  void leave();

 private:
  void note_unnamed_start() const;

  Agent agent_;
  std::optional<Reachable> starting_{std::in_place, agent_};  // before the world's group, which waits for connections
  Groups groups_;
  Heap heap_;
  Grids grids_;
  std::mutex destroyed_mutex_;
  std::deque<std::pair<halyard_group, std::shared_ptr<const Members>>> destroyed_groups_;  // the latest few
  std::mutex owned_mutex_;
  struct Owned {
    std::shared_ptr<void> object;
    std::function<Closed()> close;
  };
  std::map<const void*, Owned> owned_;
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
