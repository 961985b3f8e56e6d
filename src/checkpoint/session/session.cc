#include "checkpoint/session/session.h"

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <thread>

#include "base/digest.h"
#include "base/mpi_progress.h"
#include "base/threads.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

void Session::check() const {
  try {
    group_.check();
  } catch (const Error&) {
    if (!has_failed_) throw;
  }
  if (has_failed_ && error_) throw Error(*error_);
  if (!launch().is_closed()) return;
  // The launcher's verdict follows the closing at once, and lets the group name the rank.
  if (Time first = kNever;
      !found_closed_at_.compare_exchange_strong(first, now()) && now() - first > kForVerdictAfterClosing)
    halyard::fail(HALYARD_PEER_FAILED, "incarnation {} has ended, since a rank has failed or is being moved",
                  world_incarnation.load());
}

bool Session::is_broken() const {
  return error_of([&] { check(); }).has_value();
}

void Session::fail(const Error& error) {
  if (is_broken()) return;
  std::call_once(failing_, [&] { error_ = error; });
  has_failed_ = true;
  error.status() == HALYARD_MISMATCH ? group_.state().break_for_mistake() : group_.state().break_after_own_error();
}

void Session::warn(std::string_view text) const {
  if (group_.members().self() == 0)
    std::fprintf(stderr, "halyard: warning: %.*s\n", static_cast<int>(text.size()), text.data());
}

bool is_incarnation_over(const Agent& agent) {
  const auto is_failure = [](const Verdict& verdict) { return verdict.cause != HALYARD_CAUSE_LEFT; };
  return agent.bootstrap().launch().is_closed() || !agent.view().is_current(agent.self()) ||
         std::ranges::any_of(agent.view().verdicts(), is_failure);
}

void await_end_of_former_ranks(const Agent& agent) {
  const LauncherPage* page = agent.bootstrap().launch().page;
  for (; page && page->has_stragglers != 0; std::this_thread::sleep_for(kStragglersCheckPeriod)) {
    give_mpi_a_turn();
    if (!is_incarnation_over(agent)) continue;
    agent.view().check([](Rank) { return true; });
    fail(HALYARD_PEER_FAILED, "incarnation {} has ended during its set-up", world_incarnation.load());
  }
}

Messenger::Messenger(Session& session, Topic topic)
    : session_(session), agent_(session.agent()), tag_(mix(session.identity(), topic)) {}

void Messenger::set_urgent(bool urgent) {
  if (!urgent_.exchange(urgent) && urgent) agent_.messages().mailbox().arrivals().add();  // which wakes the thread
}

void Messenger::collect(Bytes& bytes, Merge merge) {
  const Tree& tree = session_.group().members().tree();
  for (const Tree::Branch child : tree.children()) merge(bytes, receive(tree.top(child)));
  if (const std::optional<Member> parent = tree.parent()) send(*parent, bytes);
}

void Messenger::spread(Bytes& bytes) {
  const Tree& tree = session_.group().members().tree();
  if (const std::optional<Member> parent = tree.parent()) bytes = receive(*parent);
  for (const Tree::Branch child : tree.children()) send(tree.top(child), bytes);
}

void Messenger::maximum_of_each(std::span<uint64_t> words, size_t sums) {
  const ByteSpan mine = std::as_writable_bytes(words);
  const auto merge = [&](Bytes& own, ByteView theirs) {
    HALYARD_ASSERT(theirs.size() == mine.size());
    for (size_t index = 0; index < words.size(); ++index) {
      uint64_t word = 0;
      std::memcpy(&word, &theirs[index * sizeof word], sizeof word);
      words[index] = index < sums ? words[index] + word : std::max(words[index], word);
    }
    std::ranges::copy(mine, own.begin());
  };
  Bytes bytes(mine.begin(), mine.end());
  collect(bytes, merge);
  spread(bytes);
  HALYARD_ASSERT(bytes.size() == mine.size());
  copy_bytes(bytes, mine);
}

// A body goes in pieces, of which only the last is short.
void Messenger::send(Member to, ByteView body) {
  session_.check();
  for (;; body = body.subspan(Messages::kMaxBytes)) {
    agent_.messages().send({session_.group().members().rank_of(to)}, tag_,
                           body.first(std::min(body.size(), Messages::kMaxBytes)));
    if (body.size() < Messages::kMaxBytes) return;
  }
}

Bytes Messenger::receive(Member sender) {
  for (Bytes body;;) {
    const Bytes piece = receive_piece(std::array{static_cast<size_t>(sender)}).second;
    body.insert(body.end(), piece.begin(), piece.end());
    if (piece.size() < Messages::kMaxBytes) return body;
  }
}

std::pair<size_t, Bytes> Messenger::receive_piece(std::span<const size_t> senders) {
  const auto rank_of = [&](size_t member) { return session_.group().members().rank_of(static_cast<Member>(member)); };
  const Rank awaited = rank_of(senders.front());
  std::optional<Bytes> piece;
  size_t sender = 0;
  const auto arrived = [&] {
    for (size_t turn = 0; !piece && turn < senders.size(); ++turn)
      piece = agent_.messages().take({rank_of(sender = senders[turn])}, tag_);
    return piece.has_value();
  };
  ArrivalCount& arrivals = agent_.messages().mailbox().arrivals();
  for (uint64_t seen = arrivals.read(); !arrived(); seen = arrivals.read()) {
    session_.check();
    if (!urgent_) {
      arrivals.sleep(seen, kFailureCheckPeriod);
      continue;
    }
    try {
      agent_.waits().wait_for(
          arrived, [&] { session_.check(); }, {Activity::kCollective, {&awaited, 1}}, now() + kPollPeriod);
    } catch (const Error& error) {
      if (error.status() != HALYARD_TIMED_OUT) throw;
    }
  }
  return {sender, std::move(piece).value_or(Bytes())};
}

void Event::set() {
  const std::lock_guard lock(mutex_);
  is_set_ = true;
  changed_.notify_all();
}

void Event::wait() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_set(); });
}

bool Event::wait_for(Duration time) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, time, [&] { return is_set(); });
}

BackgroundTask::BackgroundTask(Messenger& messenger, const char* name, std::function<void()> body)
    : messenger_(messenger) {
  messenger.set_urgent(false);
  thread_ = start_thread(name, [this, &session = messenger.session(), body = std::move(body)] {
    if (const std::optional<Error> error = error_of(body)) {
      error_ = std::make_exception_ptr(*error);
      session.agent().fencing().resign_if_out_of_memory([&] { session.fail(*error); });
    }
    done_.set();
  });
}

void BackgroundTask::wait(FunctionRef<void()> meanwhile) {
  if (!done_.is_set()) messenger_.set_urgent(true);
  while (!done_.wait_for(kPromptCheckPeriod)) messenger_.session().check(), meanwhile(), give_mpi_a_turn();
  if (error_) std::rethrow_exception(error_);
}

void BackgroundTask::join() {
  messenger_.set_urgent(true);
  if (thread_.joinable()) thread_.join();
}

std::optional<Error> error_of(FunctionRef<void()> body) {
  try {
    body();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return out_of_memory_error();
  } catch (const std::exception& error) {
    return Error(HALYARD_NO_RESOURCES, error.what());
  }
}

}  // namespace halyard::checkpoint
