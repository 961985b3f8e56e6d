#include "collective/pipe.h"

#include <algorithm>

namespace halyard {

void Pipe::write(ByteView data, AbortCheck abort_check, Context* lender) {
  for (size_t at = 0; at < data.size(); at += slot_bytes_, ++written_) {
    const size_t slot = written_ % kSlots;
    if (written_ >= kSlots) await(counters().emptied, written_ - kSlots + 1, reader_, abort_check);
    const Signal filled{reader_.memory + offsetof(Counters, filled) + slot * sizeof(SignalCounter), 1};
    agent_.transfers().put(lender ? *lender : context_, reader_.rank,
                           reader_.memory + sizeof(Counters) + slot * slot_bytes_,
                           data.subspan(at, std::min(slot_bytes_, data.size() - at)), &filled,
                           lender ? Buffer::kBorrowed : Buffer::kCopied);
  }
}

void Pipe::read(ByteSpan data, AbortCheck abort_check) {
  for (size_t at = 0; at < data.size(); at += slot_bytes_) {
    const auto copy = [&](ByteView slot) { copy_bytes(slot, data.subspan(at)); };
    read_in_place(std::min(slot_bytes_, data.size() - at), copy, abort_check);
  }
}

void Pipe::read_in_place(size_t bytes, FunctionRef<void(ByteSpan)> use, AbortCheck abort_check) {
  if (bytes == 0) return;
  const size_t slot = read_ % kSlots;
  await(counters().filled[slot], read_ / kSlots + 1, writer_, abort_check);
  use({memory_ + sizeof(Counters) + slot * slot_bytes_, bytes});
  if (++read_ - given_back_ == thresholds::kSlotsGivenBackTogether) give_back_slots();
}

void Pipe::settle(AbortCheck abort_check) {
  if (read_ != given_back_) give_back_slots();
  await(counters().emptied, written_, reader_, abort_check);
}

void Pipe::await(const SignalCounter& counter, uint64_t count, const End& from, AbortCheck abort_check) {
  const halyard_condition condition = counter.at_least(count);
  agent_.waits().wait_any({&condition, 1}, abort_check, {Activity::kCollective, {&from.rank, 1}}, kNever,
                          /*are_librarys=*/true);
}

void Pipe::give_back_slots() {
  const Signal emptied{writer_.memory + offsetof(Counters, emptied), read_ - std::exchange(given_back_, read_)};
  agent_.transfers().put(context_, writer_.rank, writer_.memory, {}, &emptied, Buffer::kCopied);
}

}  // namespace halyard
