#include "link/contract_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "link/dice.h"

namespace halyard::sim {
namespace {

// An address is a buffer's number and an offset. Two numbers stand for other things.
constexpr uint64_t kNoiseNumber = 0xffff'fffe;
constexpr uint64_t kWordsNumber = 0xffff'ffff;
constexpr size_t kNoiseBytes = 8 * kMiB;

void require(bool holds, const Record& record, const char* promise) {
  if (holds) return;
  throw Violation(fmt::format("{} (operation {} from side {}, stream {}, {} bytes)", promise, record.id, record.from,
                              record.stream, record.bytes));
}

bool same(const std::byte* place, ByteView bytes) {
  return bytes.empty() || std::memcmp(place, bytes.data(), bytes.size()) == 0;
}

bool blank(ByteView bytes) { return bytes.empty() || (bytes[0] == std::byte{0} && same(&bytes[0], bytes.subspan(1))); }

bool is_request(const Record& record) { return record.fetch || record.kind == Intent::Kind::kGet; }

size_t extent(const Record& record) {
  return record.block ? (record.bytes / record.block - 1) * record.stride + record.block : record.expected.size();
}

bool in_place(const Record& record) {
  if (record.consumed || !record.place) return true;
  if (!record.block) return same(record.place, record.expected);
  for (size_t index = 0; index < record.bytes / record.block; ++index)
    if (!same(record.place + index * record.stride, record.expected.subspan(index * record.block, record.block)))
      return false;
  return true;
}

// Whether it has had its whole effect on the target.
bool placed(const Record& record) {
  if (record.width != 0 || record.kind == Intent::Kind::kMessage) return record.updated;
  return record.kind == Intent::Kind::kGet || in_place(record);
}

// Of the put's bytes in the word that holds `byte`, either all are written or none.
bool word_is_whole(const Record& record, const std::byte* byte) {
  const std::byte* word = byte - reinterpret_cast<uintptr_t>(byte) % 8;
  const ByteView part(std::max<const std::byte*>(word, record.place),
                      std::min<const std::byte*>(word + 8, record.place + record.expected.size()));
  return blank(part) || std::count(part.begin(), part.end(), std::byte{0}) == 0;
}

}  // namespace

ByteView noise() {
  static const std::vector<uint64_t> words = [] {
    std::vector<uint64_t> made(kNoiseBytes / 8);
    Dice dice(0);
    for (uint64_t& word : made) word = dice.word() | 0x8080'8080'8080'8080;
    return made;
  }();
  return std::as_bytes(std::span(words));
}

Record& ContractChecker::add(const Intent& intent) {
  Record& record = records_.emplace_back(Record{intent});
  record.id = records_.size() - 1;
  return record;
}

Operation ContractChecker::prepare(Record& record) {
  const size_t length = record.fetch ? record.width : record.bytes;
  const size_t offset = Dice(record.id).below(kNoiseBytes - length);
  record.expected = noise().subspan(offset, length);
  if (record.kind != Intent::Kind::kMessage && length != 0) assign_buffer(record, extent(record));
  if (!is_request(record)) record.source.assign(record.expected.begin(), record.expected.end());
  unlanded_[{record.from, record.stream}].push_back(&record);

  Operation operation{.source = record.source, .copy = record.blocking, .ordered = record.ordered};
  operation.epoch = record.epoch;
  operation.use_second_path = record.use_second_path;
  operation.exceeds_cache = record.id % 2 == 0;
  if (is_request(record)) operation.destination = {record.place, length};
  if (is_request(record) && !record.blocking) operation.cancel_tag = record.id + 1;
  switch (record.kind) {
    case Intent::Kind::kPut:
      operation.header = {.kind = FrameKind::kWrite,
                          .flags = record.fetch ? Header::kFetch : (record.in_turn ? Header::kInTurn : uint8_t{0}),
                          .op = static_cast<uint8_t>(record.id % (Header::kLastOp + 1)),
                          .width = record.width,
                          .address = record.fetch ? 0 : record.address,
                          .word = kWordsNumber << 32 | record.id % 8 * 8,
                          .operand = record.id,
                          .extra = ~record.id};
      break;
    case Intent::Kind::kScatter:
      operation.header = {
          .kind = FrameKind::kScatter, .address = record.address, .operand = record.block, .extra = record.stride};
      break;
    case Intent::Kind::kGet:
      operation.header = {.kind = FrameKind::kGet, .address = kNoiseNumber << 32 | offset, .operand = length};
      break;
    case Intent::Kind::kMessage:
      operation.header = {.kind = FrameKind::kMessage, .operand = record.id};
      break;
  }
  return operation;
}

void ContractChecker::assign_buffer(Record& record, size_t extent) {
  const size_t size = std::bit_ceil(extent) + 16;
  std::vector<size_t>& vacant = vacant_[size];
  if (vacant.empty()) {
    vacant.push_back(buffers_.size());
    Buffer& fresh = buffers_.emplace_back(Buffer{Bytes(size)});
    by_place_[fresh.memory.data()] = &fresh;
  }
  const size_t number = vacant.back();
  vacant.pop_back();
  buffers_[number].owner = &record;
  record.place = buffers_[number].memory.data() + record.misalignment;
  record.address = number << 32 | record.misalignment;
}

std::byte* ContractChecker::locate(uint64_t address, uint64_t bytes) {
  const uint64_t number = address >> 32;
  const uint64_t offset = address & 0xffff'ffff;
  const ByteView region = number == kNoiseNumber   ? noise()
                          : number == kWordsNumber ? ByteView(words_)
                                                   : ByteView(buffers_.at(number).memory);
  return offset + bytes <= region.size() ? const_cast<std::byte*>(region.data()) + offset : nullptr;
}

ContractChecker::Buffer* ContractChecker::buffer_at(const std::byte* place) {
  const auto after = by_place_.upper_bound(place);
  if (after == by_place_.begin()) return nullptr;
  Buffer* buffer = std::prev(after)->second;
  return place < buffer->memory.data() + buffer->memory.size() ? buffer : nullptr;
}

void ContractChecker::store(std::byte* to, ByteView from) {
  if (from.empty()) return;
  const Buffer* buffer = buffer_at(to);
  if (!buffer) return void(std::memcpy(to, from.data(), from.size()));  // held behind a fence, in the link's own memory
  if (!buffer->owner) throw Violation("Once: a byte was written after its signal or its quiet");

  const Record& record = *buffer->owner;
  require(to >= record.place && to + from.size() <= record.place + extent(record), record, "Once: a stray write");
  size_t offset = to - record.place;
  if (record.block) {
    require(offset % record.stride + from.size() <= record.block, record, "Once: a write between blocks");
    offset = offset / record.stride * record.block + offset % record.stride;
  }
  require(same(from.data(), record.expected.subspan(offset, from.size())), record, "Once: wrong bytes were written");
  require(blank({to, from.size()}), record, "Once: a byte was written twice");
  if (!is_request(record)) check_order(record);

  std::memcpy(to, from.data(), from.size());
  if (record.block) return;
  require(word_is_whole(record, to) && word_is_whole(record, to + from.size() - 1), record, "a word was half written");
}

uint64_t ContractChecker::update(const std::byte* word, const Header& header) {
  Record& record = records_.at(header.operand);
  require(header.width == record.width && header.op == record.id % (Header::kLastOp + 1) &&
              header.extra == ~record.id && word == &words_[record.id % 8 * 8],
          record, "the wrong update was applied");
  require(!record.updated, record, "Once: a word was updated twice");
  check_order(record);
  record.updated = true;
  if (!record.fetch) consume(record, "Arrival: a signal came before its data");

  uint64_t old = 0;
  if (record.fetch) std::memcpy(&old, record.expected.data(), record.width);
  return old;
}

void ContractChecker::deliver(uint64_t tag, ByteView body) {
  Record& record = records_.at(tag);
  require(!record.updated, record, "Once: a message came twice");
  require(body.size() == record.bytes && same(body.data(), record.expected), record, "a message was damaged");
  check_order(record);
  record.updated = true;
}

void ContractChecker::check_order(const Record& record) {
  if (record.after) require(placed(*record.after), record, "Fence: it overtook the operation that it was to follow");
  std::deque<Record*>& earlier = unlanded_[{record.from, record.stream}];
  // A context that has been made anew counts its fences from zero, but all that came before it is complete.
  for (; !earlier.empty() && earlier.front()->id < record.id; earlier.pop_front()) {
    const Record& oldest = *earlier.front();
    if (oldest.consumed) continue;
    if (oldest.epoch == record.epoch) break;
    require(placed(oldest), record, "Fence: it landed before an operation that was fenced ahead of it");
  }
}

void ContractChecker::release_source(Record& record) {
  if (!record.source.empty()) explicit_bzero(record.source.data(), record.source.size());
  Bytes().swap(record.source);
}

void ContractChecker::complete(Record& record) {
  require(placed(record), record, "Scope: it was called complete before it had landed");
  consume(record, "Scope: it was called complete before its reply had come");
  release_source(record);
}

void ContractChecker::take_back(Record& record) {
  release_source(record);
  if (record.cancelled) return free_buffer(record);
  if (is_request(record)) consume(record, "a reply had not come, and its owner thread was not told");
}

void ContractChecker::consume(Record& record, const char* promise) {
  require(in_place(record), record, promise);
  free_buffer(record);
}

void ContractChecker::free_buffer(Record& record) {
  if (std::exchange(record.consumed, true) || !record.place) return;
  Buffer& buffer = buffers_[record.address >> 32];
  std::memset(record.place, 0, extent(record));
  buffer.owner = nullptr;
  vacant_[buffer.memory.size()].push_back(record.address >> 32);
}

void ContractChecker::check_untouched() const {
  for (const Buffer& buffer : buffers_)
    if (!blank(buffer.memory)) throw Violation("Once: a buffer was written without a call to the checker");
}

}  // namespace halyard::sim
