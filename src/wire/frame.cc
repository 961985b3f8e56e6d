#include "wire/frame.h"

namespace halyard {

bool well_formed(const Header& header) {
  if (header.length > kMaxPayload || header.behind > kWindowFragments) return false;
  if (header.skip != 0 && (!header.is_fragment() || header.skipped_bytes() >= header.length)) return false;
  if (header.flags & Header::kFetch && (header.kind != FrameKind::kWrite || header.width == 0)) return false;
  const auto are_blocks = [&](uint64_t bytes, uint64_t block) {  // the last test keeps the extent from overflowing
    return block != 0 && bytes != 0 && bytes % block == 0 && header.extra <= (UINT64_MAX / 2) / (bytes / block);
  };
  switch (header.kind) {
    case FrameKind::kWrite:
      return header.op <= Header::kLastOp && (header.width == 0 || header.width == 4 || header.width == 8);
    case FrameKind::kScatter:
      return are_blocks(header.length, header.operand);
    case FrameKind::kGet:
      return header.length == 0 && header.operand <= (header.word == 0 ? kMaxPayload : kMaxGather) &&
             (header.word == 0 || are_blocks(header.operand, header.word));
    case FrameKind::kReply:
    case FrameKind::kMessage:
      return true;
    case FrameKind::kProbe:
      return header.length == 0;
    case FrameKind::kAck:
      return header.length <= kWindowFragments / 8;
  }
  return false;
}

}  // namespace halyard
