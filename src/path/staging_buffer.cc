#include "path/staging_buffer.h"

#include <sys/mman.h>
#include <sys/sendfile.h>

#include <bit>
#include <csignal>

#include "base/error.h"
#include "path/thresholds.h"

namespace halyard {
namespace {

constexpr size_t kUnit = kStagingBytes / 64;  // so that one word has a bit for each
constexpr int kCollapse = 25;                 // MADV_COLLAPSE, of Linux 6.1

uint64_t units_for(size_t bytes) { return (uint64_t{1} << (round_up(bytes, kUnit) / kUnit)) - 1; }

}  // namespace

class StagingBuffer::Slab final : private BufferPoolOwner {
 public:
  const Fd file = make_memory_file("halyard-staging", kStagingBytes);
  const Mapping memory{file, Mapping::Access::kReadWrite, kStagingBytes};

  bool empty() const { return taken_ == 0; }

  // First fit, since the lowest addresses are the likeliest to be in the cache.
  PooledBuffer take(size_t bytes) {
    const uint64_t units = units_for(bytes);
    for (int first = std::countr_one(taken_); first <= std::countl_zero(units); ++first) {
      if (taken_ & units << first) continue;
      taken_ |= units << first;
      return {memory.data() + first * kUnit, {this, bytes}};
    }
    return {};
  }

 private:
  void give_back(std::byte* block, size_t bytes) override {
    taken_ &= ~(units_for(bytes) << (block - memory.data()) / kUnit);
  }

  uint64_t taken_ = 0;  // a bit for each unit
};

StagingBuffer::StagingBuffer() = default;
StagingBuffer::~StagingBuffer() = default;

PooledBuffer StagingBuffer::take(size_t bytes) {
  if (bytes < kUnit || bytes > kStagingBytes / 2) return {};
  // The page is allocated only once a page's worth has been asked for, so a program that makes few large puts saves it.
  if (!slab_ && possible_ && (declined_bytes_ += bytes) > kStagingBytes) open();
  return slab_ ? slab_->take(bytes) : PooledBuffer();
}

PooledBuffer StagingBuffer::take_for_borrowed(size_t bytes, Time now) {
  if (now - declined_since_ > kStagingFillTime) {
    declined_since_ = now;
    declined_bytes_ = 0;
  }
  return take(bytes);
}

void StagingBuffer::open() {
  try {
    retired_.reserve(retired_.size() + 1);  // destructors call `retire`, so it must not fail
    auto slab = std::make_unique<Slab>();
    *slab->memory.data() = {};  // MADV_COLLAPSE fails on a range with no page in it
    possible_ = madvise(slab->memory.data(), kStagingBytes, kCollapse) == 0;
    if (possible_) slab_ = std::move(slab);
  } catch (const std::exception&) {
    declined_bytes_ = 0;  // try again later, when a descriptor or memory may be free
  }
}

void StagingBuffer::retire() {
  if (slab_) retired_.push_back(std::move(slab_));
  std::erase_if(retired_, [](const auto& slab) { return slab->empty(); });
  declined_bytes_ = 0;
}

bool StagingBuffer::holds(ByteView bytes) const {
  return slab_ && !std::less()(bytes.data(), slab_->memory.data()) &&
         std::less()(bytes.data(), slab_->memory.data() + kStagingBytes);
}

// sendfile has no MSG_NOSIGNAL, so SIGPIPE is blocked during the call, and consumed if the call raised it.
size_t StagingBuffer::send(const Fd& socket, ByteView bytes) const {
  sigset_t broken_pipe, before;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  if (sigset_t pending; sigismember(&before, SIGPIPE) && sigpending(&pending) == 0 && sigismember(&pending, SIGPIPE))
    return 0;  // the program's own signal could not be told from that one
  off_t offset = bytes.data() - slab_->memory.data();
  const size_t sent = std::max<ssize_t>(sendfile(socket.get(), slab_->file.get(), &offset, bytes.size()), 0);
  if (const timespec at_once{}; sent < bytes.size()) sigtimedwait(&broken_pipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return sent;
}

}  // namespace halyard
