// One process's end of a job: it moves operations, applies those that arrive, waits, and fences the failed.
// Every method may be called from any thread, and reports failure by throwing an Error.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "agent/context.h"
#include "agent/local_peer.h"
#include "agent/waiter.h"
#include "base/function_ref.h"
#include "bootstrap/bootstrap.h"
#include "detector/failure_detector.h"
#include "halyard/transfer.h"
#include "halyard/wait.h"
#include "memory/address.h"
#include "memory/working_set.h"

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

// When a call is done with the caller's buffer.
enum class Buffer {
  kReleased,  // when it returns
  kCopied,    // the same, but a full window does not hold it up; for the library's own puts, which are few and short
  kBorrowed,  // at the next quiet
  kAwaited,   // at `await_replies`, which must follow; for the parts of one blocking get
};

struct BorrowedPut {
  Rank rank;
  Address target;
  ByteView source;
  Signal signal;
};

inline constexpr auto kNoAbortCheck = [] {};

class Agent final : private FailureDetector::Listener, private Loop::Work {
 public:
  // Joins the job. `heap` is a segment's file, which `shared_data` is part of.
  Agent(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap);
  ~Agent();

  Identity self() const { return self_; }
  Rank size() const { return job_.size(); }
  HostIndex host_of(Rank rank) const { return view_.endpoint(rank).host; }
  const Settings& settings() const { return settings_; }
  Bootstrap& bootstrap() { return *bootstrap_; }
  Counters& counters() { return counters_; }
  Recorder& recorder() { return recorder_; }
  Regions& regions() { return regions_; }
  void add_region(ByteSpan memory);
  // Null if the rank is not on this host, or the address is not in its segment.
  std::byte* pointer_to(Rank rank, Address address);

  Context& default_context() { return default_context_; }
  Context& create_context();
  // Quiets it first, and destroys it even if that fails.
  void destroy_context(Context& context, AbortCheck also = kNoAbortCheck);

