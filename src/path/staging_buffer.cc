#include "path/staging_buffer.h"

#include <sys/mman.h>
#include <sys/sendfile.h>

#include <bit>
#include <csignal>

#include "base/error.h"

namespace halyard {
namespace {

// One huge page. With small ones, counting references to each costs the kernel as much as copying would.
constexpr size_t kSlabBytes = 2 * kMiB;
constexpr size_t kUnit = kSlabBytes / 64;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1

uint64_t units_for(size_t bytes) { return (uint64_t{1} << (round_up(bytes, kUnit) / kUnit)) - 1; }

}  // namespace

class StagingBuffer::Slab final : private BufferPoolOwner {
 public:
  const Fd file = make_memory_file("halyard-depot", kSlabBytes);
  const Mapping memory{file, Mapping::Access::kReadWrite, kSlabBytes};

  bool empty() const { return taken_ == 0; }

  // The lowest place that fits, which is the likeliest to be in the cache.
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
  if (bytes < kUnit || bytes > kSlabBytes / 2) return {};
  // A program that makes only a few such puts is spared the page.
  if (!slab_ && possible_ && (declined_bytes_ += bytes) > kSlabBytes) open();
  return slab_ ? slab_->take(bytes) : PooledBuffer();
}

void StagingBuffer::open() {
  try {
    auto slab = std::make_unique<Slab>();
    *slab->memory.data() = {};  // the kernel will not collapse a hole
    possible_ = madvise(slab->memory.data(), kSlabBytes, kCollapse) == 0;
    if (possible_) slab_ = std::move(slab);
  } catch (const Error&) {
    declined_bytes_ = 0;  // descriptors may be less scarce later
  }
}

void StagingBuffer::retire() {
  if (slab_) retired_.push_back(std::move(slab_));
  std::erase_if(retired_, [](const auto& slab) { return slab->empty(); });
  declined_bytes_ = 0;
}

bool StagingBuffer::holds(ByteView bytes) const {
  return slab_ && !std::less()(bytes.data(), slab_->memory.data()) &&
         std::less()(bytes.data(), slab_->memory.data() + kSlabBytes);
}

// sendfile has no MSG_NOSIGNAL, so SIGPIPE is held back, and taken away if it came.
size_t StagingBuffer::send(const Fd& socket, ByteView bytes) const {
  sigset_t broken_pipe, before;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  off_t offset = bytes.data() - slab_->memory.data();
  const size_t sent = std::max<ssize_t>(sendfile(socket.get(), slab_->file.get(), &offset, bytes.size()), 0);
  if (const timespec at_once{}; sent < bytes.size()) sigtimedwait(&broken_pipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return sent;
}

}  // namespace halyard
