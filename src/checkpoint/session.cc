#include "checkpoint/session.h"

#include <algorithm>
#include <thread>

#include "base/digest.h"
#include "base/threads.h"
#include "checkpoint/thresholds.h"
#include "collective/long_wait.h"
#include "collective/peer_states.h"

namespace halyard::checkpoint {

Session::Session(Group& group, Context& context) : group_(group), context_(context), check_(group.abort_check()) {
  const std::optional<Incarnations> incarnations = group.state().incarnations();
  check();
  incarnations_ = incarnations.value_or(Incarnations());
}

void Session::open(uint32_t token, std::vector<uint64_t> machines) {
  token_ = token;
  machines_ = std::move(machines);
}

void Session::discard_messages() const {
  std::array<uint64_t, static_cast<size_t>(Topic::kCount)> tags{};
  for (size_t topic = 0; topic < tags.size(); ++topic) tags[topic] = tag(static_cast<Topic>(topic));
  group_.agent().messages().discard([&](Identity, uint64_t tag) { return std::ranges::count(tags, tag) != 0; });
}

uint64_t Session::tag(Topic topic) const { return mix(group_.state().id(), token_, topic); }

bool Session::is_broken() const {
  try {
    check();
    return false;
  } catch (const Error&) {
    return true;
  }
}

void Session::fail(const Error& error) {
  if (is_broken()) return;
  {
    const std::lock_guard lock(mutex_);
    if (!error_) error_ = error;
  }
  group_.state().request_recovery();
}

std::optional<Error> Session::take_error() {
  const std::lock_guard lock(mutex_);
  return std::exchange(error_, std::nullopt);
}

void Messenger::send(Member to, Topic topic, ByteView body) {
  session_.check();
  agent_.messages().send(session_.identity(to), session_.tag(topic), body);
}

void Messenger::receive(Member sender, Topic topic, ByteSpan body) {
  const Identity from = session_.identity(sender);
  const uint64_t tag = session_.tag(topic);
  std::optional<Bytes> message;
  const auto arrived = [&] { return (message = agent_.messages().take(from, tag)).has_value(); };
  const auto wait = [&](Time until) {
    agent_.waits().wait_for(
        arrived, [&] { session_.check(); }, {Activity::kCollective, {&from.rank, 1}}, until);
  };
  // A process ends its checkpoints' threads before it says that it is finalizing.
  const auto require_not_finalizing = [&](Time) {
    if (!find_abandoned(session_.group(), {&from.rank, 1}, HALYARD_MISMATCH)) return;
    throw Error(HALYARD_MISMATCH,
                fmt::format("rank {} called halyard_finalize, so this checkpoint call can never end; members must make "
                            "the same checkpoint calls",
                            from.rank),
                from);
  };
  if (!sleep_until_message(arrived)) wait_with_checks(wait, require_not_finalizing);
  if (!message || message->size() != body.size())
    halyard::fail(HALYARD_MISMATCH, "rank {} is out of step: members must make the same checkpoint calls", from.rank);
  std::ranges::copy(*message, body.begin());
}

void Messenger::write(Member to, Address address, ByteView data, std::span<const ByteRange> ranges) {
  const auto check = [&] { session_.check(); };
  Context& context = session_.context();
  const auto complete = [&] {
    if (!sleep_until([&] { return agent_.completion().is_complete(context); }))
      agent_.completion().quiet(context, check);
  };
  try {
    size_t room = 0;  // in the window
    for (const ByteRange range : ranges) {
      for (size_t at = range.offset, end = at + range.bytes; at < end;) {
        if (room == 0) {
          complete();
          room = urgent_ ? kUrgentWindow : agent_.settings().checkpoint_window_bytes;
        }
        check();
        const ByteView part = data.subspan(at, std::min(room, end - at));
        agent_.transfers().put(context, session_.identity(to).rank, address + at, part, nullptr, Buffer::kBorrowed);
        at += part.size();
        room -= part.size();
      }
    }
    complete();
    check();  // operations with a failed rank also count as complete, so look for a failure
  } catch (...) {
    agent_.completion().free_buffers(context, check);
    throw;
  }
}

void Messenger::reduce(Topic topic, std::span<uint64_t> words, uint64_t (*combine)(uint64_t, uint64_t)) {
  const Members& members = session_.group().members();
  const Tree& tree = members.tree();
  const ByteSpan body = std::as_writable_bytes(words);
  std::vector<uint64_t> theirs(words.size());
  for (const Tree::Branch child : tree.children()) {
    receive(tree.top(child), topic, std::as_writable_bytes(std::span(theirs)));
    std::ranges::transform(words, theirs, words.begin(), combine);
  }
  if (const std::optional<Member> parent = tree.parent()) {
    send(*parent, topic, body);
    receive(*parent, topic, body);
  }
  for (const Tree::Branch child : tree.children()) send(tree.top(child), topic, body);
}

void Messenger::set_urgent(bool urgent) {
  urgent_ = urgent;
  if (urgent) agent_.messages().mailbox().arrivals().add();  // wakes the thread, so that it notices
}

bool Messenger::sleep_until_message(FunctionRef<bool()> arrived) const {
  ArrivalCount& arrivals = agent_.messages().mailbox().arrivals();
  for (uint64_t seen = arrivals.read(); !arrived(); seen = arrivals.read()) {
    if (urgent_) return false;
    session_.check();
    arrivals.sleep(seen, kFailureCheckPeriod);
  }
  return true;
}

bool Messenger::sleep_until(FunctionRef<bool()> done) const {
  for (Duration pause = kShortestPause; !done(); pause = std::min(2 * pause, kLongestPause)) {
    if (urgent_) return false;
    session_.check();
    std::this_thread::sleep_for(pause);
  }
  return true;
}

BackgroundTask::BackgroundTask(std::shared_ptr<Session> session, const char* name, std::function<void(Messenger&)> body)
    : session_(std::move(session)), messenger_(*session_, false) {
  thread_ = start_thread(name, [this, body = std::move(body)] {
    try {
      body(messenger_);
      promise_.set_value();
    } catch (const std::exception&) {
      session_->group().agent().fencing().resign_if_out_of_memory([&] { session_->fail(current_error()); });
      promise_.set_exception(std::current_exception());
    }
  });
}

void BackgroundTask::wait() {
  if (!is_done()) messenger_.set_urgent(true);
  while (done_.wait_for(kFailureCheckPeriod) != std::future_status::ready) session_->check();
  done_.get();
}

void BackgroundTask::wait_for(Duration time) {
  messenger_.set_urgent(true);
  for (const Time end = now() + time; now() < end && !session_->is_broken();)
    if (done_.wait_for(kFailureCheckPeriod) == std::future_status::ready) break;
  messenger_.set_urgent(false);
}

Error current_error() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return out_of_memory_error();
  } catch (const std::exception& error) {
    return {HALYARD_NO_RESOURCES, error.what()};
  }
}

}  // namespace halyard::checkpoint
