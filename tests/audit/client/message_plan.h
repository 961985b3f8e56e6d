// Who sends what to whom. Every member works out the same plan, so a receiver knows what it should have read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "recorder.h"

namespace audit {

using Bytes = std::vector<uint8_t>;

constexpr size_t kSlotBytes = size_t{1} << 20;
constexpr int kMessagesPerStep = 3;
constexpr uint64_t kStepsPerPhase = 32;

uint64_t mix(uint64_t a, uint64_t b = 0);
uint64_t digest(const void* bytes, size_t count);
inline uint64_t digest(std::span<const uint8_t> bytes) { return digest(bytes.data(), bytes.size()); }
// No byte of it is zero, which is what wiped memory holds.
Bytes noise(uint64_t key, size_t count);

enum class Form : uint8_t {
  Blocking,     // one put-with-signal, whose source is spoilt when it returns
  NonBlocking,  // the same, spoilt after the quiet
  Pieces,       // several puts, each of which adds its own bit to the signal
  Strided,      // blocks with gaps between them
  Fenced,       // a decoy, a fence, the data, a fence, and a flag
  Relayed,      // a put and a quiet; a third member gets the bytes, and only it signals the receiver
  Count
};

struct Message {
  uint64_t key;
  int sender, receiver, relay;
  Form form;
  size_t offset, bytes;  // within the slot
  size_t block;          // if strided
  int pieces;

  Promise promise() const;
  uint64_t full_signal() const { return (uint64_t{1} << pieces) - 1; }
  size_t start_of(int piece) const { return bytes * piece / pieces; }
  // What the slot holds once the message has landed.
  Bytes image() const;
};

// A step's messages, at most one for each sender and receiver. Low members get most, and most are small.
std::vector<Message> messages_of(uint64_t step_key, int members);

}  // namespace audit
