#include "launcher/process/orphan_killer.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <map>

#include "base/assert.h"
#include "base/process_handle.h"
#include "base/threads.h"
#include "bootstrap/contact_log.h"
#include "bootstrap/control.h"
#include "bootstrap/sources.h"
#include "launcher/core/pipes.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

// The forked process.
class OrphanKiller::Guard {
 public:
  explicit Guard(std::span<Slot> slots) : slots_(slots) {}

  [[noreturn]] void run(int lifeline) {
    prctl(PR_SET_NAME, "halyard-guard");
    setpgid(0, 0);  // out of reach of whatever is sent to the launcher's group
    const rlimit unmarked{RLIM_INFINITY, RLIM_INFINITY};
    setrlimit(kMarkedLimit, &unmarked);  // or to its family, if it runs inside a rank
    block_signals();
    ask_for_prompt_wakeups();
    dup2(lifeline, STDIN_FILENO);
    closefrom(STDOUT_FILENO);

    const Fd launcher(STDIN_FILENO);
    while (take_gift(launcher)) await_socket(launcher.get(), POLLIN, enforce_kill_deadlines());
    tree_.forget();
    for (size_t slot = 0; slot < slots_.size(); ++slot) kill_at_once(slot);
    for (size_t slot = 0; slot < slots_.size(); ++slot) kill_family(slot);
    _exit(0);
  }

 private:
  struct Held {
    Fd member;
    std::optional<ContactLog> log;
  };

  // Returns whether the launcher is still there.
  bool take_gift(const Fd& launcher) {
    Gift gift;
    Fd descriptor;
    errno = 0;
    if (!receive_packet(launcher, writable_bytes_of(gift), descriptor)) return errno == EAGAIN || errno == EINTR;
    if (gift.kind == Gift::kLog) held_[gift.slot].log = ContactLog::open(descriptor);
    if (gift.kind == Gift::kMember) held_[gift.slot].member = std::move(descriptor);
    return true;
  }

  // Returns the time for the next look.
  Time enforce_kill_deadlines() {
    const Time late = now() - kGuardsHeadStart;
    Time next = late + kGuardsLongestSleep;
    tree_.forget();
    std::vector<size_t> overdue;
    for (size_t slot = 0; slot < slots_.size(); ++slot) {
      const Time earliest = slots_[slot].unwatched;
      if (earliest == Time{}) break;  // no later slot has been used either
      next = std::min(next, earliest > late ? earliest : late + kGuardsLook);
      if (!is_overdue(slot, late)) continue;
      slots_[slot].is_killed = true;
      kill_at_once(slot);
      overdue.push_back(slot);
    }
    // The search for their other processes is slow, so no rank waits for it.
    for (const size_t slot : overdue) kill_family(slot), slots_[slot].unwatched = kNever;
    return next + kGuardsHeadStart;
  }

  // A log that has not come, or cannot be mapped, vouches for nothing.
  bool is_overdue(size_t slot, Time late) {
    const Time unwatched = slots_[slot].unwatched;
    const KillDeadline deadline{std::max(unwatched, slots_[slot].watched.load()), unwatched};
    if (!slots_[slot].has_log) return late >= deadline.watched;
    const std::optional<ContactLog>& log = held_[slot].log;
    return late >= (log ? deadline.by_log(log->vouched_until(), log->finalized_at()) : unwatched);
  }

  void kill_family(size_t slot) {
    if (const pid_t group = slots_[slot].group; group > 0) tree_.signal({group, slots_[slot].mark}, SIGKILL);
  }

  void kill_at_once(size_t slot) {
    if (const pid_t group = slots_[slot].group; group > 0) kill(-group, SIGKILL);
    if (const auto held = held_.find(slot); held != held_.end() && held->second.member)
      signal_process(held->second.member, SIGKILL);
  }

  std::span<Slot> slots_;
  std::map<size_t, Held> held_;
  ProcessTree tree_;
};

OrphanKiller::OrphanKiller(size_t slots)
    : shared_(make_memory_file("halyard-guard", slots * sizeof(Slot)), Mapping::Access::kReadWrite) {
  SocketPair lifeline(SOCK_SEQPACKET);
  Guard guard(this->slots());
  pid_ = fork();
  if (pid_ < 0) fail_errno("start a process");
  lifeline_ = std::move(lifeline.ours);
  if (pid_ == 0) guard.run(lifeline.theirs.get());
}

OrphanKiller::~OrphanKiller() {
  lifeline_ = {};
  kill(pid_, SIGCONT);
  waitpid(pid_, nullptr, 0);
}

void OrphanKiller::set(size_t slot, const Family& family) {
  set_kill_deadline(slot, {});
  slots()[slot].has_log = false;
  slots()[slot].is_killed = false;
  slots()[slot].mark = family.mark;
  slots()[slot].group = family.group;
}

void OrphanKiller::set_log(size_t slot, const Fd& file) {
  send({slot, Gift::kLog}, file);
  slots()[slot].has_log = true;
}

void OrphanKiller::set_kill_deadline(size_t slot, const KillDeadline& kill_deadline) {
  HALYARD_ASSERT(slot < slots().size() && kill_deadline.unwatched <= kill_deadline.watched);
  slots()[slot].watched = kill_deadline.watched;
  // A socket that is full wakes the guard just as well.
  if (slots()[slot].unwatched.exchange(kill_deadline.unwatched) > kill_deadline.unwatched)
    send_packet(lifeline_, bytes_of(Gift{slot, Gift::kEarlierDeadline}));
}

void OrphanKiller::send(const Gift& gift, const Fd& descriptor) const {
  const Time deadline = now() + 1s;  // the killer may have been stopped
  while (!send_packet(lifeline_, bytes_of(gift), &descriptor) && errno == EAGAIN &&
         await_socket(lifeline_.get(), POLLOUT, deadline))
    continue;
}

}  // namespace halyard::launcher
