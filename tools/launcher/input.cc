#include "launcher/input.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cerrno>
#include <climits>
#include <tuple>

#include "base/digest.h"
#include "launcher/thresholds.h"

namespace halyard::launcher {
namespace {

bool is_null_device(const struct stat& facts) {
  struct stat null {};
  return S_ISCHR(facts.st_mode) && stat("/dev/null", &null) == 0 && facts.st_rdev == null.st_rdev;
}

uint64_t written_at() {
  struct stat facts {};
  fstat(STDIN_FILENO, &facts);
  return mix(facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
}

}  // namespace

Input::Input(Loop& loop, const JobOptions& options, Handlers handlers)
    : loop_(loop), options_(options), handlers_(std::move(handlers)), is_original_(options.hosts == 1), pause_(loop) {
  struct stat facts {};
  fstat(STDIN_FILENO, &facts);
  if (S_ISREG(facts.st_mode)) file_offset_ = lseek(STDIN_FILENO, 0, SEEK_CUR);
  first_written_at_ = written_at();
  is_relayed_ = is_terminal_ || (options.restarts > 0 && (S_ISFIFO(facts.st_mode) || S_ISSOCK(facts.st_mode)));
}

int Input::open_for_rank_0() {
  watch_.reset();
  pause_.cancel();
  consume_what_was_taken();
  if (is_original_ && is_relayed_) return dropped_ ? open_trap() : open_relay();
  if (first_read_) first_read_->review();  // before the offset is set back
  if (is_original_) return is_as_first_read() ? open_file() : open_trap();
  if (copy_.kind == InputCopy::Kind::kWhole) return open_copy();
  return copy_.kind == InputCopy::Kind::kDigest && digest_of_file() == copy_.digest ? open_file() : open_trap();
}

// A file that has changed is not replaced by a copy, since rank 0 may have read it before the change or after it.
bool Input::is_as_first_read() {
  struct stat facts {};
  if (!file_offset_ || options_.restarts == 0 || fstat(STDIN_FILENO, &facts) != 0) return true;
  const uint64_t contents = file_bytes() <= kMostInputCopied ? digest_of_file().value_or(0) : written_at();
  const uint64_t mark = mix(contents, facts.st_size);
  if (!first_mark_) first_mark_ = mark;
  return mark == *first_mark_;
}

int Input::open_file() {
  if (file_offset_) lseek(STDIN_FILENO, *file_offset_, SEEK_SET);
  if (first_read_) first_read_->review_own_reads();
  return STDIN_FILENO;
}

int Input::open_copy() {
  const Bytes& bytes = copy_.bytes;
  copy_file_ = make_memory_file("halyard-input", bytes.size());
  if (!bytes.empty() && pwrite(copy_file_.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes))
    fail_errno("copy the input");
  return copy_file_.get();
}

int Input::open_relay() {
  Pipe& pipe = pipe_.emplace();
  fcntl(pipe.write.get(), F_SETFL, O_NONBLOCK);
  if (!is_terminal_) fcntl(pipe.write.get(), F_SETPIPE_SZ, 1);  // so that it is writable only when it is empty
  fed_ = 0;
  feed();
  return pipe.read.get();
}

// Most programs never read their input, and can be replaced without it. So this is a full pipe, which becomes writable
// only when the rank has taken its one byte. That byte ends no line, and no end of file follows it.
int Input::open_trap() { return set_trap(pipe_.emplace()); }

int Input::set_trap(const Pipe& pipe) {
  if (fcntl(pipe.write.get(), F_SETPIPE_SZ, 1) < 0 || write(pipe.write.get(), "", 1) != 1) fail_errno("make a pipe");
  watch_.emplace(loop_, pipe.write.get(), [this] {
    watch_.reset();
    handlers_.on_unavailable();
  });
  watch_->await(EPOLLOUT);
  return pipe.read.get();
}

bool Input::is_small(size_t bytes) const { return bytes <= kMostInputCopied / options_.hosts; }

const InputCopy& Input::make_copy() {
  is_original_ = true;
  if (struct stat facts{}; fstat(STDIN_FILENO, &facts) == 0 && is_null_device(facts))
    copy_.kind = InputCopy::Kind::kWhole;
  if (!file_offset_ || options_.restarts == 0) return copy_;
  if (is_small(file_bytes())) first_read_.emplace(loop_, *file_offset_, [this] { copy_file_again(); });
  copy_file();
  if (first_read_) first_read_->review_own_reads();
  return copy_;
}

void Input::copy_file() {
  if (const size_t size = file_bytes(); is_small(size)) {
    Bytes bytes(size);
    if (pread(STDIN_FILENO, bytes.data(), bytes.size(), *file_offset_) == std::ssize(bytes))
      copy_ = {.kind = InputCopy::Kind::kWhole, .bytes = std::move(bytes)};
  } else if (const std::optional<uint64_t> sum = digest_of_file()) {
    copy_ = {.kind = InputCopy::Kind::kDigest, .digest = *sum};
  }
}

void Input::copy_file_again() {
  copy_ = {};
  copy_file();
  copy_.is_second = 1;
  first_written_at_ = written_at();
  if (!first_read_->were_old_bytes_read()) first_mark_.reset();
  is_as_first_read();  // which makes the mark again
  handlers_.on_copied();
}

uint64_t Input::digest_if_large() const {
  return is_small(file_bytes()) || (options_.restarts == 0 && !options_.spare) ? 0 : digest_of_file().value_or(0);
}

uint64_t Input::needed_elsewhere() const {
  if (copy_.kind == InputCopy::Kind::kWhole || !has_been_read()) return 0;
  // If this file has been written since, another launcher's digest of it is out of date too.
  return copy_.kind == InputCopy::Kind::kDigest && written_at() == first_written_at_ ? copy_.digest : ~uint64_t{0};
}

bool Input::has_been_read() const {
  if (file_offset_) return lseek(STDIN_FILENO, 0, SEEK_CUR) != *file_offset_;
  int unread = 0;
  if (!is_original_ || !is_relayed_ || !pipe_ || ioctl(pipe_->read.get(), FIONREAD, &unread) != 0) return false;
  return dropped_ || fed_ > static_cast<size_t>(unread);
}

void Input::keep_copy(InputCopy copy) {
  if (std::pair(copy.is_second, copy.kind) > std::pair(copy_.is_second, copy_.kind)) copy_ = std::move(copy);
}

size_t Input::file_bytes() const {
  struct stat facts {};
  return file_offset_ && fstat(STDIN_FILENO, &facts) == 0 ? std::max<off_t>(facts.st_size - *file_offset_, 0) : 0;
}

std::optional<uint64_t> Input::digest_of_file() const {
  const size_t size = file_bytes();
  if (!file_offset_ || size > kMostInputCompared) return std::nullopt;
  uint64_t sum = 0;
  Bytes piece;
  for (size_t done = 0; done < size; done += piece.size()) {
    piece.resize(std::min(kMiB, size - done));
    if (pread(STDIN_FILENO, piece.data(), piece.size(), *file_offset_ + static_cast<off_t>(done)) != std::ssize(piece))
      return std::nullopt;
    sum = mix(sum, digest(piece));
  }
  return sum;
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
  // An input whose writer has gone can be copied even if the rank reads none of it.
  std::array<std::byte, 64 * kKiB> space;
  const ByteSpan wanted = ByteSpan(space).first((ready.revents & POLLHUP) != 0 ? space.size() : PIPE_BUF);
  const ssize_t count = is_terminal_ ? read(STDIN_FILENO, space.data(), PIPE_BUF) : peek(wanted);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count < 0 && !is_terminal_) {
    dropped_ = true;
    if (pipe_) set_trap(*pipe_);
    return;
  }
  const ByteView seen = wanted.first(std::max<ssize_t>(count, 0));
  ended_ = seen.empty();
  if (int all = 0; ended_ || (!is_terminal_ && (ready.revents & POLLHUP) != 0 &&
                              ioctl(STDIN_FILENO, FIONREAD, &all) == 0 && all == count))
    offer_copy(seen);
  const ByteView piece = seen.first(std::min<size_t>(seen.size(), PIPE_BUF));
  if (!ended_ && (dropped_ || relayed_.size() + piece.size() > kMostInputCopied)) {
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

// The input ends with `rest`, which has not been relayed yet.
void Input::offer_copy(ByteView rest) {
  if (dropped_ || options_.hosts == 1 || options_.restarts == 0 || !is_small(relayed_.size() + rest.size())) return;
  if (std::exchange(copy_.kind, InputCopy::Kind::kWhole) == InputCopy::Kind::kWhole) return;
  copy_.bytes = relayed_;
  copy_.bytes.insert(copy_.bytes.end(), rest.begin(), rest.end());
  handlers_.on_copied();
}

}  // namespace halyard::launcher
