#include "archive/sealed_block.h"

#include <utility>

#include "base/digest.h"

namespace halyard::archive {
namespace {

uint64_t checksum_of_block(ByteView block) { return digest(block.subspan(offsetof(BlockHead, bytes))); }

}  // namespace

void BlockWriter::append(ByteView bytes) {
  block_.resize(block_.size() + bytes.size());
  copy_bytes(bytes, ByteSpan(block_).last(bytes.size()));
}

void BlockWriter::put_text(std::string_view text) {
  put(uint64_t{text.size()});
  append(std::as_bytes(std::span(text)));
}

Bytes BlockWriter::seal(const Magic& magic, size_t unit) && {
  block_.resize(round_up(block_.size(), unit));
  BlockHead head{.magic = magic, .bytes = block_.size()};
  copy_bytes(bytes_of(head), block_);
  head.checksum = checksum_of_block(block_);
  copy_bytes(bytes_of(head), block_);
  return std::move(block_);
}

ByteView ValueReader::take(size_t bytes) {
  has_overrun_ |= bytes > rest_.size();
  return has_overrun_ ? ByteView() : std::exchange(rest_, rest_.subspan(bytes)).first(bytes);
}

std::string ValueReader::get_text(size_t bytes) {
  const ByteView text = take(bytes);
  return text.empty() ? "" : std::string(reinterpret_cast<const char*>(text.data()), text.size());
}

std::optional<size_t> length_of_block(const Magic& magic, ByteView bytes) {
  const auto head = ValueReader(bytes).get<BlockHead>();
  return head.magic == magic && head.bytes >= sizeof head ? std::optional(head.bytes) : std::nullopt;
}

std::optional<ValueReader> unseal(const Magic& magic, ByteView bytes) {
  const std::optional<size_t> length = length_of_block(magic, bytes);
  if (!length || *length > bytes.size()) return std::nullopt;
  const ByteView block = bytes.first(*length);
  if (ValueReader(block).get<BlockHead>().checksum != checksum_of_block(block)) return std::nullopt;
  return ValueReader(block.subspan(sizeof(BlockHead)));
}

}  // namespace halyard::archive
