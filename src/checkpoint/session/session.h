// A checkpoint object's communication. It uses control messages, and never the group's collective channels. So a
// background thread can communicate while the program makes collective calls.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/digest.h"
#include "base/threads.h"
#include "checkpoint/session/identity.h"
#include "checkpoint/session/unanimous.h"
#include "collective/group.h"

namespace halyard::checkpoint {

class Session {
 public:
  // No other object of this incarnation has that `identity`.
  Session(Group& group, uint64_t identity) : group_(group), identity_(identity) {}

  Group& group() const { return group_; }
  Agent& agent() const { return group_.agent(); }
  const Launch& launch() const { return agent().bootstrap().launch(); }
  uint64_t identity() const { return identity_; }
  // Whether its members are all the job's ranks, in their order.
  bool is_whole_job() const {
    return group_.members().size() == agent().size() && std::ranges::is_sorted(group_.members().ranks());
  }
  // From the first restore on.
  const StoredIdentity& stored() const { return stored_; }
  void set_stored(const StoredIdentity& stored) { stored_ = stored; }

  // Throws if the group has broken, or soon after the incarnation is closed. An error that was given to `fail` comes
  // first.
  void check() const;
  bool is_broken() const;
  bool has_own_error() const { return has_failed_; }
  // For an error that is no peer's failure. It breaks the group, or the other members would wait for this one for ever.
  void fail(const Error& error);
  // Prints a warning, at the first member only.
  void warn(std::string_view text) const;

 private:
  Group& group_;
  const uint64_t identity_;
  StoredIdentity stored_;
  std::once_flag failing_;
  std::optional<Error> error_;
  std::atomic<bool> has_failed_ = false;  // set after `error_`
  mutable std::atomic<Time> found_closed_at_ = kNever;
};

// Whether any rank has failed, this one included, or the launchers have ended the incarnation for a move.
bool is_incarnation_over(const Agent& agent);
// Ends an early set-up, as halyard_init_options has it. Throws if the incarnation is over before that.
void await_end_of_former_ranks(const Agent& agent);

// Messages of one topic between two members stay in order, and topics are independent of each other.
enum class Topic : uint64_t { kPoll, kSave, kRecut, kCatchUp };

// One background thread's use of a session. It waits by sleeping, so that it never takes the event loop or a core from
// the exchange. It becomes urgent while the program is waiting for it, and then waits as any call does.
class Messenger {
 public:
  Messenger(Session& session, Topic topic);

  Session& session() const { return session_; }
  void set_urgent(bool urgent);

  // Collective. Merges the members' `bytes` on their way up the group's tree, so that its top has the whole.
  using Merge = FunctionRef<void(Bytes& own, ByteView childs)>;
  void collect(Bytes& bytes, Merge merge);
  // Collective. Gives every member the top's `bytes`.
  void spread(Bytes& bytes);
  // `Words` is a uint64_t, or a struct or array of them. The first `sums` are added up instead.
  template <typename Words>
  void maximum(Words& words, size_t sums = 0) {
    maximum_of_each(words_of(words), sums);
  }

  void send(Member to, ByteView body);
  // For bodies of less than one message. It waits for one from any of those members, and says which has sent it.
  std::pair<size_t, Bytes> receive_piece(std::span<const size_t> senders);

  template <typename Words>
  static std::span<uint64_t> words_of(Words& words) {
    static_assert(std::has_unique_object_representations_v<Words> && alignof(Words) == alignof(uint64_t));
    return {reinterpret_cast<uint64_t*>(&words), bytes_of(words).size() / sizeof(uint64_t)};
  }

 private:
  void maximum_of_each(std::span<uint64_t> words, size_t sums);
  Bytes receive(Member sender);

  Session& session_;
  Agent& agent_;
  const uint64_t tag_;
  std::atomic<bool> urgent_ = false;
};

// Something that happens once, and that threads wait for.
class Event {
 public:
  void set();
  void wait();
  bool wait_for(Duration time);
  bool is_set() const { return is_set_; }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> is_set_ = false;
};

// A thread that runs `body` once. If that throws, the session breaks.
class BackgroundTask {
 public:
  BackgroundTask(Messenger& messenger, const char* name, std::function<void()> body);

  bool has_succeeded() const { return done_.is_set() && !error_; }
  // Throws as soon as the session breaks, though the thread may still be running.
  void wait(FunctionRef<void()> meanwhile = [] {});
  // Waits for the thread, as the destructor does.
  void join();

 private:
  Messenger& messenger_;
  std::exception_ptr error_;
  Event done_;
  Thread thread_;  // last, so that it is joined first
};

// Runs `body`, and returns what it threw, as the Error that the C API would report for it.
std::optional<Error> error_of(FunctionRef<void()> body);

}  // namespace halyard::checkpoint
