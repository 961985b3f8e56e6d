// The counters that every process keeps, always. One table gives their storage, names and help.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace halyard {

#define HALYARD_COUNTERS(X)                                                                       \
  X(direct_writes, "puts and atomics stored straight into a heap on this host")                   \
  X(direct_bytes, "bytes that direct writes stored")                                              \
  X(fragments_sent, "fragments sent for the first time")                                          \
  X(bytes_sent, "payload bytes in fragments sent for the first time")                             \
  X(fragments_received, "fragments applied here")                                                 \
  X(bytes_received, "payload bytes in fragments applied here")                                    \
  X(retransmits, "fragments sent again, because they were lost or late")                          \
  X(retransmitted_bytes, "payload bytes in retransmits")                                          \
  X(hedges, "retransmits of fragments that were only late")                                       \
  X(duplicates, "copies of fragments that had already arrived")                                   \
  X(held_fragments, "fragments that a fence held here until earlier ones had landed")             \
  X(probes, "probes sent after a fragment")                                                       \
  X(acks, "acknowledgements that travelled alone")                                                \
  X(batched_sends, "sends that shared a system call with others")                                 \
  X(compressible_bytes, "bytes of strips along edges that may be compressed")                     \
  X(compressed_bytes, "what compressible_bytes came to after compression")                        \
  X(codec_ns, "time spent compressing and expanding strips")                                      \
  X(strips_refetched, "compressed strips that failed their check, and were read again")           \
  X(paths_opened, "paths that completed their handshake")                                         \
  X(paths_closed, "paths that broke or were closed")                                              \
  X(rejected, "connections and frames refused as unauthenticated or malformed")                   \
  X(damaged_records, "records that arrived damaged, and were thrown away")                        \
  X(window_stalls, "calls that waited for room in a send window")                                 \
  X(waits, "waits that were not satisfied at once")                                               \
  X(sleeps, "times that a wait went to sleep")                                                    \
  X(waited_ns, "time spent in waits, apart from the very short ones")                             \
  X(step, "the step that a checkpoint object was last given")                                     \
  X(steps, "times that a checkpoint object was given another step than that")                     \
  X(stepped_ns, "the monotonic clock at the latest of those")                                     \
  X(slowest_step_ns, "the longest step that has ended in the same period of 5 s as that one")     \
  X(slowest_earlier_step_ns, "the same for the period before")                                    \
  X(saving_ns, "time spent in the calls that save checkpoints, or wait for them")                 \
  X(saving_waited_ns, "the part of saving_ns that is in waited_ns too")                           \
  X(saved_step, "the step of the latest checkpoint that this process has seen saved")             \
  X(saved_ns, "the monotonic clock when it saw that")                                             \
  X(open_loops, "checkpoint objects that are in a loop or have stepped, and have not yet ended")  \
  X(loop_members, "the number of members of the latest of those")                                 \
  X(loop_group, "a number that names those members")                                              \
  X(checkpoint_work, "saves and restores under way that need nothing more of any rank's program") \
  X(programs_work, "those that are waiting for the program's files or functions")                 \
  X(programs_work_done, "the pieces of such work that have been done")                            \
  X(verdicts, "failures that this process has learnt of")                                         \
  X(clock_ns, "the monotonic clock when this process last noted it, as it does at every heartbeat")

// Adding is a plain load and store, so that it costs the fast path nothing. Threads that race can lose a count.
class Counter {
 public:
  void add(uint64_t amount = 1) { set(get() + amount); }
  // For one that rises and falls, and so must lose nothing.
  void change(int64_t amount) { value_.fetch_add(static_cast<uint64_t>(amount), std::memory_order_relaxed); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_{0};
};

struct Counters {
#define HALYARD_FIELD(name, help) Counter name;
  HALYARD_COUNTERS(HALYARD_FIELD)
#undef HALYARD_FIELD
};

struct CounterInfo {
  std::string_view name;
  std::string_view help;
  Counter Counters::*field;
};

#define HALYARD_ROW(name, help) CounterInfo{#name, help, &Counters::name},
inline constexpr std::array kCounterTable{HALYARD_COUNTERS(HALYARD_ROW)};
#undef HALYARD_ROW

// Names that these counters once had. halyard_counter still accepts them, and JSON output still has them.
inline constexpr std::array kFormerCounterNames{CounterInfo{"parked", {}, &Counters::held_fragments},
                                                CounterInfo{"salvo_sends", {}, &Counters::batched_sends}};

}  // namespace halyard
