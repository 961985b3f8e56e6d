#include "collective/channel.h"

#include <algorithm>
#include <cstring>

#include "collective/peer_states.h"

namespace halyard {

void Channel::send_addresses(ControlExchange& control, const Arena& arena, const SignalCounter& eager_count) {
  ring_.emptied.reset();
  for (SignalCounter& filled : ring_.filled) filled.reset();
  written_ = read_ = 0;
  departure_.reset();
  notices_.offer(agent_, control);
  control.send_value(partner_, Addresses{arena.address_of(&ring_), arena.address_of(&eager_count)});
}

void Channel::receive_addresses(ControlExchange& control) {
  notices_.accept(control);
  remote_ = control.receive_value<Addresses>(partner_);
}

bool Channel::find_departure(bool finalize_counts) {
  if (departure_) return false;
  if (notices_.take(agent_)) {
    departure_ = {CollectiveCall::kGroupDestroy};
  } else if (finalize_counts && is_finalizing(agent_, partner_)) {
    departure_ = {CollectiveCall::kFinalize};
  }
  return departure_.has_value();
}

void Channel::post(const EagerMessage& eager_message, size_t payload_bytes) {
  put(remote_address(&ring_.eager_message),
      bytes_of(eager_message).first(offsetof(EagerMessage, payload) + payload_bytes), remote_.eager_count);
}

void Channel::write(ByteView data, AbortCheck abort_check) {
  for (size_t at = 0; at < data.size(); at += kSlotBytes, ++written_) {
    const size_t slot = written_ % kSlots;
    if (written_ >= kSlots) await(ring_.emptied, written_ - kSlots + 1, abort_check);
    put(remote_address(&ring_.slots[slot]), data.subspan(at, std::min(kSlotBytes, data.size() - at)),
        remote_address(&ring_.filled[slot]));
  }
}

void Channel::read(ByteSpan data, AbortCheck abort_check) {
  for (size_t at = 0; at < data.size(); at += kSlotBytes, ++read_) {
    const size_t slot = read_ % kSlots;
    await(ring_.filled[slot], read_ / kSlots + 1, abort_check);
    std::memcpy(&data[at], ring_.slots[slot].data(), std::min(kSlotBytes, data.size() - at));
    put(remote_.ring, {}, remote_address(&ring_.emptied));
  }
}

void Channel::await(const SignalCounter& counter, uint64_t count, AbortCheck abort_check) {
  const halyard_condition condition = counter.at_least(count);
  agent_.waits().wait_any({&condition, 1}, abort_check, {Activity::kCollective, {&partner_, 1}});
}

void Channel::put(Address target, ByteView data, Address counter) {
  const Signal signal{counter, 1, HALYARD_SIGNAL_ADD};
  agent_.transfers().put(context_, partner_, target, data, &signal, Buffer::kCopied);
}

Address Channel::remote_address(const void* field) const {
  return remote_.ring + (static_cast<const std::byte*>(field) - bytes_of(ring_).data());
}

}  // namespace halyard
