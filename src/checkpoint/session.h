// A checkpoint object's communication, from one restore until the group next breaks.
//
// It uses control messages and a context of its own, and never the group's collective channels. So a background thread
// can communicate while the program makes collective calls.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "checkpoint/changes.h"
#include "checkpoint/unanimous.h"
#include "collective/group.h"

namespace halyard::checkpoint {

// Messages of one topic between two members stay in order, and topics are independent of each other.
enum class Topic : uint64_t {
  kPoll,
  kEvenDeadline,
  kOddDeadline,
  kLeavers,
  kOffer,
  kAddress,
  kLanded,
  kAbandoned,
  kVote,
  kExchanged,
  kBeforeCopy,
  kAfterCopy,
  kCount
};

class Session {
 public:
  // Throws if the group is broken.
  Session(Group& group, Context& context);

  // `token` is the same at every member, and new for each session. `machines` has each member's.
  void open(uint32_t token, std::vector<uint64_t> machines);
  // Drops the messages that a failure left unread.
  void discard_messages() const;

  Group& group() const { return group_; }
  Context& context() const { return context_; }
  uint32_t token() const { return token_; }
  std::span<const uint64_t> machines() const { return machines_; }
  bool is_on_one_machine() const { return std::ranges::count(machines_, machines_[0]) == std::ssize(machines_); }
  Identity identity(Member member) const { return incarnations_.identity(group_.members().rank_of(member)); }
  uint64_t tag(Topic topic) const;

  // Throws if the group has broken since the session began, even if it has recovered again.
  void check() const { check_(); }
  bool is_broken() const;

  // For an error that is no peer's failure. It breaks the group, or the other members would wait for this one for ever.
  void fail(const Error& error);
  // Returns the first error that was given to `fail`, and forgets it.
  std::optional<Error> take_error();

  // The shards of the exchange that is under way, or was interrupted. Only the thread that makes it changes them.
  struct Unlanded {
    std::vector<Member> to;    // each has been offered one
    std::vector<Member> from;  // each has been given an address
  };
  Unlanded& unlanded() { return unlanded_; }

 private:
  Group& group_;
  Context& context_;
  const std::function<void()> check_;
  Incarnations incarnations_;
  uint32_t token_ = 0;
  std::vector<uint64_t> machines_;
  Unlanded unlanded_;
  std::mutex mutex_;
  std::optional<Error> error_;
};

// One thread's use of a session. In the background it waits by sleeping, so that it never takes the event loop or a
// core from the exchange. It becomes urgent when the program is waiting for it, and then waits as any call does.
class Messenger {
 public:
  Messenger(Session& session, bool urgent) : session_(session), agent_(session.group().agent()), urgent_(urgent) {}

  Session& session() const { return session_; }
  void set_urgent(bool urgent);

  void send(Member to, Topic topic, ByteView body);
  void receive(Member sender, Topic topic, ByteSpan body);
  // Returns when those ranges of `data` have landed. Whether or not it throws, the library has finished with `data`.
  void write(Member to, Address address, ByteView data, std::span<const ByteRange> ranges);

  // An all-reduce on the group's tree.
  void reduce(Topic topic, std::span<uint64_t> words, uint64_t (*combine)(uint64_t, uint64_t));
  template <typename Words>
  void maximum(Topic topic, Words& words) {
    reduce(topic, words_of(words), [](uint64_t a, uint64_t b) { return std::max(a, b); });
  }

  // A struct that has only uint64_t fields, as an array.
  template <typename Words>
  static std::span<uint64_t> words_of(Words& words) {
    static_assert(std::has_unique_object_representations_v<Words> && alignof(Words) == alignof(uint64_t));
    return {reinterpret_cast<uint64_t*>(&words), bytes_of(words).size() / sizeof(uint64_t)};
  }

 private:
  // These return false if it became urgent before the condition held. Only a message's arrival can wake the sleeping
  // thread.
  bool sleep_until_message(FunctionRef<bool()> arrived) const;
  bool sleep_until(FunctionRef<bool()> done) const;

  Session& session_;
  Agent& agent_;
  std::atomic<bool> urgent_;
};

// A thread that runs `body` once. If that throws for any reason but a peer's failure, the session fails.
class BackgroundTask {
 public:
  BackgroundTask(std::shared_ptr<Session> session, const char* name, std::function<void(Messenger&)> body);

  bool is_done() const { return done_.wait_for(0s) == std::future_status::ready; }
  // Throws what the body threw. It also throws as soon as the session breaks, though the thread may still be running.
  void wait();
  // Waits as `wait` does, but for at most `time`, and never throws.
  void wait_for(Duration time);

 private:
  const std::shared_ptr<Session> session_;
  Messenger messenger_;
  std::promise<void> promise_;
  const std::shared_future<void> done_ = promise_.get_future();
  std::jthread thread_;  // last, so that it is joined first
};

// The exception that is being handled, as the Error that the C API would report for it.
Error current_error();

}  // namespace halyard::checkpoint
