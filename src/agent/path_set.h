// The open paths to one peer. It is the link's Transport, and it reads the peer's bytes into the link.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "agent/read_delay.h"
#include "agent/thresholds.h"
#include "link/link.h"
#include "path/path.h"
#include "path/poller.h"

namespace halyard {

// What all of a process's path sets share.
struct PathShared {
  Poller& poller;
  Counters& counters;
  StagingBuffer staging;
  BlockPool records;  // apart from the links' pool, whose blocks wait for acknowledgements and grow cold
  size_t open_paths = 0;
  // A sequence lock: odd while the kernel is reading straight into a region, where a waiter could see half of a word.
  std::atomic<uint64_t> direct_reads{0};
  std::unique_ptr<std::byte[]> scratch{new std::byte[thresholds::kReadBufferBytes]};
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
  Time bulk_delivered_at(PathId path) const { return slots_[path]->delivered_at; }  // to the next hop
  uint64_t bytes_read_from_relays() const { return bytes_read_from_relays_; }

  // If every slot is taken, the path that has been idle longest is closed.
  void add(Path path, uint32_t order, Link& link, bool reliable, Time now);
  // What the path has yet to deliver of its fragments is discarded, since the link sends it again.
  void close(PathId path, Link& link);
  // Closes the paths that would only deliver what another is delivering.
  void close_superseded(Link& link, Time now);
  // Gives the paths short records while they are slow, or have lately broken or been passed over.
  void size_records(const Link& link, Time now);
  // Returns true if it closed the path because of a damaged record.
  bool on_ready(int descriptor, uint32_t events, Link& link, Time now);

  Duration host_silence(PathId path) const { return slots_[path]->path.host_silence(); }
  bool timing_out(PathId path) const { return slots_[path]->path.timing_out(); }
  Duration waiting_for_ack(PathId path) const { return slots_[path]->path.waiting_for_ack(); }

  // Behind a long queue a path can take many seconds over one fragment, and its probes wait behind that. So at each
  // review, while a fragment has been overdue since `stuck_since`, this looks at what TCP has delivered.
  // It tells the link of a direct path that is carrying a frame slowly, either way.
  void follow_delivery(Link& link, Time stuck_since, Time now);
  // At each review, this looks whether the peer's kernel has confirmed anything new on a direct path.
  void follow_answers(const Link& link, Time now);
  // When it last had, or such a path opened. Other packets from the peer do not show that this end's get through.
  Time answered_directly_at() const { return answered_directly_at_; }
  // When TCP last delivered a part of an overdue fragment on a direct path.
  Time delivered_directly_at() const { return delivered_directly_at_; }
  // When a direct path last brought a part of a frame that is coming slowly.
  Time received_slowly_at() const { return received_slowly_at_; }
  // When the path was last seen to carry a part of an overdue fragment, or a part of any from the peer.
  Time last_carried(PathId path, const Link& link) const;
  // Since when large packets have been in flight, on whichever paths, and none has arrived; or kNever.
  Time bulk_awaited_since() const { return bulk_awaited_since_; }

  bool overflowing() const;
  void throttle(bool on);
  void tune_for_loss();
  bool tuned_for_loss(PathId path) const { return slots_[path]->path.tuned_for_loss(); }
  bool blocked() const;
  // Runs `sending`, during which large frames too wait for the next flush. Their payloads must stay valid until then.
  void deferring_sends(FunctionRef<void()> sending);
  // While it lives, nobody is changing the payloads that are sent, if `are_still`.
  class StillPayloads {
   public:
    StillPayloads(PathSet& paths, bool are_still) : paths_(paths) { paths_.payloads_are_still_ = are_still; }
    StillPayloads(const StillPayloads&) = delete;
    ~StillPayloads() { paths_.payloads_are_still_ = false; }

   private:
    PathSet& paths_;
  };
  void list_dirty(std::vector<Path*>& paths);
  // Writes buffered and delayed frames, and closes broken paths. Returns true if it closed one, since the link then has
  // fragments to send again.
  bool flush(Link& link, Time now);
  Time due() const;

  bool ready(PathId path) const override { return !slots_[path]->path.blocked(); }
  void send(PathId path, const Header& header, ByteView payload) override;
  PooledBuffer stage(size_t bytes, bool borrowed) override;
  PathStats stats(PathId path) override;
  Duration patience(Time now) const override { return now < patient_until_ ? patience_ : Duration(); }

 private:
  struct Slot {
    Path path;
    uint32_t order;
    Time last_used;
    ReadDelay read_delay;
    uint32_t events = EPOLLIN;  // that the poller watches for
    // After a bulk read, the next frame's header is peeked at, in case its payload can be read to its place.
    bool last_read_was_bulk = false;
    bool is_far = false;
    // See `follow_delivery`.
    Time sampled_at{};
    uint64_t bytes_acked = 0;
    uint64_t bytes_written = 0;
    Time delivered_at{};
    uint32_t packets_confirmed = 0;  // see `follow_answers`
    // Read since the last review, if no read has ended between two frames since before that.
    std::optional<size_t> read_within_frames;
  };

  // Returns how many bytes it read.
  size_t read(PathId path, Link& link, Time now);
  // The same, or nothing if a record was damaged.
  std::optional<size_t> read_sealed(PathId path, Link& link, Time now);
  bool is_within_frame(PathId path, const Link& link) const;
  bool is_receiving_slowly(PathId path, const Link& link);
  void update_events(Slot& slot, Time now);
  void release(PathId path);

  PathShared& path_shared_;
  Poller::Handler& handler_;
  PathMask open_;
  bool deferring_ = false;
  bool payloads_are_still_ = false;
  Time last_heard_{};
  uint64_t bytes_read_from_relays_ = 0;
  Duration patience_{};
  Time patient_until_{};
  Time bulk_awaited_since_ = kNever;
  Time delivered_directly_at_ = kLongAgo;
  Time answered_directly_at_{};
  Time received_slowly_at_{};
  Time broke_at_ = kLongAgo;  // when a path last closed with a fragment on it, or was passed over
  std::array<std::optional<Slot>, kMaxPaths> slots_;
};

}  // namespace halyard
