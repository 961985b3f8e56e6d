#include "collective/ring.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/operations.h"

namespace halyard {
namespace {

using thresholds::kRingLanes;
using thresholds::kRingSlotBytes;

// The piece of `data` with that index, which is empty if it lies past the end.
template <typename Span>
Span piece_of(Span data, size_t index, size_t piece_bytes) {
  const size_t at = std::min(index * piece_bytes, data.size());
  return data.subspan(at, std::min(piece_bytes, data.size() - at));
}

}  // namespace

void Ring::close(AbortCheck abort_check) {
  if (block_ && !is_settled_) group_.arena().quarantine(std::move(block_));
  if (lender_) destroy_despite_failure(group_.agent().completion(), *lender_, abort_check);
}

void Ring::broadcast(ByteSpan data, Member root, AbortCheck abort_check) {
  const std::span<const Member> order = group_.members().tree().order();
  run(abort_check, [&](Pipe& pipe) {
    const bool is_last = order[behind(order.size() - 1)] == root;
    // The last member waits for the first piece to pass all the others.
    const size_t piece_bytes =
        std::clamp(round_up(data.size() / order.size(), 4 * kKiB), thresholds::kTreeSlotBytes, kRingSlotBytes);
    for (size_t index = 0; index * piece_bytes < data.size(); ++index) {
      const ByteSpan piece = piece_of(data, index, piece_bytes);
      if (order[behind(0)] != root) pipe.read(piece, abort_check);
      if (!is_last) pipe.write(piece, abort_check, lender_);
    }
  });
}

void Ring::allgather(ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const std::span<const Member> order = group_.members().tree().order();
  const size_t share = mine.size();
  const auto share_of = [&](size_t steps) { return all.subspan(order[behind(steps)] * share, share); };
  if (mine.data() != share_of(0).data()) copy_bytes(mine, share_of(0));
  run(abort_check, [&](Pipe& pipe) {
    for (size_t first = 0; first * kRingSlotBytes < share; first += kRingLanes) {
      for (size_t step = 0; step < order.size(); ++step) {
        for (size_t index = first; index < first + kRingLanes; ++index) {
          const ByteSpan piece = piece_of(share_of(step), index, kRingSlotBytes);
          if (step > 0) pipe.read(piece, abort_check);
          if (step + 1 < order.size()) pipe.write(piece, abort_check, lender_);
        }
      }
    }
  });
}

// Each piece goes round twice from a member of its own: first gathering the members' values, and then as the result.
// So it is folded in one place, and in an order that only its position decides.
void Ring::allreduce(const Reduction& reduction, ByteView mine, ByteSpan result, AbortCheck abort_check) {
  const size_t members = group_.members().size();
  const size_t element_bytes = reduction.element_bytes;
  const size_t share = round_up((mine.size() + members - 1) / members, element_bytes);
  const size_t piece_bytes = std::min(share, kRingSlotBytes / element_bytes * element_bytes);
  const size_t last_step = 2 * (members - 1);
  const auto pass_on = [&](Pipe& pipe, size_t index, size_t step) {
    const ByteView own = piece_of(mine, index, piece_bytes);
    if (step == 0) return pipe.write(own, abort_check, mine.data() == result.data() ? nullptr : lender_);
    const ByteSpan piece = piece_of(result, index, piece_bytes);
    const auto use = [&](ByteSpan slot) {
      if (step < members) reduction.fold(slot, own);
      if (step < members - 1) return pipe.write(slot, abort_check);
      copy_bytes(slot, piece);
      if (step < last_step) pipe.write(piece, abort_check, lender_);
    };
    pipe.read_in_place(own.size(), use, abort_check);
  };
  run(abort_check, [&](Pipe& pipe) {
    for (size_t first = 0; first * piece_bytes < mine.size(); first += kRingLanes * members)
      for (size_t step = 0; step <= last_step; ++step)
        for (size_t lane = 0; lane < kRingLanes; ++lane) pass_on(pipe, first + lane * members + behind(step), step);
  });
}

// The puts borrow the caller's buffers, which are free again however the call ends.
void Ring::run(AbortCheck abort_check, FunctionRef<void(Pipe&)> body) {
  HALYARD_ASSERT(!is_settled_);
  const std::exception_ptr fault = capture_error([&] {
    if (!pipe_) open(abort_check);
    body(*pipe_);
    pipe_->settle(abort_check);
    is_settled_ = true;
  });
  if (lender_) group_.agent().completion().free_buffers(*lender_, abort_check);
  if (fault) std::rethrow_exception(fault);
}

// A control message is given as long for a first contact as a set-up call is, and unlike that it does not make a
// lasting cut between the two a failure.
void Ring::open(AbortCheck abort_check) {
  Agent& agent = group_.agent();
  const Members& members = group_.members();
  lender_ = &agent.completion().create_context();
  block_ = group_.arena().allocate(Pipe::memory_bytes(kRingSlotBytes));
  const Address own = group_.arena().address_of(block_.get());
  const uint64_t tag = mix(group_.state().id(), kRingSlotBytes);
  std::array<Pipe::End, 2> ends{{{members.rank_of(members.tree().order()[behind(1)])},
                                 {members.rank_of(members.tree().order()[behind(members.size() - 1)])}}};
  for (const Pipe::End& end : ends) agent.messages().send({end.rank}, tag, bytes_of(own));
  for (Pipe::End& end : ends) {
    std::optional<Bytes> address;
    const auto has_come = [&] { return (address = agent.messages().take({end.rank}, tag)).has_value(); };
    agent.waits().wait_for(has_come, abort_check, {Activity::kCollective, {&end.rank, 1}});
    HALYARD_ASSERT(address && address->size() == sizeof end.memory);
    copy_bytes(*address, writable_bytes_of(end.memory));
  }
  pipe_.emplace(agent, group_.context(), block_.get(), kRingSlotBytes, ends[0], ends[1]);
}

size_t Ring::behind(size_t steps) const {
  const size_t members = group_.members().size();
  return (group_.members().tree().own().begin + 2 * members - steps) % members;
}

}  // namespace halyard
