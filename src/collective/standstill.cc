#include "collective/standstill.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/callers.h"
#include "base/program_threads.h"
#include "collective/deadlock.h"

namespace halyard {

bool Standstill::includes(Wait wait, Time began, Time deadline) {
  if (now() - began < std::max(deadlock_timeout(agent_), thresholds::kShortestStandstill) || is_being_debugged(agent_))
    return false;
  const std::lock_guard lock(mutex_);
  const Token token = latest();
  const auto ranks = static_cast<uint32_t>(agent_.size());

  Waiter& waiter = waiters_[gettid()];
  if (waiter.began != began) waiter = {wait, began};
  waiter.last_seen = now();
  waiter.looked = waiter.heard;
  if (token.passes >= ranks && std::exchange(waiter.heard, token.attempt) != token.attempt) {
    waiter.outlived_at = kNever;
    if (deadline != kNever)
      waiter.time_left = std::clamp<int64_t>((deadline - now()) / thresholds::kLongWaitCheckPeriod, 0, kNoDeadline - 1);
  }

  if (token.attempt != 0 && token.passes < 2 * ranks) {
    if (token.passes % ranks == static_cast<uint32_t>(agent_.self().rank)) pass_on(token);
    return false;
  }
  if (wait != Wait::kForMembers && wait != Wait::kInCreation && wait != Wait::kAloneForALeaver) return false;
  if (token.attempt != 0 && waiter.counted == token.attempt) {
    if (waiter.time_left == token.time_left) return true;
    // The creation's process must see this token before the next takes its place.
    waiter.outlived_at = std::min(waiter.outlived_at, now());
    if (now() - waiter.outlived_at < thresholds::kLongWait) return false;
  }
  send({token.attempt + 1, 0});
  return false;
}

Standstill::Token Standstill::latest() const {
  const uint64_t number = topic_.number();
  const auto field = [&](uint32_t index) { return static_cast<uint32_t>(number >> index * kFieldBits); };
  return {field(2), field(1) & kNoDeadline, field(0) & kNoDeadline};
}

void Standstill::send(Token token) const {
  topic_.raise_to((uint64_t{token.attempt} << kFieldBits | token.passes) << kFieldBits | token.time_left);
}

// A waiter that has left its wait can pass in the first lap, but looks no more in the second.
void Standstill::pass_on(Token token) {
  const std::optional<uint64_t> present = snapshot();
  if (!present) return;
  if (token.passes < static_cast<uint32_t>(agent_.size())) {
    if (!agent_.completion().is_idle()) return;
    first_lap_attempt_ = token.attempt;
    first_lap_snapshot_ = *present;
  } else {
    if (first_lap_attempt_ != token.attempt || first_lap_snapshot_ != *present) return send({token.attempt + 1, 0});
    if (std::ranges::any_of(waiters_, [&](const auto& entry) { return entry.second.looked != token.attempt; })) return;
    for (auto& [thread, waiter] : waiters_) {
      waiter.counted = token.attempt;
      token.time_left = std::min(token.time_left, waiter.time_left);
    }
  }
  send({token.attempt, token.passes + 1, token.time_left});
}

std::optional<uint64_t> Standstill::snapshot() {
  std::erase_if(waiters_, [](const auto& entry) {
    return entry.first != gettid() && now() - entry.second.last_seen > thresholds::kLongWait;
  });
  if (const Waiter& own = waiters_.at(gettid()); own.wait >= Wait::kInFinalize && waiters_.size() == 1)
    return own.began.time_since_epoch().count();
  const std::optional<std::vector<pid_t>> threads = program_threads();
  if (!threads) return std::nullopt;
  uint64_t digest = 0;
  size_t running = 0;
  bool handler_could_end_it = false;
  for (const pid_t thread : *threads) {
    if (const auto found = waiters_.find(thread); found != waiters_.end()) {
      digest = mix(digest, thread, found->second.began.time_since_epoch().count());
      handler_could_end_it |= found->second.wait == Wait::kForAWord;
    } else if (const auto switches = switches_if_parked(thread); switches && !is_inside_a_call(thread)) {
      digest = mix(digest, thread, *switches);  // inside a call, one of the library's threads could wake it
      handler_could_end_it = true;
    } else {
      ++running;
    }
  }
  if (running > kSanitizerThreads || (handler_could_end_it && handles_signals())) return std::nullopt;
  return digest;
}

}  // namespace halyard
