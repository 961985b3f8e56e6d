// What membership says over UDP. docs/membership.md explains the protocol; detector/datagram_socket.h adds the proof.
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

// "The process with this card now holds `rank`", which implies that every earlier incarnation has failed.
struct Admission {
  Rank rank = kNoRank;
  halyard_cause cause = HALYARD_CAUSE_SILENT;  // of the predecessor's failure
  Endpoint endpoint;
};

// An age counts grains of the job's clock back from the datagram's stamp. A grain is 1/64 of the failure timeout.
using Age = uint8_t;
constexpr Age kOldest = UINT8_MAX;  // or older, or never

// "Somebody misses `rank`, and this is the latest that anybody has heard from it."
struct IndirectProbe {
  Rank rank = kNoRank;
  Age asked = 0;
  Age alive = kOldest;
  uint16_t unused = 0;
};

// "`reporter` cannot reach `target`." If the two are the same, it is a majority that it cannot reach.
struct PartitionReport {
  Rank reporter = kNoRank;
  Rank target = kNoRank;
  Age made = 0;
  std::array<uint8_t, 3> unused{};
};

struct Datagram {
  static constexpr size_t kMaxBytes = 1368;     // with its proof, under 1,400
  static constexpr size_t kMostVerdicts = 100;  // that fit with nothing else

  enum class Kind : uint8_t {
    kHeartbeat,      // a sign of life along an edge that gossips, with facts and, during an alarm, the roll
    kProbe,          // a sign of life alone
    kFailureNotice,  // verdicts that need no edge: to a process that is out, from one, from a launcher, or at the job's
                     // end
    kJoinRequest,    // a claimant asks for a rank
    kJoinReply,      // what the sender knows of the claimed rank
  };
  enum Flag : uint8_t {
    kAnswerMe = 1,     // the sender wants a sign of life at once
    kKeepInTouch = 2,  // the sender has its own reason for this edge, so the receiver should beat along it too
    kNoQuorum = 4,     // the sender is out because it cannot reach a majority
  };

  struct Header {
    uint8_t version = 2;
    Kind kind = Kind::kHeartbeat;
    uint8_t flags = 0;
    uint8_t depth = 0;        // everyone fewer than this many hops from the sender has fenced the view in `digest`
    uint32_t first_host = 0;  // whom `hosts` starts with
    Identity from;            // a launcher has no rank
    Identity to;
    uint64_t token = 0;          // from the sender's card
    Duration stamp{};            // the job's clock when this was sent; it only rises, so it exposes a replay
    Duration alert_until{};      // on the job's clock
    Duration congested_until{};  // the same: somebody's pings have found a full link
    Duration joining_until{};    // the same: a joiner is waiting, so heartbeats should carry `fenced`
    uint64_t digest = 0;         // of the sender's view
    uint32_t log_first = 0;      // the facts here are the entries of the sender's log from this one...
    uint32_t log_next = 0;       // ...up to but not including this one
    uint32_t log_size = 0;       // of the sender's log
    uint32_t log_acked = 0;      // how much of the receiver's log the sender has, with no gap
    uint32_t first_fenced = 0;   // the byte of the whole bitmap that `fenced` starts with
    Rank fenced_count = 0;       // the bits that are set in the whole bitmap
  };

  Header header;
  std::vector<Verdict> verdicts;
  std::vector<Admission> admissions;
  std::vector<EpochBroadcast> broadcasts;
  std::vector<Age> hosts;  // since anybody last heard from each host
  std::vector<IndirectProbe> indirect_probes;
  std::vector<PartitionReport> reports;
  std::vector<uint8_t> fenced;  // a bit for each rank that has acted on every update in the view in `digest`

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

static_assert(sizeof(Datagram::Header) == 96 && sizeof(Verdict) == 12 && sizeof(Admission) == 72 &&
              sizeof(EpochBroadcast) == 24 && sizeof(IndirectProbe) == 8 && sizeof(PartitionReport) == 12);

}  // namespace halyard
