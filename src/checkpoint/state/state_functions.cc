#include "checkpoint/state/state_functions.h"

#include <cxxabi.h>

#include <algorithm>
#include <utility>

#include "archive/sealed_block.h"
#include "base/digest.h"
#include "base/error.h"

// A function may ignore the status, so the failure is kept.
void halyard_state_writer_s::write(halyard::ByteView bytes) {
  const bool had_failed = std::exchange(has_failed, true);
  tail.insert(tail.end(), bytes.begin(), bytes.end());
  has_failed = had_failed;
}

namespace halyard::checkpoint {
namespace {

struct TailHead {
  uint64_t name = 0;
  uint64_t bytes = 0;
};

// A restoring function may read its bytes as any type.
constexpr size_t kTailAlignment = alignof(std::max_align_t);
static_assert(sizeof(TailHead) % kTailAlignment == 0);

uint64_t name_in_tail(const StateFunctions::Pair& pair) { return digest(std::as_bytes(std::span(pair.name))); }

[[noreturn]] void fail_short_tail() { fail(HALYARD_MISMATCH, "the checkpoint lacks state that functions restore"); }

}  // namespace

void StateFunctions::add(Pair pair) {
  if (std::ranges::count(pairs_, pair.name, &Pair::name) != 0)
    fail(HALYARD_INVALID_ARGUMENT, "the checkpoint already has functions for '{}'; give each pair its own name",
         pair.name);
  pairs_.push_back(std::move(pair));
}

void StateFunctions::call(const Pair& pair, const char* verb, const std::function<int()>& function) {
  std::string outcome;
  are_running_ = true;
  try {
    if (const int result = function(); result != 0) outcome = fmt::format("has returned {}", result);
  } catch (const std::exception& error) {
    outcome = fmt::format("has thrown: {}", error.what());
#ifdef __GLIBCXX__
  } catch (const abi::__forced_unwind&) {
    throw;  // the thread is being cancelled
#endif
  } catch (...) {
#ifndef __GLIBCXX__
    if (!std::current_exception()) throw;  // the thread is being cancelled
#endif
    outcome = "has thrown an exception";
  }
  are_running_ = false;
  if (!outcome.empty()) fail(HALYARD_INVALID_ARGUMENT, "the function that {} '{}' {}", verb, pair.name, outcome);
}

ByteView StateFunctions::save() {
  if (pairs_.empty()) return {};
  tail_.clear();
  for (const Pair& pair : pairs_) {
    const size_t start = tail_.size() + sizeof(TailHead);
    tail_.resize(start);
    halyard_state_writer_s writer{tail_};
    call(pair, "saves", [&] { return pair.save(writer); });
    if (writer.has_failed)
      fail(HALYARD_INVALID_ARGUMENT, "the function that saves '{}' has gone on after a write that failed", pair.name);
    const TailHead head{name_in_tail(pair), tail_.size() - start};
    copy_bytes(bytes_of(head), ByteSpan(tail_).subspan(start - sizeof head));
    tail_.resize(round_up(tail_.size(), kTailAlignment));
  }
  const uint64_t bytes = tail_.size() + sizeof bytes;
  halyard_state_writer_s{tail_}.write(bytes_of(bytes));
  return tail_;
}

ByteView split_tail(ByteView& state) {
  if (state.size() < sizeof(uint64_t)) fail_short_tail();
  const auto bytes = archive::ValueReader(state.last(sizeof(uint64_t))).get<uint64_t>();
  if (bytes > state.size()) fail_short_tail();
  return std::exchange(state, state.first(state.size() - bytes)).last(bytes);
}

// In the order in which they were added this time.
void StateFunctions::restore(ByteView tail) {
  if (reinterpret_cast<uintptr_t>(tail.data()) % kTailAlignment != 0) {
    tail_.assign(tail.begin(), tail.end());
    tail = tail_;
  }
  for (const Pair& pair : pairs_) {
    for (ByteView rest = tail;;) {
      const auto head = archive::ValueReader(rest).get<TailHead>();
      if (rest.size() < sizeof head || head.bytes > rest.size() - sizeof head) fail_short_tail();
      rest = rest.subspan(sizeof head);
      if (head.name == name_in_tail(pair)) {
        call(pair, "restores", [&] { return pair.restore(rest.first(head.bytes)); });
        break;
      }
      rest = rest.subspan(std::min(round_up(head.bytes, kTailAlignment), rest.size()));
    }
  }
}

}  // namespace halyard::checkpoint
