#include "launcher/process/input.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <cerrno>
#include <climits>
#include <tuple>

#include "base/command.h"
#include "base/digest.h"
#include "base/limits.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

struct stat facts_of_input() {
  struct stat facts {};
  fstat(STDIN_FILENO, &facts);
  if (uint64_t size = 0; S_ISBLK(facts.st_mode) && ioctl(STDIN_FILENO, BLKGETSIZE64, &size) == 0)
    facts.st_size = static_cast<off_t>(size);
  return facts;
}

// The files of /proc are longer than they say.
bool input_ends_at(off_t offset) {
  char more = 0;
  return pread(STDIN_FILENO, &more, 1, offset) <= 0;
}

bool is_null_device(const struct stat& facts) {
  struct stat null {};
  return S_ISCHR(facts.st_mode) && stat("/dev/null", &null) == 0 && facts.st_rdev == null.st_rdev;
}

uint64_t mark_of(const struct stat& facts) { return mix(facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec); }

}  // namespace

Input::Input(Loop& loop, const JobOptions& options) : loop_(loop) {
  const struct stat facts = facts_of_input();
  const off_t offset = S_ISREG(facts.st_mode) || S_ISBLK(facts.st_mode) ? lseek(STDIN_FILENO, 0, SEEK_CUR) : -1;
  if (offset >= 0 && offset < facts.st_size) {
    kind_ = InputKind::kFile;
    file_offset_ = offset;
    file_mark_ = mark_of(facts);
  } else if (is_null_device(facts) || (offset >= 0 && input_ends_at(offset))) {
    kind_ = InputKind::kEmpty;
  }
  if (options.restarts > 0 && options.host_index == 0 && !options.spare) seal_file();
}

Input::~Input() {
  consume_what_was_taken();
  if (is_claimed_ && file_offset_ && opened_)
    lseek(STDIN_FILENO, (sealed_ ? *file_offset_ : 0) + lseek(opened_.get(), 0, SEEK_CUR), SEEK_SET);
}

uint64_t Input::digest_of_file() const {
  if (!file_offset_ || facts_of_input().st_size > static_cast<off_t>(kMostInputSealed)) return 0;
  const uint64_t contents = halyard::digest_of_file("/proc/self/fd/0");
  return contents == 0 ? 0 : mix(contents, *file_offset_);
}

void Input::join(InputKind kind, bool is_own, bool can_restart) {
  if (std::exchange(jobs_kind_, kind)) return;
  is_claimed_ = is_own;
  if (!is_own) sealed_ = {};
  if (can_restart && kind == InputKind::kEmpty) adopt(make_memory_file("halyard-input", 0));
  if (!is_own) return;
  const mode_t mode = facts_of_input().st_mode;
  is_relayed_ = is_terminal_ || (can_restart && (S_ISFIFO(mode) || S_ISSOCK(mode)));
  if (can_restart && !sealed_) seal_file();
}

// A file that cannot be copied whole stays unsealed.
void Input::seal_file() {
  if (!file_offset_) return;
  const struct stat facts = facts_of_input();
  off_t offset = *file_offset_;
  const size_t size = std::max<off_t>(facts.st_size - offset, 0);
  if (size > std::min<size_t>(kMostInputSealed, ResourceLimits::of_this_process().file_bytes)) return;
  constexpr int kAllSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE;
  if (const int seals = fcntl(STDIN_FILENO, F_GET_SEALS); offset == 0 && seals > 0 && (seals & kAllSeals) == kAllSeals)
    return seal(Fd(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)));
  Fd copy = make_memory_file("halyard-input", size);
  while (offset < facts.st_size)
    if (sendfile(copy.get(), STDIN_FILENO, &offset, facts.st_size - offset) <= 0) return;
  if (input_ends_at(offset)) seal(std::move(copy));
}

bool Input::is_bound_here() const {
  if (!is_claimed_ || sealed_) return false;
  return !is_relayed_ || has_been_read() || (!is_terminal_ && !relayed_.empty());
}

