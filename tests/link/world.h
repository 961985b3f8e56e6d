// Two processes, each with a production Link, the paths between them, and a clock. A link is called when the agent
// would call it and at no other time, so one that forgets to set a timer hangs here too.
#pragma once

#include <optional>

#include "base/function_ref.h"
#include "link/contract_checker.h"
#include "link/link.h"
#include "link/pipe.h"

namespace halyard::sim {

class World;

class Process final : private Transport, private Target {
 public:
  Process(World& world, int side, Sequence first);

  Link& link() { return link_; }
  const Counters& counters() const { return counters_; }
  LossEstimator& loss() { return link_shared_.loss; }
  LinkShared& shared() { return link_shared_; }
  size_t resumed = 0;  // frames that it has sent without the start of their payload
  Time paused_until{};
  bool mailbox_full = false;

  Record& issue(StreamId stream, Epoch epoch, const Intent& intent, Record* after = nullptr);
  // Each of these asks the link, and if it says yes, takes it at its word: sources are freed and buffers reused.
  bool admitted(Record& record);
  bool answered(Record& record);
  bool complete_before(StreamId stream, OperationId end);
  bool detached(StreamId stream, OperationId end, SourceCopies& copies);
  // Returns the `end` to wait for.
  OperationId begin_quiet(StreamId stream);
  bool idle(StreamId stream) { return incomplete_[stream].empty(); }

  // Reads up to `most` bytes that have arrived; if `direct`, straight to their place where the link offers one.
  void read(PathId path, size_t most, bool direct);
  void service();

 private:
  bool ready(PathId path) const override;
  void send(PathId path, const Header& header, ByteView payload) override;
  PooledBuffer stage(size_t bytes, bool /*borrowed*/) override { return staging_.take(bytes); }
  PathStats stats(PathId path) override;
  std::byte* locate(uint64_t address, uint64_t bytes) override;
  void store(std::byte* to, ByteView from) override;
  uint64_t update(std::byte* word, const Header& header) override;
  bool has_room_for_message() const override { return !mailbox_full; }
  void deliver(uint64_t tag, ByteView body) override;

  World& world_;
  int side_;
  Counters counters_;
  LinkShared link_shared_{counters_};
  Staging staging_;
  Link link_;
  std::map<StreamId, std::deque<Record*>> incomplete_;
  size_t copied_bytes_ = 0;
};

class World {
 public:
  explicit World(uint64_t seed, Sequence first = 0) : dice(seed), sides_{{{*this, 0, first}, {*this, 1, first}}} {}

  Dice dice;
  ContractChecker checker;
  Time now{1h};
  size_t longest_read = SIZE_MAX;
  double direct_chance = 0;
  bool puts_are_strips = false;
  bool quiets_fail = false;                // some quiets fail, as if a third process had died
  size_t bytes_between_breaks = SIZE_MAX;  // on average, that are read from one path
  bool closes_superseded_paths = false;    // as the agent does

  Process& side(int index) { return sides_[index]; }
  Pipe& pipe(PathId path, int from) { return wires_[path]->pipes[from]; }
  TcpModel& tcp(PathId path) { return *wires_[path]->tcp; }
  bool exists(PathId path) const { return wires_[path].has_value(); }

  // A path with a lower `order` is preferred. If there are too many already, the first is closed.
  PathId open(const PathModel& model, uint32_t order);
  // One end closes at once. The other can read what is on its way, until it notices.
  void reset(PathId path, int by, Duration unnoticed_for);

  // Runs until `done`, which is tried after every step. False if the clock reaches `limit` first.
  bool run(FunctionRef<bool()> done, Time limit);
  void run_for(Duration span);

 private:
  struct Wire {
    std::array<Pipe, 2> pipes;
    std::optional<TcpModel> tcp;
    std::array<Time, 2> closes_at{kNever, kNever};
    std::array<bool, 2> open{true, true};
  };

  Time due(int side);
  Time kernels_due() const;
  void step(int side);
  void close(PathId path, int side);

  std::array<Process, 2> sides_;
  std::array<std::optional<Wire>, kMaxPaths> wires_;
  std::array<bool, 2> woken_{};  // a path has drained, come or gone
};

}  // namespace halyard::sim
