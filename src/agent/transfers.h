// Puts, gets and atomics. Each is either done at once in a local peer's memory, or sent as frames.
#pragma once

#include <span>

#include "agent/frame_sender.h"
#include "halyard/transfer.h"

namespace halyard {

struct Signal {
  Address word;
  uint64_t value = 0;
  halyard_signal_op op = HALYARD_SIGNAL_ADD;
};

struct Atomic {
  halyard_atomic_op op = HALYARD_ATOMIC_READ;
  Address word;
  size_t width = 8;
  uint64_t operand = 0;
  uint64_t expected = 0;
};

// When the library has finished with the caller's buffer.
enum class Buffer {
  kReleased,  // when the call returns
  kCopied,    // the same, but the call does not wait for a full window; for the library's own few, short puts
  kBorrowed,  // at the next quiet
  kStill,     // the same, for a put from the library's own memory, which nobody can be changing during the call
};

struct BorrowedPut {
  Rank rank;
  Address target;
  ByteView source;
  Signal signal;
  uint64_t step = 0;  // of an exchange, in which the peer too sends at every step
};

// A word in a peer's arena that is to be set, after a message has been written just behind it.
struct Post {
  Rank rank;
  Address word;
  uint64_t value;
};

// `target` is always an address at `rank`, which may be this process's own. The caller has checked every argument.
class Transfers {
 public:
  Transfers(Core& core, const MembershipView& view, Progress& progress, Completion& completion, Routes& routes,
            FrameSender& sender, WorkingSet& working_set)
      : core_(core),
        view_(view),
        progress_(progress),
        completion_(completion),
        routes_(routes),
        sender_(sender),
        working_set_(working_set) {}

  void put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer);
  // Sends puts that `may_go_together` with one system call. It does not wait for a full window.
  void put_together(Context& context, std::span<const BorrowedPut> puts);
  bool may_go_together(const BorrowedPut& put) const;
  // Writes one message to several ranks. If one of them has failed, it throws after it has written to the others.
  void post(Context& context, std::span<const Post> posts, ByteView message);
  static constexpr size_t kMostPosts = 16;
  void put_strided(Context& context, Rank rank, Address target, const std::byte* source, const halyard_strides& strides,
                   const Signal* signal);

  void get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer);
  // It blocks. No count may be zero.
  void get_strided(Context& context, Rank rank, Address target, std::byte* destination, const halyard_strides& strides);

  // `fetched` receives the word's old value, unless it is null.
  void atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer);

 private:
  template <typename Access>
  void inside_guard(LocalPeer& peer, const Access& access);
  template <typename Access>
  void write_directly(LocalPeer& peer, size_t bytes, bool updates_word, const Access& access);
  struct DirectPost;
  void post_directly(std::span<DirectPost> posts, ByteView message);
  void prepare_buffer(const void* buffer);
  [[noreturn, gnu::noinline]] void await_verdict(Identity peer);

  Operation framed_put(Address target, ByteView source, const Signal* signal, Buffer buffer);
  [[gnu::noinline]] void put_as_frames(Context& context, Rank rank, Address target, ByteView source,
                                       const Signal* signal, Buffer buffer);
  void put_strided_as_frames(Context& context, Rank rank, Address target, const std::byte* source,
                             const halyard_strides& strides, const Signal* signal);
  void get_strided_as_frames(Context& context, Rank rank, Address target, std::byte* destination,
                             const halyard_strides& strides);
  void request(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer, Until until);
  // Ends a blocking get of several parts. Unlike a quiet, it fails only if that rank has failed.
  void await_replies(Context& context, Rank rank);

  Core& core_;
  const MembershipView& view_;
  Progress& progress_;
  Completion& completion_;
  Routes& routes_;
  FrameSender& sender_;
  WorkingSet& working_set_;
};

}  // namespace halyard