void Input::seal(Fd copy) {
  fcntl(copy.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  sealed_ = std::move(copy);
}

void Input::adopt(Fd copy) {
  is_adopted_ = true;
  seal(std::move(copy));
}

// An input whose writer has gone is sealed even if the rank reads none of it.
void Input::seal_if_ended() {
  if (sealed_ || !is_relayed_ || dropped_) return;
  Bytes rest;
  if (!ended_) {
    pollfd ready{.fd = STDIN_FILENO, .events = POLLRDHUP};
    int unread = 0;
    if (is_terminal_ || poll(&ready, 1, 0) < 1 || ioctl(STDIN_FILENO, FIONREAD, &unread) != 0) return;
    rest.resize(unread + 1);
    if ((ready.revents & POLLERR) != 0 || socket_error_ != 0 || peek(rest) != unread) return;
    rest.pop_back();
  }
  const size_t taken = relayed_.size() - peeked_;
  if (taken + rest.size() > ResourceLimits::of_this_process().file_bytes) return;
  Fd copy = make_memory_file("halyard-input", taken + rest.size());
  for (const ByteView bytes : {ByteView(relayed_).first(taken), ByteView(rest)})
    if (!bytes.empty() && write(copy.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) return;
  sealed_bytes_ = taken + rest.size();
  seal(std::move(copy));
}

int Input::open_for_rank_0(Loop::Handler on_unavailable) {
  on_unavailable_ = std::move(on_unavailable);
  watch_.reset();
  pause_.cancel();
  was_read_ = has_been_read();
  consume_what_was_taken();
  opened_at_.reset();
  const bool is_first = !std::exchange(was_given_, true);
  if (!is_first) seal_if_ended();
  if (is_relayed_ && (!was_read_ || (!sealed_ && !dropped_))) return open_relay();
  if (sealed()) return open_anew(sealed_.get(), 0);
  if (is_claimed_ && !is_relayed_ && is_first) return STDIN_FILENO;
  if (jobs_kind_ != InputKind::kFile) return set_trap(pipe_.emplace());
  // Nothing shows whether a disk has changed.
  const struct stat facts = facts_of_input();
  const bool is_same = is_claimed_ && S_ISREG(facts.st_mode) && mark_of(facts) == file_mark_;
  return is_same && file_offset_ ? open_anew(STDIN_FILENO, *file_offset_) : -1;
}

int Input::open_anew(int file, off_t offset) {
  opened_ = Fd::checked(open(fmt::format("/proc/self/fd/{}", file).c_str(), O_RDONLY | O_CLOEXEC),
                        "open the standard input again");
  opened_at_ = lseek(opened_.get(), offset, SEEK_SET);
  return opened_.get();
}

int Input::open_relay() {
  Pipe& pipe = pipe_.emplace();
  fcntl(pipe.write.get(), F_SETFL, O_NONBLOCK);
  if (!is_terminal_) fcntl(pipe.write.get(), F_SETPIPE_SZ, 1);  // so that it is writable only when it is empty
  fed_ = 0;
  feed();
  return pipe.read.get();
}

// Most programs never read their input, and can restart without it. So this is a full pipe, which becomes writable
// only when the rank has taken its one byte. That byte ends no line, and no end of file follows it.
int Input::set_trap(const Pipe& pipe) {
  if (fcntl(pipe.write.get(), F_SETPIPE_SZ, 1) < 0 || write(pipe.write.get(), "", 1) != 1) fail_errno("make a pipe");
  watch_.emplace(loop_, pipe.write.get(), [this] {
    watch_.reset();
    on_unavailable_();
  });
  watch_->await(EPOLLOUT);
  return pipe.read.get();
}

bool Input::has_been_read() const {
  if (was_read_ || dropped_) return true;
  int unread = 0;
  return is_relayed_ && pipe_ && ioctl(pipe_->read.get(), FIONREAD, &unread) == 0 && fed_ > static_cast<size_t>(unread);
}

bool Input::has_rank_0_read() const {
  if (opened_at_) return lseek(opened_.get(), 0, SEEK_CUR) != *opened_at_;
  if (is_relayed_) return has_been_read();
  return is_claimed_ && file_offset_ && lseek(STDIN_FILENO, 0, SEEK_CUR) != *file_offset_;
}

// The input is read no faster than the rank takes it.
void Input::feed() {
  watch_.reset();
  if (!pipe_) return;
  if (fed_ < relayed_.size())
    fed_ += std::max<ssize_t>(write(pipe_->write.get(), &relayed_[fed_], relayed_.size() - fed_), 0);
  if (fed_ < relayed_.size())
    watch_.emplace(loop_, pipe_->write.get(), [this] { feed(); }).await(EPOLLOUT);
  else if (peeked_ > 0)
    watch_
        .emplace(loop_, pipe_->write.get(),
                 [this] {
                   consume(std::exchange(peeked_, 0));  // it is empty, or the rank has enlarged it to read ahead
                   feed();
                 })
        .await(EPOLLOUT);
  else if (ended_)
    pipe_->write = {};
  else
    watch_.emplace(loop_, STDIN_FILENO, [this] { read_more(); });
}

void Input::read_more() {
  const pid_t foreground = tcgetpgrp(STDIN_FILENO);
  pollfd ready{.fd = STDIN_FILENO, .events = POLLIN};
  // In the background, a read would stop the launcher. And it must not block.
  if ((foreground > 0 && foreground != getpgrp()) || poll(&ready, 1, 0) < 1) {
    watch_.reset();
    return pause_.set(100ms, [this] { feed(); });
  }
  seal_if_ended();
  // A named pipe may get another writer after it has ended.
  std::array<std::byte, PIPE_BUF> buffer;
  const ByteSpan space = ByteSpan(buffer).first(std::min(buffer.size(), sealed_bytes_ - relayed_.size()));
  const ssize_t count = space.empty() ? 0 : is_terminal_ ? read(STDIN_FILENO, space.data(), space.size()) : peek(space);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count < 0 && !is_terminal_) {
    dropped_ = true;
    if (pipe_) set_trap(*pipe_);
    return;
  }
  const ByteView piece = ByteView(space).first(std::max<ssize_t>(count, 0));
  ended_ = piece.empty();
  if (ended_) seal_if_ended();
  if (!ended_ && !sealed_ && (dropped_ || relayed_.size() + piece.size() > kMostInputCopied)) {
    dropped_ = true;
    relayed_ = Bytes();
    fed_ = 0;
  }
  relayed_.insert(relayed_.end(), piece.begin(), piece.end());
  peeked_ = is_terminal_ ? 0 : piece.size();
  feed();
}

ssize_t Input::peek(ByteSpan space) {
  const ssize_t received = recv(STDIN_FILENO, space.data(), space.size(), MSG_PEEK | MSG_DONTWAIT);
  // The kernel reports a reset once, and after that an end.
  if (received < 0 && errno != EAGAIN && errno != EINTR && errno != ENOTSOCK) socket_error_ = errno;
  if (received == 0 && socket_error_ != 0) return errno = socket_error_, -1;
  if (received >= 0 || errno != ENOTSOCK) return received;
  const Pipe& window = window_ ? *window_ : window_.emplace();
  const ssize_t count = tee(STDIN_FILENO, window.write.get(), space.size(), SPLICE_F_NONBLOCK);
  return count <= 0 ? count : read(window.read.get(), space.data(), count);
}

void Input::consume_what_was_taken() {
  int unread = 0;
  if (peeked_ == 0 || !pipe_ || ioctl(pipe_->read.get(), FIONREAD, &unread) != 0) return;
  const size_t left = std::min(peeked_, unread + relayed_.size() - fed_);
  relayed_.resize(relayed_.size() - left);
  consume(std::exchange(peeked_, 0) - left);
}

void Input::consume(size_t taken) {
  std::array<std::byte, PIPE_BUF> discarded;
  pollfd ready{.fd = STDIN_FILENO, .events = POLLIN};  // another process may have read them meanwhile
  if (taken > 0 && poll(&ready, 1, 0) > 0) std::ignore = read(STDIN_FILENO, discarded.data(), taken);
}

}  // namespace halyard::launcher
