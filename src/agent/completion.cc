// Contexts, and completing their operations.
#include "agent/agent.h"

namespace halyard {
namespace {

// How long a failed quiet goes on waiting for the living. At 4,096 ranks the verdict has already taken up to 2.75 s.
constexpr Duration kWaitForTheLiving = 100ms;
constexpr Duration kCopyingShift = 5ms;  // the watch sends no beats while it waits for the lock

}  // namespace

Context& Agent::create_context() {
  const std::lock_guard guard(loop_.lock());
  for (auto& context : contexts_)
    if (context && context->destroyed && !has_operations(*context)) context.reset();
  auto free = std::find(contexts_.begin(), contexts_.end(), nullptr);
  if (free == contexts_.end()) free = contexts_.emplace(free);
  *free = std::make_unique<Context>(kFirstContextStream + 1 + (free - contexts_.begin()), size());
  return **free;
}

void Agent::destroy_context(Context& context, AbortCheck also) {
  try {
    quiet(context, also);
  } catch (const Error&) {
    const std::lock_guard guard(loop_.lock());
    context.destroyed = true;
    throw;
  }
  const std::lock_guard guard(loop_.lock());
  contexts_[context.stream() - kFirstContextStream - 1].reset();
}

// With the lock held.
bool Agent::has_operations(const Context& context) {
  bool any = false;
  network_->for_each_active([&](const Connection& connection) {
    const Stream* stream = connection.link().send_queue().find(context.stream());
    any |= stream && stream->unfinished != 0;
  });
  return any;
}

void Agent::fence(Context& context) { context.fence(); }

void Agent::quiet(Context& context, AbortCheck also) {
  working_set_.end_round();
  const auto abort_check = [&] {
    check([&](Rank rank) {
      return context.touched(rank) || std::count(context.lost.begin(), context.lost.end(), rank) != 0;
    });
  };
  const auto anyone = [](Rank) { return true; };
  std::optional<Identity> lost;
  if (context.has_sent_frames()) lost = settle_or_detach(context, anyone, [&] { abort_check(), also(); });
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (generation() != 0) {
    const std::lock_guard guard(loop_.lock());
    abort_check();
  }
  if (lost) view_.check(*lost);  // another thread may have forgiven it already
  context.untouch_all();
}

void Agent::free_buffers(Context& context, AbortCheck abort_check) {
  Debts debts = call_in([&](StreamId stream, Rank) { return stream == context.stream(); });
  try {
    settle(debts, abort_check);
  } catch (const Error& failure) {
    give_up(context, debts, failure);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Agent::quiet_ranks(Context& context, FunctionRef<bool(Rank)> chosen, AbortCheck also) {
  working_set_.end_round();
  const auto abort_check = [&, began = generation()] {
    check(chosen);
    check_since(began, chosen);
  };
  if (context.has_sent_frames()) settle_or_detach(context, chosen, [&] { abort_check(), also(); });
  std::atomic_thread_fence(std::memory_order_seq_cst);
  abort_check();
}

void Agent::drain(FunctionRef<bool(Rank)> chosen, AbortCheck abort_check) {
  Debts debts = call_in([&](StreamId stream, Rank rank) { return stream != kReplyStream && chosen(rank); });
  settle(debts, abort_check);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  check_not_evicted();
}

// Marks what the chosen streams have issued so far, and hurries it. What other threads issue later is not included.
Agent::Debts Agent::call_in(FunctionRef<bool(StreamId, Rank)> chosen) {
  Debts debts{.began_amid_news = generation() != 0 ? now() : kNever};
  const std::lock_guard guard(loop_.lock());
  const Time present = now();
  network_->for_each_active([&](Connection& connection) {
    const SendQueue& send_queue = connection.link().send_queue();
    for (const auto& stream : send_queue.streams()) {
      if (stream->unfinished == 0 || !chosen(stream->id, connection.peer().rank)) continue;
      debts.marks.push_back({connection.peer(), stream->id, send_queue.next_operation_id()});
      connection.start_flush(stream->id, present);
      network_->used(connection);
    }
  });
  if (!debts.marks.empty()) loop_.attend(present, network_->due());
  return debts;
}

void Agent::settle_with(const Context& context, Rank rank) {
  Debts debts = call_in([&](StreamId stream, Rank with) { return stream == context.stream() && with == rank; });
  settle(debts);
}

// Waits until each mark has been reached or its peer is cut off. `abort_check` runs under the lock, if there is news
// while something is still owed.
void Agent::settle(Debts& debts, AbortCheck abort_check, Time deadline) {
  std::vector<Mark>& marks = debts.marks;
  if (marks.empty()) return;
  const auto complete_before = [&](const Mark& mark) {
    if (const Connection* connection = connection_to(mark.peer))
      return connection->link().send_queue().complete_before(mark.stream, mark.end);
    debts.lost = mark.peer;
    return true;
  };
  Rank slowest = marks.back().peer.rank;
  uint64_t heard = 0;
  const auto done = [&] {
    while (!marks.empty() && complete_before(marks.back())) marks.pop_back();
    if (marks.empty()) return true;
    slowest = marks.back().peer.rank;
    if (const uint64_t latest = generation(); std::exchange(heard, latest) != latest) {
      abort_check();
      debts.began_amid_news = kNever;  // none of it was this call's concern
    }
    return false;
  };
  await({Activity::kQuiet, {&slowest, 1}}, done, deadline);
}

// Settles, unless `abort_check` throws. Its error is then passed on as soon as the caller's buffers are free, so that a
// slow peer does not hold up the news of a failed one. Returns a peer that was cut off, if any was.
std::optional<Identity> Agent::settle_or_detach(Context& context, FunctionRef<bool(Rank)> chosen,
                                                AbortCheck abort_check) {
  Debts debts = call_in([&](StreamId stream, Rank rank) { return stream == context.stream() && chosen(rank); });
  try {
    settle(debts, abort_check);
  } catch (const Error& failure) {
    give_up(context, debts, failure);
    take_disowned(context, chosen);
    throw;
  }
  if (const std::optional<Error> failure = generation() != 0 ? take_disowned(context, chosen) : std::nullopt)
    throw Error(*failure);
  return debts.lost;
}

// Gives the living their moment, and then lets what is left go on without the caller's buffers. If the failure came
// before the call, the moment began with the call.
void Agent::give_up(Context& context, Debts& debts, const Error& failure) {
  const Time present = now();
  const Time deadline = std::min(debts.began_amid_news, present) + kWaitForTheLiving;
  if (present < deadline) settle(debts, kNoAbortCheck, deadline);  // a single turn can be long on a starved core
  if (debts.marks.empty()) return;
  SourceCopies copies;
  try {
    loop_.lock().run_in_slices(kCopyingShift, [&] {
      const Mark& mark = debts.marks.back();
      const auto note = [&](OwnerThread owner_thread) {
        context.disowned.try_emplace({owner_thread, mark.peer.rank}, failure);
      };
      Connection* connection = connection_to(mark.peer);
      if (!connection || connection->detach(mark.stream, mark.end, copies, note)) debts.marks.pop_back();
      return debts.marks.empty();
    });
  } catch (const std::bad_alloc&) {
    settle(debts);  // the only other way to free the buffers
  }
}

// Another thread's quiet may have disowned replies that this one is about to rely on.
std::optional<Error> Agent::take_disowned(Context& context, FunctionRef<bool(Rank)> chosen) {
  const std::lock_guard guard(loop_.lock());
  std::optional<Error> failure;
  std::erase_if(context.disowned, [&](const auto& entry) {
    const auto [owner_thread, rank] = entry.first;
    if (owner_thread != this_lender() || !chosen(rank)) return false;
    failure = entry.second;
    return true;
  });
  return failure;
}

// With the lock held. Null if that incarnation has been cut off.
Connection* Agent::connection_to(Identity peer) {
  Connection* connection = network_->find(peer.rank);
  return connection && connection->peer() == peer ? connection : nullptr;
}

}  // namespace halyard
