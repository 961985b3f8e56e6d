#include "checkpoint/files/unit_flush.h"

#include <unistd.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/program_threads.h"
#include "base/threads.h"
#include "checkpoint/files/gfortran_units.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/session.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

std::atomic<UnitFlusher*> modules_flusher = nullptr;

constexpr int kAllNumbers = -1;  // in place of a descriptor

// One thread's work.
struct UnitRound {
  std::vector<Output> units;
  bool is_only_thread = false;
  std::atomic<bool> is_trying_numbers = false;  // which it does first
  std::atomic<pid_t> thread = 0;
  std::atomic<size_t> finished = 0;  // and their `flushed` has been set
  std::atomic<bool> is_left_behind = false;
  Event done;
};

// The rounds that were left waiting for a lock, by descriptor. It is never destroyed, since an exit handler may save.
struct HeldUnits {
  std::mutex mutex;
  std::map<int, std::shared_ptr<UnitRound>> rounds;
};
HeldUnits& held_units() {
  static auto* const held = new HeldUnits;
  return *held;
}

// At exit a runtime closes its files without taking their locks.
void finish_held_flushes() {
  const Time deadline = now() + kFlushTimeout;
  const std::lock_guard lock(held_units().mutex);
  for (const auto& [descriptor, round] : held_units().rounds) round->done.wait_for(deadline - now());
}

// A slow disk is waited for, if the kernel tells that from a lock.
bool waits_for_a_lock(pid_t thread) {
  return thread != 0 && (switches_if_parked(thread) || read_proc_file(thread, "syscall").empty());
}

bool is_still_held(int descriptor) {
  const std::lock_guard lock(held_units().mutex);
  const auto held = held_units().rounds.find(descriptor);
  if (held == held_units().rounds.end()) return false;
  if (!held->second->done.is_set() && waits_for_a_lock(held->second->thread)) return true;
  held_units().rounds.erase(held);
  return false;
}

// The module finds a unit by its file, which for one that is open twice may be the other.
void flush_in_turn(UnitRound& round) {
  round.thread = gettid();
  const GfortranRuntimes runtimes;
  UnitFlusher* const module = modules_flusher;
  std::map<int, Flushed> by_number;
  if (round.is_trying_numbers) by_number = runtimes.flush_by_numbers(round.units, round.is_only_thread);
  round.is_trying_numbers = false;
  for (Output& unit : round.units) {
    if (round.is_left_behind) break;
    if (const auto found = by_number.find(unit.descriptor); found != by_number.end()) {
      unit.flushed = found->second, ++round.finished;
      continue;
    }
    const int watched = runtimes.flush_watched(unit.descriptor);
    int result = watched == 0 && module ? module(unit.descriptor, round.is_only_thread) : watched;
    if (result == 0 || (result > 0 && watched == 0 && unit.is_open_twice) || unit.descriptor == STDOUT_FILENO) {
      note_failed_flush(std::max(-result, 0));
      result = runtimes.flush(unit.descriptor, unit.is_open_twice, round.is_only_thread);
    }
    note_failed_flush(std::max(-result, 0));
    unit.flushed = static_cast<Flushed>(std::max(result, 0));
    ++round.finished;
  }
}

// Returns how many it has flushed. The next, if there is one, is held.
size_t run_round(const std::shared_ptr<UnitRound>& round) {
  Thread thread = start_thread("halyard-flush", [round] {
    if (error_of([&] { flush_in_turn(*round); })) note_failed_flush(ENOMEM);
    round->done.set();
  });
  for (size_t seen = SIZE_MAX; !round->done.wait_for(kFlushTimeout / 2);) {
    const size_t finished = round->finished;
    if (std::exchange(seen, finished) != finished || finished == round->units.size() ||
        !waits_for_a_lock(round->thread))
      continue;
    round->is_left_behind = true;
    thread.detach();
    [[maybe_unused]] static const int once = std::atexit(finish_held_flushes);
    const std::lock_guard lock(held_units().mutex);
    held_units().rounds[round->is_trying_numbers ? kAllNumbers : round->units[finished].descriptor] = round;
    return finished;
  }
  return round->finished;
}

}  // namespace

void set_unit_flusher(UnitFlusher* flusher) { modules_flusher = flusher; }

void flush_units(std::span<Output> outputs) {
  if (!modules_flusher && !has_gfortran_runtime()) return;
  std::vector<Output*> wanted;
  for (Output& output : outputs)
    if ((output.flushed == Flushed::kUnknown || output.descriptor == STDOUT_FILENO) &&
        !is_still_held(output.descriptor))
      wanted.push_back(&output);
  const bool has_files =
      std::ranges::any_of(wanted, [](const Output* each) { return each->descriptor > STDERR_FILENO; });
  const bool is_alone = has_files && is_only_thread();
  const size_t unwatched =
      std::ranges::count_if(wanted, [](const Output* each) { return !is_watched_unit(each->descriptor); });
  bool tries_numbers = unwatched > kMostUnitsFoundByFile && !is_still_held(kAllNumbers);
  for (std::span rest(wanted); !rest.empty();) {
    const auto round = std::make_shared<UnitRound>();
    for (const Output* output : rest) round->units.push_back(*output);
    round->is_only_thread = is_alone;
    round->is_trying_numbers = std::exchange(tries_numbers, false);
    const size_t finished = run_round(round);
    if (round->is_trying_numbers && round->is_left_behind) continue;
    for (size_t index = 0; index < finished; ++index)
      rest[index]->flushed = std::max(rest[index]->flushed, round->units[index].flushed);
    rest = rest.subspan(std::min(finished + 1, rest.size()));
  }
}

}  // namespace halyard::checkpoint
