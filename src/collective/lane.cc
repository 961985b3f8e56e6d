#include "collective/lane.h"

#include <algorithm>
#include <cstring>

namespace halyard {

void Lane::offer(Meeting& meeting, const Arena& arena, const Tally& letters) {
  dock_.emptied.reset();
  for (Tally& filled : dock_.filled) filled.reset();
  written_ = read_ = 0;
  meeting.tell(partner_, Offer{arena.address_of(&dock_), arena.address_of(&letters)});
}

void Lane::accept(Meeting& meeting) { theirs_ = meeting.hear<Offer>(partner_); }

void Lane::post(const Letter& letter, size_t payload_bytes) {
  put(mirror(&dock_.letter), bytes_of(letter).first(offsetof(Letter, payload) + payload_bytes), theirs_.letters);
}

void Lane::write(ByteView data, Concern concern) {
  for (size_t at = 0; at < data.size(); at += kSlotBytes, ++written_) {
    const size_t slot = written_ % kSlots;
    if (written_ >= kSlots) await(dock_.emptied, written_ - kSlots + 1, concern);
    put(mirror(&dock_.slots[slot]), data.subspan(at, std::min(kSlotBytes, data.size() - at)),
        mirror(&dock_.filled[slot]));
  }
}

void Lane::read(ByteSpan data, Concern concern) {
  for (size_t at = 0; at < data.size(); at += kSlotBytes, ++read_) {
    const size_t slot = read_ % kSlots;
    await(dock_.filled[slot], read_ / kSlots + 1, concern);
    std::memcpy(&data[at], dock_.slots[slot].data(), std::min(kSlotBytes, data.size() - at));
    put(theirs_.dock, {}, mirror(&dock_.emptied));
  }
}

void Lane::await(const Tally& tally, uint64_t count, Concern concern) {
  const halyard_condition condition = tally.reaching(count);
  agent_.wait_any({&condition, 1}, concern, {Activity::kCollective, {&partner_, 1}});
}

void Lane::put(Address target, ByteView data, Address tally) {
  const Signal signal{tally, 1, HALYARD_SIGNAL_ADD};
  agent_.put(context_, partner_, target, data, &signal, Buffer::kCopied);
}

Address Lane::mirror(const void* field) const {
  return theirs_.dock + (static_cast<const std::byte*>(field) - bytes_of(dock_).data());
}

}  // namespace halyard
