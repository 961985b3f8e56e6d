#include "check/traffic.h"

#include <algorithm>
#include <atomic>
#include <numeric>

namespace halyard::check {

TrafficResources::TrafficResources(const Workload& workload, const Channels& channels, CallRecorder& recorder)
    : senders(channels.count()), decoy(workload.batch_bytes, std::byte{0xdd}), fetched(Batch::kMaxRelayedBytes) {
  for (size_t channel = 0; channel < senders.size(); ++channel) {
    SenderResources& sender = senders[channel];
    if (channel % 2 == 1) recorder.call(ApiCall::set_up, [&] { return halyard_context_create(&sender.context); });
    sender.source = std::make_unique_for_overwrite<std::byte[]>(round_up(workload.batch_bytes, 8));
    sender.decoy = decoy.data();
  }
}

Traffic::Traffic(const Epoch& epoch, TrafficResources& resources)
    : epoch_(epoch),
      recorder_(epoch.recorder),
      random_{epoch.workload.seed, epoch.id, static_cast<uint64_t>(epoch.channels.self())} {
  for (size_t channel = 0; channel < epoch_.channels.count(); ++channel) {
    senders_.emplace_back(epoch_, channel, resources.senders[channel]);
    receivers_.emplace_back(epoch_, channel, resources.fetched);
  }
  // Zipf's law: a member's n-th most popular receiver gets 1/n of the share of its first. Every sender ranks the
  // receivers alike, so some members receive far more than others.
  const auto popularity = [&](const Sender& sender) {
    return Random{epoch_.workload.seed, static_cast<uint64_t>(sender.receiver())}.next();
  };
  for (const Sender& sender : senders_) {
    const auto at_least_as_popular = [&](const Sender& other) { return popularity(other) >= popularity(sender); };
    weights_.push_back(1.0 / std::ranges::count_if(senders_, at_least_as_popular));
  }
}

void Traffic::run(UnixTime deadline) {
  for (;; ++epoch_.round) {
    open_.assign(receivers_.size(), true);
    send_until(std::min(unix_now() + epoch_.workload.round, deadline));
    close_channels();
    if (end_round(unix_now() >= deadline || recorder_.finds_stop_file())) return;
  }
}

void Traffic::send_until(UnixTime end) {
  const double period = epoch_.workload.rate > 0 ? 1 / epoch_.workload.rate : 0;
  for (UnixTime due = unix_now(), time = due; time < end; time = unix_now()) {
    take_order();
    if (time < due) {
      serve(std::min(due, end));
    } else if (Sender* sender = choose_sender()) {
      sender->send_batch();
      due = std::max(due, time - 4 * period) + 2 * period * random_.fraction();
    } else {
      serve(end);
    }
  }
}

void Traffic::close_channels() {
  while (std::ranges::any_of(senders_, &Sender::busy)) serve(std::nullopt);
  for (Sender& sender : senders_) sender.close();
  while (std::count(open_.begin(), open_.end(), true) > 0) serve(std::nullopt);
}

void Traffic::serve(std::optional<UnixTime> until) {
  conditions_.clear();
  meanings_.clear();
  const auto await = [&](const halyard_condition& condition, const Meaning& meaning) {
    conditions_.push_back(condition);
    meanings_.push_back(meaning);
  };
  const size_t first = random_.below(senders_.size());  // a wait favours its first conditions
  for (size_t turn = 0; turn < senders_.size(); ++turn) {
    const size_t channel = (first + turn) % senders_.size();
    if (senders_[channel].busy()) await(senders_[channel].released(), {Meaning::Kind::kReleased, channel});
    size_t index = 0;
    for (const halyard_condition& condition : receivers_[channel].awaited())
      await(condition, {Meaning::Kind::kArrived, channel, index++});
    if (open_[channel]) await(receivers_[channel].closed(), {Meaning::Kind::kClosed, channel});
  }

  halyard_wait_options options{.size = sizeof options, .group = epoch_.channels.group()};
  if (until) options.timeout_ns = static_cast<uint64_t>(std::max(1.0, (*until - unix_now()) * 1e9));
  size_t met = 0;
  bool timed_out = false;
  recorder_.call(ApiCall::wait, [&] {
    const halyard_status status = halyard_wait_any(conditions_.data(), conditions_.size(), &options, &met);
    timed_out = until && status == HALYARD_TIMED_OUT;
    return timed_out ? HALYARD_OK : status;
  });
  if (timed_out) return;

  switch (const Meaning meaning = meanings_[met]; meaning.kind) {
    case Meaning::Kind::kReleased:
      return senders_[meaning.channel].release();
    case Meaning::Kind::kArrived:
      return receivers_[meaning.channel].read(meaning.index);
    case Meaning::Kind::kClosed:
      open_[meaning.channel] = false;
  }
}

Sender* Traffic::choose_sender() {
  Sender* chosen = nullptr;
  double total = 0;
  for (size_t channel = 0; channel < senders_.size(); ++channel) {
    if (senders_[channel].busy()) continue;
    total += weights_[channel];
    if (random_.fraction() * total < weights_[channel]) chosen = &senders_[channel];
  }
  return chosen;
}

void Traffic::take_order() {
  const WorkerPage& page = recorder_.page();
  if (page->order.load(std::memory_order_relaxed) == Order::kNone) return;
  const Order order = page->order.exchange(Order::kNone);
  const UnixTime until = page->order_until;
  if (order == Order::kCompute) return compute(until);

  const auto near = std::ranges::find_if(senders_, [&](const Sender& sender) {
    int host = -1;
    halyard_current_host_of(sender.receiver(), &host);
    return host == epoch_.workload.host;
  });
  (order == Order::kFloodNear && near != senders_.end() ? *near : senders_.front()).flood(until);
}

// The call after it would succeed at once, so it shows whether a failure was sticky.
void Traffic::compute(UnixTime until) {
  Event event{.kind = Event::Kind::kComputed, .began = unix_now()};
  while (unix_now() < until) {
  }
  event.time = unix_now();

  std::vector<int> members(epoch_.channels.members().size());
  std::iota(members.begin(), members.end(), epoch_.channels.members().first);
  const halyard_wait_options options{.size = sizeof options, .ranks = members.data(), .rank_count = members.size()};
  recorder_.call(ApiCall::test, [&] {
    int met = 0;
    uint64_t seen = 0;
    const halyard_status status =
        halyard_test(&epoch_.channels.shared().zombie_counter, HALYARD_EQ, 0, &options, &met, &seen);
    if (status == HALYARD_OK) event.passed = {"test"};
    recorder_.note(event);
    return status;
  });
}

// Every sender has completed its adds to this round's pool before this allreduce, and uses the other pool after it.
bool Traffic::end_round(bool wants_to_stop) {
  int32_t stop = wants_to_stop;
  recorder_.call(ApiCall::allreduce, [&] {
    return halyard_allreduce(epoch_.channels.group(), &stop, &stop, 1, HALYARD_INT32, HALYARD_MAX);
  });
  SharedWords& shared = epoch_.channels.shared();
  recorder_.note(Entry{.epoch = epoch_.id,
                       .number = epoch_.round,
                       .signalled = std::atomic_ref(shared.pools[epoch_.round % 2]).exchange(0),
                       .receiver = static_cast<uint32_t>(epoch_.channels.self()),
                       .stale = static_cast<uint32_t>(std::atomic_ref(shared.zombie_counter).exchange(0)),
                       .kind = Entry::Kind::kRound});
  return stop != 0;
}

}  // namespace halyard::check
