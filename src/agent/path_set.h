// The open paths to one peer: it carries a link's frames out, and reads the peer's in.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "link/link.h"
#include "path/path.h"
#include "path/poller.h"

namespace halyard {

// What all of a process's path sets share.
struct PathShared {
  Poller& poller;
  Counters& counters;
  StagingBuffer staging;
  size_t open_paths = 0;
  // Odd while the kernel is copying into a region, where it may show a waiter half of a word.
  std::atomic<uint64_t> direct_reads{0};
  std::unique_ptr<std::byte[]> scratch{new std::byte[kScratchBytes]};

  static constexpr size_t kScratchBytes = 64 * kKiB;
};

class PathSet final : public Transport {
 public:
  PathSet(PathShared& path_shared, Poller::Handler& handler) : path_shared_(path_shared), handler_(handler) {}
  PathSet(const PathSet&) = delete;
  ~PathSet();

  PathMask open() const { return open_; }
  size_t count() const { return open_.count(); }
  uint32_t order(PathId path) const { return slots_[path]->order; }
  Time last_used(PathId path) const { return slots_[path]->last_used; }
  Time last_heard() const { return last_heard_; }

  // If every slot is taken, the path that has been idle longest makes way.
  void add(Path path, uint32_t order, Link& link, bool reliable, Time now);
  void close(PathId path, Link& link);
  void on_ready(int descriptor, uint32_t events, Link& link, Time now);

  Duration host_silence(PathId path) const { return slots_[path]->path.host_silence(); }
  bool timing_out(PathId path) const { return slots_[path]->path.timing_out(); }
  bool overflowing() const;
  void throttle(bool on);
  void tune_for_loss();
  bool tuned_for_loss(PathId path) const { return slots_[path]->path.tuned_for_loss(); }
  bool blocked() const;
  // Large frames that `sending` sends wait for the next flush too, and so their payloads must last until then.
  void holding_frames(FunctionRef<void()> sending);
  void list_dirty(std::vector<Path*>& paths);
  // Sends what is batched or no longer held back, and closes broken paths. True if the link has something new to do.
  bool flush(Link& link, Time now);
  Time due() const;

  bool ready(PathId path) const override { return !slots_[path]->path.blocked(); }
  void send(PathId path, const Header& header, ByteView payload) override;
  PooledBuffer stage(size_t bytes) override;
  PathStats stats(PathId path) override;

 private:
  struct Slot {
    Path path;
    uint32_t order;
    Time last_used;
    bool awaits_room = false;
    bool carried_bulk = false;  // last time, and so probably will again
  };

  void read(PathId path, Link& link, Time now);
  void release(PathId path);

  PathShared& path_shared_;
  Poller::Handler& handler_;
  PathMask open_;
  bool holding_ = false;
  Time last_heard_{};
  std::array<std::optional<Slot>, kMaxPaths> slots_;
};

}  // namespace halyard
