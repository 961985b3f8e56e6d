#include "message_plan.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "variants.h"

namespace audit {
namespace {

constexpr size_t kMostOffset = 64;

size_t draw_size(uint64_t key) {
  if (variants.bulk) return (32 << 10) + mix(key, 2) % ((224 << 10) + 1);
  const uint64_t kind = mix(key, 1) % 100;
  if (kind < 5) return 0;
  const size_t most = kind < 60 ? 512 : kind < 85 ? 16 << 10 : kind < 98 ? 128 << 10 : kSlotBytes - kMostOffset;
  return 1 + mix(key, 2) % most;
}

Message draw_message(uint64_t key, int sender, int members) {
  Message message{};
  message.key = key;
  message.sender = sender;
  message.receiver = static_cast<int>(mix(key, 3) % (1 + mix(key, 4) % members));
  if (mix(key, 5) % 3 == 0) message.receiver = members - 1 - message.receiver;
  message.relay = static_cast<int>(mix(key, 6) % members);
  message.form = static_cast<Form>(mix(key, 7) % static_cast<uint64_t>(Form::Count));
  if (variants.bulk && mix(key, 11) % 2 == 0) message.form = Form::NonBlocking;
  message.offset = mix(key, 8) % kMostOffset;
  message.bytes = draw_size(key);
  message.pieces = message.form == Form::Pieces ? static_cast<int>(2 + mix(key, 9) % 30) : 1;
  if (message.form == Form::Strided) {
    message.block = 1 + mix(key, 10) % std::max<size_t>(1, message.bytes / 8);
    message.bytes = std::max<size_t>(1, message.bytes / (8 * message.block)) * 8 * message.block;
  }
  return message;
}

}  // namespace

uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = a + (b + 1) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

uint64_t digest(const void* bytes, size_t count) {
  return std::hash<std::string_view>{}({static_cast<const char*>(bytes), count});
}

Bytes noise(uint64_t key, size_t count) {
  Bytes bytes(count + 8);
  for (size_t at = 0; at < count; at += 8) {
    const uint64_t word = mix(key, at) | 0x0101010101010101;
    std::memcpy(&bytes[at], &word, 8);
  }
  bytes.resize(count);
  return bytes;
}

Promise Message::promise() const {
  return form == Form::Fenced ? Promise::Fence : form == Form::Relayed ? Promise::Scope : Promise::Arrival;
}

Bytes Message::image() const {
  Bytes image = noise(key, bytes);
  if (form == Form::Strided)
    for (size_t gap = block; gap < bytes; gap += 2 * block) std::memset(&image[gap], 0, block);
  return image;
}

std::vector<Message> messages_of(uint64_t step_key, int members) {
  std::vector<Message> messages;
  for (int sender = 0; sender < members; ++sender) {
    std::vector<bool> written(members);
    for (int i = 0; i < kMessagesPerStep; ++i) {
      const Message message = draw_message(mix(step_key, sender * kMessagesPerStep + i), sender, members);
      if (!written[message.receiver]) messages.push_back(message);
      written[message.receiver] = true;
    }
  }
  return messages;
}

}  // namespace audit
