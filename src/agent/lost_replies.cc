#include "agent/lost_replies.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace halyard {
namespace {

// If the kernel has given the thread's id to another, the loss is only remembered for longer.
bool has_ended(OwnerThread thread) { return tgkill(getpid(), static_cast<pid_t>(thread & UINT32_MAX), 0) != 0; }

}  // namespace

// A serial number, above the kernel's id for the thread.
OwnerThread this_owner_thread() {
  static std::atomic<OwnerThread> threads{0};
  [[gnu::tls_model("initial-exec")]] static thread_local const OwnerThread own = ++threads << 32 | gettid();
  return own;
}

std::optional<Error> LostReplies::take_untold(FunctionRef<bool(Rank)> chosen) {
  std::optional<Error> untold;
  std::erase_if(losses_, [&](const auto& entry) {
    const auto [owner, rank] = entry.first;
    if (!chosen(rank) || entry.second.told.contains(this_owner_thread())) return false;
    untold = entry.second.cause;
    return has_ended(owner);
  });
  return untold;
}

void LostReplies::note_told(FunctionRef<bool(Rank)> chosen) {
  for (auto& [key, loss] : losses_)
    if (chosen(key.second)) loss.told.insert(this_owner_thread());
  std::erase_if(losses_, [](const auto& entry) { return entry.second.told.contains(entry.first.first); });
}

}  // namespace halyard
