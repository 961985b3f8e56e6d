#include "checkpoint/stored_part.h"

#include "archive/durable_files.h"
#include "base/digest.h"

namespace halyard::checkpoint {

std::optional<StoredPart> StoredPart::take(const Fd& file, const StoreAnswer& answer) try {
  StoredPart part;
  if (cannot_shrink(file)) {
    part.mapping_ = Mapping(file, Mapping::Access::kRead);
    return part;
  }
  part.copy_.resize(answer.bytes);
  if (!archive::read_at(file, 0, part.copy_)) return std::nullopt;
  std::vector<uint64_t> digests;
  for (uint64_t at = 0; at < answer.bytes; at += answer.block_bytes)
    digests.push_back(digest(part.bytes().subspan(at, std::min(answer.block_bytes, answer.bytes - at))));
  if (digest(std::as_bytes(std::span(digests))) != answer.checksum) return std::nullopt;
  return part;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace halyard::checkpoint
