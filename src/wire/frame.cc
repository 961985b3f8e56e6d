#include "wire/frame.h"

namespace halyard {

bool well_formed(const Header& header) {
  if (header.length > kMaxPayload || header.behind > kWindowFragments) return false;
  if (header.flags & Header::kFetch && (header.kind != FrameKind::kWrite || header.width == 0)) return false;
  switch (header.kind) {
    case FrameKind::kWrite:
      return header.op <= Header::kLastOp && (header.width == 0 || header.width == 4 || header.width == 8);
    case FrameKind::kScatter:  // the last test keeps the extent from overflowing
      return header.operand != 0 && header.length != 0 && header.length % header.operand == 0 &&
             header.extra <= (UINT64_MAX / 2) / (header.length / header.operand);
    case FrameKind::kGet:
      return header.length == 0 && header.operand <= kMaxPayload;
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
