// Owners of descriptors, mappings and threads.
#pragma once

#include <csignal>
#include <functional>
#include <thread>
#include <utility>

#include "base/bytes.h"

namespace halyard {

class Fd {
 public:
  Fd() = default;
  explicit Fd(int descriptor) : descriptor_(descriptor) {}
  Fd(Fd&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Fd();

  // Takes the result of a system call, and throws if it failed. `doing` completes "cannot ...".
  static Fd checked(long result, const char* doing);

  int get() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// A sparse file in memory whose size is sealed, so that no sharer can make the others fault.
Fd make_memory_file(const char* name, size_t bytes);

class Mapping {
 public:
  enum class Access { kRead, kReadWrite };

  Mapping() = default;
  // Maps all of `file`, shared, with its byte `aligned_offset` at a multiple of `alignment`.
  Mapping(const Fd& file, Access access, size_t alignment = 0, size_t aligned_offset = 0);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }

 private:
  ByteSpan bytes_;
};

// Blocks all of this thread's signals, and returns the mask that it had.
sigset_t block_signals();
void restore_signals(const sigset_t& mask);

// While it lives, this thread takes no signals.
class SignalsBlocked {
 public:
  SignalsBlocked() = default;
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { restore_signals(before_); }

 private:
  sigset_t before_ = block_signals();
};

// Starts a thread that takes none of the program's signals.
std::jthread start_thread(const char* name, std::function<void()> body);
// Lets the calling thread, which works in short bursts, take a core from one that computes as soon as it wakes.
void ask_for_prompt_wakeups();

}  // namespace halyard