  // `target` is an address at `rank`, which may be this process's own. The caller has checked every argument.
  void put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer);
  bool may_go_together(const BorrowedPut& put) const;
  // For puts that may. They share a system call, and a full window does not hold them up.
  void put_together(Context& context, std::span<const BorrowedPut> puts);
  void put_strided(Context& context, Rank rank, Address target, const std::byte* source, const halyard_strides& strides,
                   const Signal* signal);
  void get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer);
  // Ends a blocking get, before which the news was `began`. Unlike a quiet, it fails only if that rank has.
  void await_replies(Context& context, Rank rank, uint64_t began);
  void atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer);
  void fence(Context& context);
  // One that fails gives the caller's buffers back, but may leave operations with the living under way. It fails too if
  // it has to wait and `also`, which runs under the lock, throws.
  void quiet(Context& context, AbortCheck also = kNoAbortCheck);
  // Frees the context's buffers as a quiet does, but does not fail. If `abort_check` throws and replies are disowned,
  // the next quiet fails instead.
  void free_buffers(Context& context, AbortCheck abort_check);
  // Only for the ranks that `chosen` picks. Throws if any of them has failed.
  void quiet_ranks(Context& context, FunctionRef<bool(Rank)> chosen, AbortCheck also = kNoAbortCheck);
  // Completes every context's operations with the chosen ranks that are alive. A failure is no error, unless
  // `abort_check`, which runs under the lock, throws.
  void drain(FunctionRef<bool(Rank)> chosen, AbortCheck abort_check);

  // Opens paths under the start-up deadline, and keeps the peers watched and warm. Like a message, it reaches a
  // replacement that has not been forgiven yet. It fails if one of them does, or if it has to wait and `also` throws.
  void connect(std::span<const Rank> ranks, AbortCheck also = kNoAbortCheck);

  struct Met {
    size_t index;
    uint64_t value;
  };
  // Returns the first of the conditions that holds. Throws HALYARD_TIMED_OUT at the deadline.
  Met wait_any(std::span<const halyard_condition> conditions, AbortCheck abort_check, const WaitReason& reason,
               Time deadline = kNever);
  std::optional<Met> test_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                              const WaitReason& reason);
  // Waits for `done`, which is tried again after each message, verdict, join and notice, with no lock held.
  void wait_for(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline = kNever);

  // Small messages for setting up and recovering, which need no symmetric memory and ignore unforgiven failures. Those
  // from one process arrive once, and in order. Sending to an incarnation that is dead throws.
  static constexpr size_t kMaxMessageBytes = 64 * kKiB;
  void send_message(Identity to, uint64_t tag, ByteView body);
  std::optional<Bytes> take_message(Identity from, uint64_t tag);
  void discard_messages(FunctionRef<bool(Identity from, uint64_t tag)> stale);

  // Rises after each verdict, join and notice, and on being put out. It takes no lock.
  uint64_t generation() const { return view_.generation(); }
  // Every verdict that has been heard, forgiven or not, earliest first.
  std::vector<Verdict> verdicts() const { return view_.verdicts(); }
  PeerStatus peer_status(Rank rank) const { return view_.peer_status(rank); }
  // Throws if this process is out, or if `chosen` picks a rank whose failure is unforgiven: the earliest such.
  void check(FunctionRef<bool(Rank)> chosen) const { view_.check(chosen); }
  void check_not_evicted() const {
    check([](Rank) { return false; });
  }
  // For a call that began at `generation`. Its thread may have slept through a failure and another thread's recovery.
  void check_since(uint64_t generation, FunctionRef<bool(Rank)> chosen) const { view_.check_since(generation, chosen); }
  std::optional<Verdict> out() const { return view_.out(); }
  // Lets calls reach `replacement`, unless it too has failed by now. Contexts forget what they lost to that rank.
  void acknowledge_failure(Identity replacement);
  void broadcast_epoch(uint64_t topic, uint64_t round);
  std::optional<EpochBroadcast> notice(uint64_t topic) const { return view_.notice(topic); }

  // After the final barrier. Others hear HALYARD_CAUSE_LEFT, which tells them that everyone has reached that barrier.
  void leave();
  // No direct store lands here after this.
  void revoke_all() { guard_table_.revoke_all(); }
  void abort(int exit_status) { bootstrap_->abort(exit_status); }

 private:
  // What the fast path reads about a rank, with no lock. It changes only under the loop's.
  struct Peer {
    std::atomic<LocalPeer*> local_peer{nullptr};
    std::atomic<bool> nearby{false};  // its heap is to be stored into directly
    std::atomic<bool> barred{false};  // its failure is unforgiven, or this process has stopped
    std::atomic<bool> framed{false};  // frames to it may be in flight, which a direct store must not overtake
  };
  enum class Until { kAccepted, kAdmitted, kAnswered };

  // agent.cc
  Time turn(std::span<const epoll_event> events) override;
  bool is_nearby(const Endpoint& endpoint) const;

  // reaching.cc
  void on_granted(Identity owner, const Fd& heap, uint32_t writer_guard);
  void reach(std::span<const Rank> ranks, bool heaps_only, AbortCheck also = kNoAbortCheck);

  // transfers.cc
  LocalPeer* route(Context& context, Rank rank, Address target, const Signal* signal = nullptr);
  [[gnu::noinline]] LocalPeer* route_slowly(Context& context, Rank rank);
  template <typename Access>
  void visit(LocalPeer& local_peer, const Access& access);
  void after_put(LocalPeer& local_peer, const Signal* signal, size_t bytes);
  [[gnu::noinline]] void put_as_frames(Context& context, Rank rank, Address target, ByteView source,
                                       const Signal* signal, Buffer buffer);
  Operation framed_put(Address target, ByteView source, const Signal* signal, Buffer buffer);
  // If it is one of several parts of a call, `began` is the news from before the first.
  [[gnu::noinline]] void send(Context& context, Rank rank, Operation operation, Until until,
                              std::optional<uint64_t> began = {});
  void before_sending(Context& context, Rank rank, Operation& operation, std::optional<uint64_t> began = {});
  void after_sending(Time present);
  void issue(std::unique_lock<FairLock>& lock, Connection& connection, StreamId stream, const Operation& operation,
             Until until);

  // completion.cc
  struct Mark {  // how far a stream had got on one link
    Identity peer;
    StreamId stream;
    OperationId end;
  };
  struct Debts {
    std::vector<Mark> marks;        // that have not been reached
    std::optional<Identity> lost;   // a peer that was cut off before it had reached its own
    Time began_amid_news = kNever;  // when the call began, if what fails it may have been known by then
  };
  Debts call_in(FunctionRef<bool(StreamId, Rank)> chosen);
  void settle_with(const Context& context, Rank rank);
  void settle(Debts& debts, AbortCheck abort_check = kNoAbortCheck, Time deadline = kNever);
  std::optional<Identity> settle_or_detach(Context& context, FunctionRef<bool(Rank)> chosen, AbortCheck abort_check);
  void give_up(Context& context, Debts& debts, const Error& failure);
  std::optional<Error> take_disowned(Context& context, FunctionRef<bool(Rank)> chosen);
  Connection* connection_to(Identity peer);
  bool has_operations(const Context& context);

  // waits.cc
  bool await_turns(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline);
  bool await(const WaitReason& reason, FunctionRef<bool()> done_under_lock, Time deadline = kNever,
             AbortCheck abort_check = kNoAbortCheck);
  std::optional<Met> look(std::span<const halyard_condition> conditions);

  // failure.cc
  void on_verdict(const Verdict& verdict) override;
  void on_joined(Rank rank, const Endpoint& endpoint) override;
  void on_excluded(const Verdict& reason) override;
  void on_epoch_broadcast(const EpochBroadcast& notice) override;
  void on_eviction(const Eviction& eviction) override { bootstrap_->report_eviction(eviction); }
  void cut_off(Rank rank);
  void stop(const Error& reason);
  void wake_everyone();
  [[noreturn, gnu::noinline]] void await_failure_of(Identity local_peer);

  Settings settings_;
  std::unique_ptr<Bootstrap> bootstrap_;
  Fd heap_;
  Segment segment_;
  Regions regions_;
  GuardTable guard_table_;
  Listeners listeners_;
  Job job_;
  Recorder recorder_;
  Counters& counters_ = recorder_.counters();
  Identity self_;
  MembershipView view_;
  std::vector<Peer> peers_;
  LocalPeer own_;
  WorkingSet working_set_;
  Context default_context_;
  std::atomic<uint64_t> turns_{0};  // rises whenever what the lock guards may have changed for a waiter

  Loop loop_;  // its lock guards the next four
  Mailbox mailbox_;
  std::vector<std::unique_ptr<Context>> contexts_;       // by stream, after the default one; null where destroyed
  std::vector<std::unique_ptr<LocalPeer>> local_peers_;  // kept to the end, since a thread may still be inside one
  std::optional<Network> network_;
  std::optional<Waiter> waiter_;
  std::optional<FailureDetector> detector_;
};

}  // namespace halyard
