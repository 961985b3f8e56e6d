// The membership protocol's UDP datagrams. journal/membership-datagrams.md explains them, and
// detector/datagram_socket.h adds the authentication.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "base/error.h"
#include "base/time.h"

namespace halyard {

// "`author` has entered round `round` of `topic`." For each topic, the highest round reaches every process.
struct EpochBroadcast {
  uint64_t topic = 0;
  uint64_t round = 0;
  Identity author;
};

// A failed process has stopped, and no longer counts towards a majority.
struct Standing {
  enum class Kind : uint32_t {
    kExited,   // it has exited, or has said that it is out
    kExpired,  // its lease has run out
  };
  static constexpr HostIndex kNoRival = UINT32_MAX;

  Identity process;
  Kind kind = Kind::kExited;
  HostIndex rival = kNoRival;  // the host that it has said it was evicted for; see View::tie_breaker
};

// An age counts ticks of the job's clock back from the datagram's stamp. A tick is 1/64 of the failure timeout.
using Age = uint8_t;
constexpr Age kOldest = UINT8_MAX;  // or older, or never

// "Some process suspected `rank` at `asked`, and the last time that any process heard from it was `alive`."
struct IndirectProbe {
  Rank rank = kNoRank;
  Age asked = 0;
  Age alive = kOldest;
  uint16_t is_of_host = 0;  // it is about any process on that rank's host
};

// How long ago any process last heard from a voter: by any route, and by one that worked both ways.
struct VoterAges {
  Age alive = kOldest;
  Age in_touch = kOldest;
};

struct PartitionReport {
  enum class Kind : uint8_t {
    kUnreachable,  // `reporter` cannot reach `target`; if the two are the same rank, it cannot reach a majority
    kSettled,      // such a report that has already led to an eviction, and is kept only as history
    kWitnesses,    // `reporter`, which is also the `target`, cannot reach `missed` of the hosts that it is sampling
  };

  Rank reporter = kNoRank;
  Rank target = kNoRank;
  Age made = 0;
  Kind kind = Kind::kUnreachable;
  uint8_t missed = 0;
  uint8_t unused = 0;
};

struct Datagram {
  static constexpr size_t kMaxBytes = 1368;     // under 1,400 with the socket's preamble
  static constexpr size_t kMostVerdicts = 100;  // that fit in a datagram with no other entries

  enum class Kind : uint8_t {
    kHeartbeat,      // a sign of life with gossip: updates and, during an alert, the heartbeat vector
    kProbe,          // a sign of life with no gossip
    kFailureNotice,  // verdicts alone: to or from an excluded process, from a launcher, or at the end
  };
  enum Flag : uint8_t {
    kAnswerMe = 1,     // the sender wants a sign of life at once
    kWantsGossip = 2,  // the sender wants to gossip, so the receiver should send it heartbeats too
    kNoQuorum = 4,     // the sender is out, and has lost its majority or has had no majority for a verdict of its own
    kReleased = 8,     // the sender has gone on to a group without the receiver, and keeps no connection to it
    kOverdue = 16,     // the receiver has owed the sender an acknowledgement of data for the whole failure timeout
    kConfirmed = 32,   // every verdict that the sender knows has been confirmed
  };

  struct Header {
    uint8_t version = 7;
    Kind kind = Kind::kHeartbeat;
    uint8_t flags = 0;
    uint8_t depth = 0;  // every process fewer than this many hops from the sender has started, and has its view
    uint32_t unused = 0;
    Identity from;  // a launcher has no rank
    Identity to;
    Duration stamp{};            // the job's clock when this was sent; it only rises, so it exposes a replay
    Duration echo{};             // the latest stamp that the sender has read from the receiver, or zero
    Duration alert_until{};      // on the job's clock: heartbeats carry the heartbeat vector until then
    Duration congested_until{};  // on the job's clock: some process has found a congested link
    uint64_t digest = 0;         // of the sender's view
    uint32_t log_first = 0;      // the updates here are the entries of the sender's log from this one...
    uint32_t log_next = 0;       // ...up to but not including this one
    uint32_t log_size = 0;       // of the sender's log
    uint32_t log_acked = 0;      // how much of the receiver's log the sender has, with no gap
  };

  Header header;
  std::vector<Verdict> verdicts;
  std::vector<EpochBroadcast> broadcasts;
  std::vector<VoterAges> voters;  // the heartbeat vector, in the order of View::voters
  std::vector<IndirectProbe> indirect_probes;
  std::vector<PartitionReport> reports;
  std::vector<Standing> standings;
  std::vector<uint8_t> informed;  // a bit for each voter that has every verdict that the sender has yet to confirm

  // A launcher's word of one process. What that process had `heard` of another, as it told its program, goes first.
  static Datagram notice_of(const Verdict& verdict, const std::optional<Verdict>& heard);

  bool has(Flag flag) const { return header.flags & flag; }
  // How many more bytes of entries fit.
  size_t room() const;

  // The header, then a 16-bit count for each list, then the lists.
  Bytes encode() const;
  // Returns nothing unless every field is in range for a job of this size.
  static std::optional<Datagram> parse(ByteView bytes, Rank ranks, HostIndex hosts);
};

// The last of `datagrams` if it has `bytes` of room, or else a new copy of `blank`.
Datagram& with_room(std::vector<Datagram>& datagrams, const Datagram& blank, size_t bytes);

static_assert(sizeof(Datagram::Header) == 80 && sizeof(Verdict) == 12 && sizeof(EpochBroadcast) == 24 &&
              sizeof(IndirectProbe) == 8 && sizeof(PartitionReport) == 12 && sizeof(Standing) == 16);

}  // namespace halyard
