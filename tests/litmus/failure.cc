// Answer and Fencing. Rank 0 fails while it streams strips to rank 1, and the job starts again.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "litmus/litmus.h"

namespace litmus {
namespace {

constexpr size_t kSlots = 8;

// Strip n, from 1, is filled with n, and sets its slot's signal to n. Its sender waits until the slot has been read.
struct Stream {
  Strip strips[kSlots];
  uint64_t arrived[kSlots];
  uint64_t read;
  uint64_t fault_time;  // the ranks share a machine, and so a clock
  uint64_t never_set;
};

uint64_t now_ns() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

void send_strips(Stream& stream, uint64_t first, uint64_t last) {
  static Strip source;
  for (uint64_t n = first; n <= last; ++n) {
    if (n > kSlots) await(stream.read, n - kSlots);
    source.fill(n);
    must(halyard_put_signal(kContext, &stream.strips[n % kSlots], &source, sizeof source, &stream.arrived[n % kSlots],
                            n, HALYARD_SIGNAL_SET, 1));
  }
}

// Ends with the status of the first call that fails. `n` is then the first strip that was not acknowledged.
halyard_status receive_strips(Stream& stream, uint64_t& n, uint64_t last) {
  for (n = 1; n <= last; ++n) {
    if (const auto status = halyard_wait(&stream.arrived[n % kSlots], HALYARD_EQ, n, nullptr, nullptr)) return status;
    require(is_all(stream.strips[n % kSlots], n));
    if (const auto status = halyard_put_signal(kContext, nullptr, nullptr, 0, &stream.read, 1, HALYARD_SIGNAL_ADD, 0)) {
      return status;
    }
  }
  return HALYARD_OK;
}

// Stops the whole process, agent included, and has a child wake it.
void pause_for(std::chrono::milliseconds time) {
  const pid_t self = getpid();
  const pid_t child = fork();
  if (child == 0) {
    kill(self, SIGSTOP);
    std::this_thread::sleep_for(time);
    kill(self, SIGCONT);
    _exit(0);
  }
  waitpid(child, nullptr, 0);
}

void fail_in_mid_stream(Stream& stream, void (&fault)()) {
  send_strips(stream, 1, 2 * kSlots);
  for (int other : {1, 2}) put(stream.fault_time, now_ns(), other);
  must(halyard_quiet(kContext));
  send_strips(stream, 2 * kSlots + 1, 3 * kSlots);
  fault();

  // A paused process wakes, and goes on writing as if nothing had happened.
  const uint64_t value = 1;
  while (halyard_put_signal(kContext, &stream.strips[0], &value, sizeof value, &stream.never_set, 1, HALYARD_SIGNAL_ADD,
                            1) == HALYARD_OK) {
  }
  _exit(1);
}

void crash() { raise(SIGKILL); }
void pause_too_long() { pause_for(3200ms); }

void survive(Stream& stream) {
  uint64_t next = 0;
  must_blame(0, rank == 1 ? receive_strips(stream, next, UINT64_MAX)
                          : halyard_wait(&stream.never_set, HALYARD_NE, 0, nullptr, nullptr));
  require(now_ns() - peek(stream.fault_time) < 3'000'000'000);

  // A strip that was in flight may be partly there, but then its signal is not.
  for (uint64_t n = next; rank == 1 && n < next + kSlots; ++n) {
    if (peek(stream.arrived[n % kSlots]) == n) require(is_all(stream.strips[n % kSlots], n));
  }
  for (Strip& strip : stream.strips) strip.fill(0);
  std::ranges::fill(stream.arrived, 0);

  // The failure stays. Operations among the living go on.
  std::this_thread::sleep_for(1500ms);
  must_blame(0, halyard_put(kContext, &stream.read, &next, sizeof next, 0));
  require(get(stream.never_set, 3 - rank) == 0);
}

void require_untouched(const Stream& stream) {
  for (const Strip& strip : stream.strips) require(is_all(strip, 0));
  require(is_all(stream.arrived, 0) && peek(stream.never_set) == 0);
}

void outlive(void (&fault)()) {
  uint32_t incarnation = 0;
  must(halyard_incarnation(&incarnation));
  if (incarnation == 0) {
    Stream& stream = symmetric<Stream>();
    if (rank == 0) fail_in_mid_stream(stream, fault);
    survive(stream);
    const std::array survivors{1, 2};
    halyard_group both = nullptr;
    halyard_group_create(survivors.data(), survivors.size(), 0, &both);  // neither leaves before the other's get
    require_untouched(stream);
    must(halyard_rejoin());
  }
  const Stream& stream = symmetric<Stream>();
  barrier();
  require_untouched(stream);
}

void stream_through(void (&interruption)()) {
  Stream& stream = symmetric<Stream>();
  uint64_t next = 0;
  if (rank == 1) must(receive_strips(stream, next, 4 * kSlots));
  if (rank == 0) {
    send_strips(stream, 1, 2 * kSlots);
    interruption();
    send_strips(stream, 2 * kSlots + 1, 4 * kSlots);
  }
}

void pause_briefly() { pause_for(1500ms); }

void compute() {
  for (const auto end = Clock::now() + 3500ms; Clock::now() < end;) continue;
}

}  // namespace

LITMUS(crash_is_answered_and_fenced) { outlive(crash); }
LITMUS(long_pause_is_answered_and_fenced) { outlive(pause_too_long); }
LITMUS(short_pause_is_no_failure) { stream_through(pause_briefly); }
LITMUS(computing_is_no_failure) { stream_through(compute); }

}  // namespace litmus
