// Contexts, quiet, and waiting for words.
#include "agent/agent.h"
#include "base/sanitizer.h"

namespace halyard {
namespace {

// What a failed quiet may copy, so as not to wait for the living.
constexpr size_t kMostDetached = 64 * kMiB;

// The kernel may be reading a put into the word, which `look` finds out afterwards. The thread sanitizer cannot follow
// that, so it is shown only that the load acquires.
uint64_t glimpse(const halyard_condition& condition) {
  const uint64_t seen = peek_word(condition.word, condition.type);
  sanitizer::acquire(condition.word);
  return seen;
}

}  // namespace

Context& Agent::create_context() {
  const std::lock_guard guard(loop_.lock());
  auto free = std::find(contexts_.begin(), contexts_.end(), nullptr);
  if (free == contexts_.end()) free = contexts_.emplace(free);
  *free = std::make_unique<Context>(kFirstContextStream + 1 + (free - contexts_.begin()), size());
  return **free;
}

void Agent::destroy_context(Context& context) {
  const auto destroy = [&] {
    const std::lock_guard guard(loop_.lock());
    contexts_[context.stream() - kFirstContextStream - 1].reset();
  };
  try {
    quiet(context);
  } catch (const Error&) {
    settle([&](StreamId stream, Rank) { return stream == context.stream(); });  // the stream will be used again
    destroy();
    throw;
  }
  destroy();
}

void Agent::fence(Context& context) { context.fence(); }

void Agent::quiet(Context& context) {
  working_set_.end_round();
  const auto concern = [&] {
    check([&](Rank rank) {
      return context.touched(rank) || std::count(context.lost.begin(), context.lost.end(), rank) != 0;
    });
  };
  std::optional<Identity> lost;
  if (context.has_sent_frames())
    lost = settle_or_detach([&](StreamId stream, Rank) { return stream == context.stream(); }, concern);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (news() != 0) {
    const std::lock_guard guard(loop_.lock());
    concern();
  }
  if (lost) bulletin_.check(*lost);  // another thread may have forgiven it already
  context.untouch_all();
}

void Agent::quiet(Context& context, FunctionRef<bool(Rank)> chosen) {
  working_set_.end_round();
  const auto concern = [&, began = news()] {
    check(chosen);
    check_since(began, chosen);
  };
  if (context.has_sent_frames())
    settle_or_detach([&](StreamId stream, Rank rank) { return stream == context.stream() && chosen(rank); }, concern);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  concern();
}

void Agent::drain(FunctionRef<bool(Rank)> chosen, Concern concern) {
  settle([&](StreamId stream, Rank rank) { return stream != kReplyStream && chosen(rank); },
         [&](Connection&, const Mark&) { return concern(), false; });
  std::atomic_thread_fence(std::memory_order_seq_cst);
  check_not_out();
}

// Settles, unless `concern` throws, which it does under the lock. Its error is then thrown as soon as the caller's
// buffers are free, so that a slow peer does not hold up the news of a failed one.
std::optional<Identity> Agent::settle_or_detach(FunctionRef<bool(StreamId, Rank)> chosen, Concern concern) {
  std::optional<Error> failure;
  uint64_t heard = 0;
  size_t allowance = kMostDetached;
  const std::optional<Identity> lost = settle(chosen, [&](Connection& connection, const Mark& mark) {
    try {
      if (const uint64_t latest = news(); !failure && std::exchange(heard, latest) != latest) concern();
    } catch (const Error& error) {
      failure = error;
    }
    return failure && connection.detach(mark.stream, mark.end, allowance);
  });
  if (failure) throw Error(*failure);
  return lost;
}

// Waits until what the chosen streams have issued so far is complete or excused, or its peer is cut off. Operations
// that other threads issue meanwhile do not hold it up. Returns a peer that was cut off, if any was.
std::optional<Identity> Agent::settle(FunctionRef<bool(StreamId, Rank)> chosen, Excuse excused) {
  std::vector<Mark> marks;
  {
    const std::lock_guard guard(loop_.lock());
    const Time present = now();
    network_->for_each_active([&](Connection& connection) {
      const Outbox& outbox = connection.link().outbox();
      for (const auto& stream : outbox.streams()) {
        if (stream->unfinished == 0 || !chosen(stream->id, connection.peer().rank)) continue;
        marks.push_back({connection.peer(), stream->id, outbox.next_ticket()});
        connection.hurry(stream->id, present);
        network_->used(connection);
      }
    });
    if (marks.empty()) return std::nullopt;
    loop_.attend(present, network_->due());
  }
  std::optional<Identity> lost;
  const auto settled = [&](const Mark& mark) {
    Connection* connection = network_->find(mark.peer.rank);
    if (connection && connection->peer() == mark.peer)
      return connection->link().outbox().settled(mark.stream, mark.end) || excused(*connection, mark);
    lost = mark.peer;
    return true;
  };
  Rank slowest = marks.back().peer.rank;
  await({Activity::kQuiet, {&slowest, 1}}, [&] {
    while (!marks.empty() && settled(marks.back())) marks.pop_back();
    if (!marks.empty()) slowest = marks.back().peer.rank;
    return marks.empty();
  });
  return lost;
}

// Tries `done_under_lock` after each turn. False at the deadline.
bool Agent::await(const Reason& reason, FunctionRef<bool()> done_under_lock, Time deadline) {
  std::optional<uint64_t> tried;
  const auto done = [&] {
    if (const uint64_t turns = turns_.load(); std::exchange(tried, turns) == turns) return false;
    const std::lock_guard guard(loop_.lock());
    return done_under_lock();
  };
  Vigil vigil(recorder_, regions_, reason);
  return waiter_->wait(
      {}, done, [] {}, vigil, deadline);
}

void Agent::wait_for(FunctionRef<bool()> done, Concern concern, const Reason& reason, Time deadline) {
  std::optional<uint64_t> tried;
  const auto done_after_turn = [&] {
    const uint64_t turns = turns_.load();
    return std::exchange(tried, turns) != turns && done();
  };
  Vigil vigil(recorder_, regions_, reason);
  if (!waiter_->wait({}, done_after_turn, concern, vigil, deadline))
    fail(HALYARD_TIMED_OUT, "the other ranks did not answer in time");
}

inline std::optional<Agent::Met> Agent::look(std::span<const halyard_condition> conditions) {
  const auto first_met = [&]() -> std::optional<Met> {
    for (size_t index = 0; index < conditions.size(); ++index)
      if (const uint64_t seen = glimpse(conditions[index]); satisfies(seen, conditions[index])) return Met{index, seen};
    return std::nullopt;
  };
  const uint64_t landings = network_->landings().load();
  const std::optional<Met> met = first_met();
  if (met) sanitizer::heard_from_others();
  if (!met || (landings % 2 == 0 && network_->landings().load() == landings)) return met;
  const std::lock_guard guard(loop_.lock());  // the word may have been half written, but between reads none is
  return first_met();
}

Agent::Met Agent::wait_any(std::span<const halyard_condition> conditions, Concern concern, const Reason& reason,
                           Time deadline) {
  working_set_.end_round();
  Interest interest{Interest::Kind::kAnyWrite};
  if (conditions.size() == 1)
    interest = {Interest::Kind::kWord, regions_.address_of(conditions[0].word, width_of(conditions[0].type)),
                conditions[0]};
  std::optional<Met> met;
  Vigil vigil(recorder_, regions_, reason, conditions);
  if (!waiter_->wait(
          interest, [&] { return (met = look(conditions)).has_value(); }, concern, vigil, deadline))
    fail(HALYARD_TIMED_OUT, "the wait timed out");
  return *met;
}

std::optional<Agent::Met> Agent::test_any(std::span<const halyard_condition> conditions, Concern concern,
                                          const Reason& reason) {
  Vigil vigil(recorder_, regions_, reason, conditions);
  working_set_.end_round();
  if (network_->holds_batch()) loop_.flush();
  if (news() != 0) concern();
  if (const std::optional<Met> met = look(conditions)) return met;
  waiter_->between_tests(vigil);
  const std::optional<Met> met = look(conditions);
  if (!met) vigil.lapse();
  return met;
}

}  // namespace halyard
