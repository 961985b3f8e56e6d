// Which hosts hold what of a rank's part of a checkpoint. Its *owner* keeps it whole. Its shards go to as many other
// hosts, spaced evenly around a ring, because adjacent hosts fail together. journal/the-store.md has the reasons.
#pragma once

#include <limits>
#include <vector>

#include "launcher/core/blocks.h"
#include "launcher/record/cause.h"

namespace halyard::launcher::record {

struct Record;
struct World;

// Names a ring or a layout. None is used twice.
using Serial = uint64_t;
constexpr Serial kNoSerial = 0;

// The hosts that hold checkpoints: first one for each host index, then any spares that a very small job needs. A place
// may be vacant. If the ring closed up instead, nearly every shard of a large job would move. So it closes up only for
// a part whose holders would otherwise be less safe than in a new job on the hosts that are left.
using Ring = std::vector<Token>;

// Where in the ring some ranks belong.
struct Seat {
  Rank first = 0;  // they end at the next seat's
  uint32_t place = 0;
  bool operator==(const Seat&) const = default;
};

struct Redundancy;

// Without restarts, hosts with notice stay in the ring, since the whole job may be being ended host by host. But they
// may also be the only ones to go. So if they are more than the level allows, the others get every part whole as well.
struct Heirs {
  std::vector<Token> hosts;  // empty unless some of the ring have notice, and some have not
  int32_t leavers = 0;
  HALYARD_FIELDS(hosts, leavers)

  bool operator==(const Heirs&) const = default;
  bool are_needed(const Ring& ring, Redundancy wanted) const;
};

// The few hosts that have no processor time to spare set a large job's pace, so a save costs what it costs them. Such
// a host is *relieved*: hosts just after it in the ring hold the shards that it would. In a smaller ring that would
// bring the holders too near each other.
constexpr size_t kLeastRingForRelief = 128;
// In places. So near, a run of a third of the ring still has no more holders than may be lost.
constexpr size_t kFarthestStandIn = 3;

struct StoreLayout {
  Serial ring = kNoSerial;
  std::vector<Seat> seats;
  Rank ranks =
      std::numeric_limits<Rank>::max();  // those of a larger job, which this one resumes, go round the seats again
  Heirs heirs;
  std::vector<Token> relieved{};  // in order
  HALYARD_FIELDS(ring, seats, ranks, heirs, relieved)
};

// What the program has asked for.
struct Redundancy {
  static constexpr uint16_t kNone = 0xffff;  // as `hosts_lost`: only the owner keeps a part

  uint16_t hosts_lost = 0;  // zero leaves it to the job's size
  bool copies = false;
  HALYARD_FIELDS(hosts_lost, copies)
};

// Any `data` different shards of a part give it back. The first `data` are its own bytes, and the rest are parity.
struct Shard {
  uint8_t data = 1;
  uint8_t index = 0;
  auto operator<=>(const Shard&) const = default;
};
constexpr Shard kWhole;
constexpr int kMostDataShards = 16;
constexpr int kMostHostsLost = 16;

struct Holder {
  Token host = kNoToken;
  Shard shard;
  bool operator==(const Holder&) const = default;
};

// The ring that the record calls for. Hosts that leave are in it only if none stays. Spares keep their places `before`.
Ring ring_for(const Record& record, const Ring& before);
Heirs heirs_in(const Record& record, const Ring& ring);
std::vector<Seat> seats_for(const World& world, const Ring& ring);

// How many hosts can be lost at once, whichever they are.
int losses_survived(const Ring& ring, Redundancy wanted);
// The size of all of a part's shards, as a multiple of its own.
double size_of_shards(const Ring& ring, Redundancy wanted);
// As `losses_survived` for a later job, which also needs enough disks to know that the checkpoint is the latest.
int disk_losses_survived(const Ring& ring, Redundancy wanted);
// The owner is the rank's own host, if that is in the ring.
Token owner_of(const Ring& ring, const StoreLayout& layout, Rank rank);
// The owner comes first.
std::vector<Holder> holders_of(const Ring& ring, const StoreLayout& layout, Redundancy wanted, Rank rank);

}  // namespace halyard::launcher::record
