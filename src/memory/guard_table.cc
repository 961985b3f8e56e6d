#include "memory/guard_table.h"

#include <linux/membarrier.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>
#include <vector>

#include "base/proc.h"

namespace halyard {
namespace {

constexpr Duration kTimeToFinishWriting = 10ms;
constexpr int kTimeToDieMs = 20;

// When the process started, in clock ticks since boot; 0 if it is gone or /proc will not say.
uint64_t start_ticks_of(pid_t pid) { return kernel_status_of(pid).value_or(KernelStatus()).start_ticks; }

// True once the process can never run user code again.
bool stop_for_good(pid_t pid, uint64_t start_ticks) {
  const Fd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!process) return errno == ESRCH;
  pollfd exited{process.get(), POLLIN, 0};
  const uint64_t present_start_ticks = start_ticks_of(pid);
  if (start_ticks == 0 || present_start_ticks == 0) return poll(&exited, 1, 0) == 1;
  if (present_start_ticks != start_ticks) return true;
  if (syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0) != 0) return errno == ESRCH;
  // A large process takes long to be gone. But once every core has been through the kernel, each of its threads has
  // met the signal, or will before it next returns to user code.
  return poll(&exited, 1, kTimeToDieMs) == 1 || syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) == 0;
}

}  // namespace

std::optional<uint32_t> GuardTable::admit(Identity writer, pid_t pid) {
  const std::lock_guard guard(lock_);
  const auto barred = revoked_.find(writer.rank);
  if (all_revoked_ || (barred != revoked_.end() && writer.incarnation <= barred->second)) return std::nullopt;
  if (const auto known = writers_.find(writer); known != writers_.end()) return known->second.writer_guard;
  if (guards_used_ == Segment::kWriterGuards)
    fail(HALYARD_NO_RESOURCES, "more than {} processes have mapped this heap", Segment::kWriterGuards);
  writers_[writer] = {guards_used_, pid, start_ticks_of(pid)};
  return guards_used_++;
}

void GuardTable::revoke(Identity writer) {
  std::vector<Writer> doomed;
  {
    const std::lock_guard guard(lock_);
    revoked_[writer.rank] = std::max(revoked_[writer.rank], writer.incarnation);
    for (auto at = writers_.lower_bound({writer.rank, 0}); at != writers_.upper_bound(writer); at = writers_.erase(at))
      doomed.push_back(at->second);
  }
  for (const Writer& each : doomed) {
    own_.writer_guard(each.writer_guard).close();
    if (!empties_by(each, now() + kTimeToFinishWriting) && !stop_for_good(each.pid, each.start_ticks)) make_private();
  }
}

void GuardTable::revoke_all() {
  std::map<Identity, Writer> everyone;
  {
    const std::lock_guard guard(lock_);
    all_revoked_ = true;
    everyone.swap(writers_);
  }
  for (const auto& [identity, writer] : everyone) own_.writer_guard(writer.writer_guard).close();
  const Time deadline = now() + 10 * kTimeToFinishWriting;
  for (const auto& [identity, writer] : everyone)
    if (!empties_by(writer, deadline)) make_private();
}

bool GuardTable::empties_by(const Writer& writer, Time deadline) const {
  while (own_.writer_guard(writer.writer_guard).occupied()) {
    if (now() >= deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

// The last resort. It cuts off the living writers too, so a process that is not out cannot go on after it.
void GuardTable::make_private() {
  const std::lock_guard guard(lock_);
  if (!std::exchange(made_private_, true)) own_.make_private(file_);
  if (all_revoked_) return;
  for (const auto& [identity, writer] : writers_) own_.writer_guard(writer.writer_guard).close();
  fail(HALYARD_NO_RESOURCES, "a failed process is stuck in the middle of a write to this heap, and cannot be killed");
}

}  // namespace halyard
