// What travels on a path: a fixed header, then `length` bytes of payload, less those that it says it skips.
// journal/one-sequence.md has the protocol.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace halyard {

// Numbers the fragments of one direction of one link. It may wrap, so compare only differences.
using Sequence = uint64_t;
// Pairs a reply with its request.
using Token = uint16_t;

// The limits that both ends of a link keep to. A peer that passes one is treated as malformed.
constexpr uint32_t kMaxPayload = 256 * kKiB;
constexpr uint32_t kWindowFragments = 4096;  // from the oldest unacknowledged fragment to the newest
constexpr size_t kWindowBytes = 4 * kMiB;    // payload not yet known to be applied
constexpr uint32_t kMaxRequests = 1024;      // gets and fetching atomics that await their replies
constexpr uint32_t kMaxGather = 64 * kKiB;   // what a get of blocks asks for, which its target must copy
constexpr Duration kAckDelayUnit = 2us;      // of Header::ack_delay
constexpr uint32_t kSkipUnit = 1 * kKiB;     // of Header::skip
static_assert(kMaxPayload / kSkipUnit <= 256);

enum class FrameKind : uint8_t {
  // Fragments: numbered, acknowledged, and applied exactly once.
  kWrite = 1,  // the payload, if any, goes to `address`; then the word, if any, is updated
  kScatter,    // the payload is blocks of `operand` bytes, which go `extra` bytes apart from `address` on
  kGet,        // asks for `operand` bytes at `address`; unless `word` is 0, in blocks of that size, `extra` apart
  kReply,      // the payload answers request `token`
  kMessage,    // the payload goes to the mailbox, under the tag in `operand`

  // Not numbered, and never sent again.
  kProbe,  // asks for a kAck at once, on this path
  kAck,    // the payload has a bit for each fragment from `ack` on, set if it has arrived; see also PartialAck
};

// In a kAck, each of `address`, `word` and `extra` is one of these: how much of an incomplete fragment has arrived. The
// receiver keeps those bytes whatever becomes of the path, so they need not be sent again.
struct PartialAck {
  uint32_t ahead = 0;  // its sequence number, less `ack`
  uint32_t bytes = 0;  // from the start of its payload; 0 if there is nothing to report
};
using PartialAcks = std::array<PartialAck, 3>;

struct Header {
  static constexpr uint8_t kAckNow = 1;  // the sender is waiting, so read promptly and do not hold the acknowledgement
  static constexpr uint8_t kFetch = 2;   // kWrite: reply with the word's old value
  static constexpr uint8_t kProbeAck = 4;     // kAck: `operand` is that of the probe that it answers
  static constexpr uint8_t kUseThisPath = 8;  // in any frame: its sender suspects another of this link's paths
  static constexpr uint8_t kSawDamage = 16;   // kAck: its sender has closed a path because of a damaged record
  static constexpr uint8_t kInTurn = 32;      // kWrite: a strip, which should overtake nothing, so report a gap at once
  static constexpr uint8_t kCrowded = 64;     // in any frame: several of its sender's links are congested
  static constexpr uint8_t kLastOp = 6;
  static constexpr uint16_t kUnknownAckDelay = UINT16_MAX;

  FrameKind kind{};
  uint8_t flags = 0;
  uint8_t op = 0;          // kWrite: how the word is updated, as a halyard_atomic_op
  uint8_t width = 0;       // kWrite: the word's size in bytes, or 0 for no update
  uint32_t length = 0;     // of the payload, in bytes
  Sequence sequence = 0;   // of this fragment; in a kAck, see LargePacketNews
  Sequence ack = 0;        // in every frame: its sender has applied all of the receiver's fragments before this one
  uint16_t ack_delay = 0;  // in every frame: how long ago `ack` took its value, in kAckDelayUnit, or kUnknownAckDelay
  uint16_t behind = 0;     // a fence: unless 0, apply this only after all fragments up to `sequence - behind`
  Token token = 0;         // chosen by whoever sends a request, and returned in its reply
  uint8_t loss_level = 0;  // in every frame: its sender's estimate of packet loss, as a LossEstimator::Level
  uint8_t skip = 0;        // a fragment: the frame leaves out so many kSkipUnit at the start of the payload
  uint64_t address = 0;    // in the receiver's memory: a region in the top byte, and an offset
  uint64_t word = 0;       // kWrite: the address of the signal or atomic word
  uint64_t operand = 0;    // kWrite: the update's operand; kProbe: the sender's clock; others as above
  uint64_t extra = 0;      // kWrite: what a compare-and-swap expects

  bool is_fragment() const { return kind < FrameKind::kProbe; }
  bool is_request() const { return kind == FrameKind::kGet || (flags & kFetch); }
  uint32_t skipped_bytes() const { return skip * kSkipUnit; }

  PartialAcks partial_acks() const { return std::bit_cast<PartialAcks>(std::array{address, word, extra}); }
  void set_partial_acks(const PartialAcks& acks) {
    const auto fields = std::bit_cast<std::array<uint64_t, 3>>(acks);
    address = fields[0];
    word = fields[1];
    extra = fields[2];
  }
};
static_assert(sizeof(Header) == 64);

// Whether a header from the network is consistent in itself. The link checks its addresses and sequence numbers.
bool well_formed(const Header& header);

// The bytes from the start of a scatter's first block to the end of its last.
inline uint64_t scatter_extent(const Header& header) {
  return (header.length / header.operand - 1) * header.extra + header.operand;
}

// The same for what a get asks for.
inline uint64_t get_extent(const Header& header) {
  return header.word == 0 ? header.operand : (header.operand / header.word - 1) * header.extra + header.word;
}

// Thrown for a frame that no correct peer sends. Nothing of the frame has been applied, and its path is closed.
struct MalformedFrame {
  const char* what;
};

}  // namespace halyard
