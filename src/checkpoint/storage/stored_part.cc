#include "checkpoint/storage/stored_part.h"

#include "archive/durable_files.h"
#include "base/bulk_digest.h"
#include "base/digest.h"
#include "base/huge_pages.h"

namespace halyard::checkpoint {

std::optional<StoredPart> StoredPart::take(Fd& file, const StoreAnswer& answer, size_t kept_bytes) try {
  StoredPart part;
  if (cannot_shrink(file)) {
    part.mapping_ = map_for_huge_pages(file, Mapping::Access::kRead, answer.bytes);
    return part;
  }
  part.copy_.reserve(std::min(kept_bytes, answer.bytes));
  part.blocks_ = {0, answer.bytes, answer.block_bytes};
  Bytes block;
  for (uint64_t at = 0; at < answer.bytes; at += block.size()) {
    block.resize(std::min(answer.block_bytes, answer.bytes - at));
    if (!archive::read_at(file, at, block)) return std::nullopt;
    part.blocks_.digests.push_back(bulk_digest(block));
    const ByteView kept = ByteView(block).first(std::min(block.size(), kept_bytes - part.copy_.size()));
    part.copy_.insert(part.copy_.end(), kept.begin(), kept.end());
  }
  if (digest(std::as_bytes(std::span(part.blocks_.digests))) != answer.checksum) return std::nullopt;
  if (kept_bytes < answer.bytes) part.file_ = std::move(file);
  return part;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace halyard::checkpoint
