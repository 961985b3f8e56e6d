// One process's end of a job: it moves operations, applies those that arrive, waits, and fences the failed.
// Every method may be called from any thread, and reports failure by throwing an Error.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "agent/watch.h"
#include "base/function_ref.h"
#include "bootstrap/bootstrap.h"
#include "halyard/transfer.h"
#include "halyard/wait.h"
#include "memory/address.h"

namespace halyard {

class Context;
class Regions;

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

// Whether a call is done with the caller's buffer when it returns, or only at the next quiet.
enum class Buffer { kReleased, kLent };

// What a wait depends on: it throws if the wait must end. It is called when the wait starts and whenever there is news,
// but not at all while the job has had no verdict, join or notice.
using Concern = FunctionRef<void()>;

// What this process knows of a rank.
struct Standing {
  Incarnation incarnation = 0;     // the newest heard of
  bool alive = true;               // of that incarnation
  std::optional<Verdict> failure;  // the latest, until it is forgiven
};

class Agent {
 public:
  // Joins the job.
  Agent(Settings settings, std::unique_ptr<Bootstrap> bootstrap);
  ~Agent();

  Identity self() const;
  Rank size() const;
  HostIndex host_of(Rank rank) const;
  const Settings& settings() const;
  Counters& counters();
  // ByteSpan region(uint32_t); void add(ByteSpan); Address address_of(const void*, size_t), which throws.
  Regions& regions();

  Context& default_context();
  Context& create_context();
  void destroy_context(Context& context);  // quiets it first

  // `target` is an address at `rank`, which may be this process's own. The caller has checked every argument.
  void put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer);
  void put_strided(Context& context, Rank rank, Address target, const std::byte* source, const halyard_strides& strides,
                   const Signal* signal);
  void get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer);
  void atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer);
  void fence(Context& context);
  void quiet(Context& context);
  // Only for the ranks that `chosen` picks. Throws if any of them has failed.
  void quiet(Context& context, FunctionRef<bool(Rank)> chosen);
  // Completes every context's operations with the chosen ranks that are alive. Failures are no error.
  void drain(FunctionRef<bool(Rank)> chosen);

  // Opens paths under the start-up deadline, and keeps the peers watched and warm. Like a message, it reaches a
  // replacement that has not been forgiven yet.
  void connect(std::span<const Rank> ranks);

  struct Met {
    size_t index;
    uint64_t value;
  };
  // Returns the first of the conditions that holds. Throws HALYARD_TIMED_OUT at the deadline.
  Met wait_any(std::span<const halyard_condition> conditions, Concern concern, Time deadline = kNever);
  std::optional<Met> test_any(std::span<const halyard_condition> conditions, Concern concern);
  // Waits for `done`, which is tried again after each message, verdict, join and notice, with no lock held.
  void wait_for(FunctionRef<bool()> done, Concern concern, Time deadline = kNever);

  // Small messages for setting up and recovering, which need no symmetric memory and ignore unforgiven failures. Those
  // from one process arrive once, and in order. Sending to an incarnation that is dead throws.
  static constexpr size_t kMaxMessageBytes = 64 * kKiB;
  void send_message(Identity to, uint64_t tag, ByteView body);
  std::optional<Bytes> take_message(Identity from, uint64_t tag);
  void discard_messages(FunctionRef<bool(Identity from, uint64_t tag)> stale);

  // Rises after each verdict, join and notice, and on being put out. It takes no lock.
  uint64_t news() const;
  // Every verdict that has been heard, forgiven or not, earliest first.
  std::vector<Verdict> verdicts() const;
  Standing standing(Rank rank) const;
  // Throws if this process is out, or if `chosen` picks a rank whose failure is unforgiven: the earliest such.
  void check(FunctionRef<bool(Rank)> chosen) const;
  std::optional<Verdict> out() const;
  // Lets calls reach `replacement`, unless it too has failed by now. Contexts forget what they lost to that rank.
  void forgive(Identity replacement);
  void proclaim(uint64_t topic, uint64_t round);
  std::optional<Notice> notice(uint64_t topic) const;

  // After the final barrier. Others hear HALYARD_CAUSE_LEFT, which tells them that everyone has reached that barrier.
  void leave();
  void abort(int exit_status);
};

}  // namespace halyard
