#include "launcher/first_read.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <utility>

namespace halyard::launcher {

// A user may have only so many watches, and a job can run without.
FirstRead::FirstRead(Loop& loop, off_t offset, Loop::Handler on_changed_file)
    : offset_(offset), on_changed_file_(std::move(on_changed_file)), events_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  if (events_) subscription_ = inotify_add_watch(events_.get(), "/proc/self/fd/0", IN_ACCESS | IN_MODIFY);
  if (subscription_ >= 0) watch_.emplace(loop, events_.get(), [this] { review(); });
}

void FirstRead::review() {
  if (!watch_) return;
  take_events();
  if (lseek(STDIN_FILENO, 0, SEEK_CUR) == offset_) {
    was_read_ = false;
    was_written_before_ |= std::exchange(was_written_after_, false);
    return;
  }
  take_events();
  watch_.reset();
  inotify_rm_watch(events_.get(), subscription_);  // to close the descriptor would wait for the kernel
  if (was_read_ && was_written_before_ && !was_written_after_) on_changed_file_();
}

void FirstRead::review_own_reads() {
  const bool was_known = was_ever_read_by_another_;
  review();
  were_old_bytes_read_ &= was_known;
  was_ever_read_by_another_ = was_known;
}

// The events of one file have no names. There is a limit, since another process may never cease to make more.
void FirstRead::take_events() {
  constexpr int kMostEvents = 1024;
  inotify_event event{};
  for (int taken = 0; taken < kMostEvents && read(events_.get(), &event, sizeof event) > 0; ++taken) {
    if (event.mask & IN_ACCESS) was_read_ = was_ever_read_by_another_ = true;
    if (event.mask & IN_MODIFY) were_old_bytes_read_ = was_ever_read_by_another_;
    if (event.mask & IN_MODIFY) (was_read_ ? was_written_after_ : was_written_before_) = true;
  }
}

}  // namespace halyard::launcher
