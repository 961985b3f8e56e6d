#include "memory/guard_table.h"

#include <linux/membarrier.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>
#include <vector>

#include "base/proc.h"
#include "base/process_handle.h"
#include "memory/thresholds.h"

namespace halyard {
namespace {

// When the process started, in clock ticks since boot; 0 if it is gone or /proc will not say.
uint64_t start_ticks_of(pid_t pid) { return kernel_status_of(pid).value_or(KernelStatus()).start_ticks; }

// Kills the process, and returns true once it can never run user code again.
bool stop_for_good(pid_t pid, uint64_t start_ticks) {
  const Fd process = open_process(pid);
  if (!process) return errno == ESRCH;
  const uint64_t present_start_ticks = start_ticks_of(pid);
  if (start_ticks == 0 || present_start_ticks == 0) return has_exited(process);
  if (present_start_ticks != start_ticks) return true;
  if (!signal_process(process, SIGKILL)) return errno == ESRCH;
  // A large process takes long to exit. But after a global memory barrier every core has entered the kernel, so each of
  // its threads will take the signal before it next returns to user code.
  pollfd exited{signals_its_exit(process) ? process.get() : -1, POLLIN, 0};
  poll(&exited, 1, thresholds::kTimeToDieMs);
  return has_exited(process) || syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) == 0;
}

}  // namespace

std::optional<uint32_t> GuardTable::admit(Identity writer, pid_t pid) {
  const std::lock_guard guard(lock_);
  const auto revoked = revoked_.find(writer.rank);
  if (all_revoked_ || (revoked != revoked_.end() && writer.incarnation <= revoked->second)) return std::nullopt;
  if (const auto known = writers_.find(writer); known != writers_.end()) return known->second.writer_guard;
  if (guards_used_ == Segment::kWriterGuards)
    fail(HALYARD_NO_RESOURCES, "more than {} processes have mapped this heap", Segment::kWriterGuards);
  // A guard is never reused, because a revoked writer may wake up and enter its own at any time.
  HALYARD_ASSERT(own_.writer_guard(guards_used_).is_open() && !own_.writer_guard(guards_used_).occupied());
  writers_[writer] = {guards_used_, pid, start_ticks_of(pid), {}};
  return guards_used_++;
}

void GuardTable::keep_handle(Identity writer, MappingHandle handle, size_t most) {
  const std::lock_guard guard(lock_);
  const auto has_one = [](const auto& entry) { return static_cast<bool>(entry.second.handle.descriptor()); };
  const auto known = writers_.find(writer);
  if (known != writers_.end() && std::cmp_less(std::ranges::count_if(writers_, has_one), most))
    known->second.handle = std::move(handle);
}

void GuardTable::close(Identity writer) {
  const std::lock_guard guard(lock_);
  const auto known = writers_.find(writer);
  if (known == writers_.end()) return;
  own_.writer_guard(known->second.writer_guard).close();
  known->second.closed_at = now();
}

void GuardTable::revoke(Identity writer, bool ended) {
  std::vector<Writer> failed;
  {
    const std::lock_guard guard(lock_);
    revoked_[writer.rank] = std::max(revoked_[writer.rank], writer.incarnation);
    for (auto at = writers_.lower_bound({writer.rank, 0}); at != writers_.upper_bound(writer); at = writers_.erase(at))
      failed.push_back(std::move(at->second));
  }
  for (const Writer& each : failed) {
    WriterGuard& writer_guard = own_.writer_guard(each.writer_guard);
    writer_guard.close();
    const Time deadline = std::min(now(), each.closed_at) + thresholds::kTimeToFinishWriting;
    const bool may_store = !empties_by(each, deadline) || (!ended && !gives_up_pointers_by(each, deadline));
    if (may_store && !own_.cut_off(writer_guard, each.handle, file_) && !stop_for_good(each.pid, each.start_ticks))
      make_private();
    // It may yet mark a sleeper as woken, and die before it has woken it.
    if (!ended) own_.wait_queue().distrust_wake_ups();
  }
}

void GuardTable::revoke_all(std::optional<Identity> named) {
  std::map<Identity, Writer> everyone;
  {
    const std::lock_guard guard(lock_);
    all_revoked_ = true;
    everyone.swap(writers_);
  }
  for (const auto& [identity, writer] : everyone) own_.writer_guard(writer.writer_guard).close();
  const Time deadline = now() + thresholds::kTimeForAllToFinishWriting;
  for (const auto& [identity, writer] : everyone)
    if (!empties_by(writer, deadline) || (identity == named && !gives_up_pointers_by(writer, deadline))) make_private();
}

bool GuardTable::empties_by(const Writer& writer, Time deadline) const {
  HALYARD_ASSERT(!own_.writer_guard(writer.writer_guard).is_open());  // or it could be entered again
  while (own_.writer_guard(writer.writer_guard).occupied()) {
    if (now() >= deadline) return false;
    std::this_thread::sleep_for(thresholds::kGuardPollPeriod);
  }
  return true;
}

// A writer that runs, and hears the verdict on itself or on the owner, does so by itself.
bool GuardTable::gives_up_pointers_by(const Writer& writer, Time deadline) const {
  const WriterGuard& writer_guard = own_.writer_guard(writer.writer_guard);
  while (writer_guard.has_pointer() && !writer_guard.is_unmapped()) {
    if (now() >= deadline) return false;
    std::this_thread::sleep_for(thresholds::kGuardPollPeriod);
  }
  return true;
}

// This is the last resort. It cuts off the live writers too, so unless all have been revoked, this process cannot go
// on.
void GuardTable::make_private() {
  const std::lock_guard guard(lock_);
  if (!std::exchange(made_private_, true)) own_.make_private(file_);
  if (all_revoked_) return;
  for (const auto& [identity, writer] : writers_) own_.writer_guard(writer.writer_guard).close();
  fail(HALYARD_NO_RESOURCES,
       "a failed process can still write to this heap, and can be neither cut off nor killed; allow the userfaultfd "
       "system call, or set HALYARD_PATHS=tcp");
}

}  // namespace halyard
