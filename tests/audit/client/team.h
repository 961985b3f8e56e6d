// A team is a group that works by itself, and the symmetric memory that its members write to.
#pragma once

#include <array>
#include <vector>

#include "calls.h"
#include "message_plan.h"
#include "variants.h"

namespace audit {

constexpr int kMostMembers = 128;
constexpr size_t kStripBytes = 64 << 10;

// The halo object's edges, in pairs that answer each other: a ring, a ring that sends one way, and a member to itself.
// With the variant `strips` they are three rings, and two of the sizes lie on either side of the largest in a batch.
struct Edge {
  int plain_distance, strips_distance;
  size_t plain_bytes, bulk_bytes, strips_bytes;

  int distance() const { return variants.strips ? strips_distance : plain_distance; }
  // What is sent along it.
  size_t bytes() const {
    if (variants.strips) return strips_bytes;
    return variants.bulk ? bulk_bytes : plain_bytes;
  }
};
constexpr std::array<Edge, 6> kEdges{{{1, 1, kStripBytes, 256 << 10, kStripBytes},
                                      {-1, -1, kStripBytes, 32 << 10, (256 << 10) + 1},
                                      {2, 2, 3001, 100'001, 256 << 10},
                                      {-2, -2, 0, 0, 1},
                                      {0, 3, 7, 7, kStripBytes},
                                      {0, -3, 4096, kStripBytes, 30'001}}};

// A look at a word that is no call to the library.
inline uint64_t peek(const uint64_t& word) { return __atomic_load_n(&word, __ATOMIC_ACQUIRE); }

struct Slot {
  uint64_t signal;
  uint8_t bytes[kSlotBytes];
};

struct AtomicWords {
  uint64_t wide;
  uint32_t narrow[2];
};

// All that one member writes at another, and that nobody else does. So once it has failed, its area must not change.
struct PeerArea {
  uint64_t background_signal;
  uint8_t background_data[16 << 10];
  Slot slots[2];
  uint64_t released;                     // how many of the owner's messages the writer has finished with
  uint64_t counter;                      // for fetching atomics
  uint64_t relay_request[kMostMembers];  // to relay the writer's message to that member
  uint64_t relay_done[kMostMembers];     // that the writer has relayed that member's message
  uint64_t passive, alarm;
  AtomicWords atomic_words;
  uint8_t passive_data[kStripBytes];
  uint64_t spare_words[kStripBytes / 8];  // for the gets that are made after a failure
  uint64_t abandoned_signal, abandoned_data[12 << 10];
};

struct SharedWords {
  uint64_t tally, tickets;          // every member adds to these
  uint64_t releases;                // ends the waiting threads' waits
  uint64_t receipts[kMostMembers];  // stored locally, and fetched by that member
  AtomicWords contested;
};

// What only the rare calls need.
struct RareCallMemory {
  uint8_t get_source[5 << 20];  // never changes; a get of all of it is more than a window
  uint64_t large_put_signal;
  uint8_t large_put_data[12 << 20];
  uint8_t forwarded[kStripBytes];  // by a put that only a free completes
};

struct Team {
  // Hosts are dealt to the teams in turn. This is all of the set-up.
  Team(const Recorder& recorder, int teams, bool registered);

  int size() const { return static_cast<int>(ranks.size()); }
  // The name, here, of this member's peer area at any other.
  PeerArea& my_area() const { return areas[me]; }
  int neighbour(size_t edge) const { return (me + 3 * size() + kEdges[edge].distance()) % size(); }
  // The other member whose failure `error` reports, or -1.
  int failed_member(const halyard_error& error) const;
  // Both depend on the whole team.
  uint64_t wait(const uint64_t& word, halyard_compare compare, uint64_t value) const;
  halyard_wait_options whole() const;
  void signal(int member, uint64_t& word, uint64_t value, halyard_signal_op op = HALYARD_SIGNAL_SET) const;
  // Whether another member's peer areas are mapped here.
  bool direct() const;

  int number = 0, me = 0;
  uint32_t incarnation = 0;
  std::vector<int> ranks;
  halyard_group group = HALYARD_WORLD;  // if there is only one team
  halyard_group inner{};                // the same ranks, in a group that breaks with the first
  halyard_halo halo{};
  halyard_context side{};  // for the non-blocking calls, so that their quiet does not hurry the rest
  PeerArea* areas = nullptr;
  SharedWords* shared = nullptr;
  RareCallMemory* rare_memory = nullptr;
};

}  // namespace audit
