#include "collective/channel.h"

#include "collective/peer_states.h"

namespace halyard {

static_assert(sizeof(EagerMessage) == kCacheLine + EagerMessage::kMaxPayload);

ArgumentCheck EagerMessage::check() const {
  ArgumentCheck check{first_};
  if (!check.all_match())
    copy_bytes(std::span(long_).first(sizeof check.differing), writable_bytes_of(check.differing));
  return check;
}

void EagerMessage::set_check(const ArgumentCheck& check) {
  first_ = check.first;
  if (!check.all_match()) copy_bytes(bytes_of(check.differing), long_);
}

ByteSpan EagerMessage::contents(size_t room, size_t bytes) {
  const ByteSpan last =
      ArgumentCheck{first_}.all_match() ? payload(room).first(bytes) : std::span(long_).first(sizeof first_);
  return {writable_bytes_of(first_).data(), std::to_address(last.end())};
}

void Channel::send_address(ControlExchange& control, const Arena& arena) {
  notices_.offer(control);
  control.send_value(partner_, arena.address_of(memory_));
}

void Channel::receive_address(ControlExchange& control) {
  notices_.accept(control);
  remote_ = control.receive_value<Address>(partner_);
  const Pipe::End end{partner_, remote_ + sizeof(EagerMessage)};
  if (kind_ == kOfTree)
    pipe_.emplace(agent_, context_, memory_ + sizeof(EagerMessage), thresholds::kTreeSlotBytes, end, end);
}

void Channel::find_departure(bool finalize_counts) {
  if (departure_) return;
  if (notices_.take(agent_)) {
    departure_ = {CollectiveCall::kGroupDestroy};
  } else if (finalize_counts && is_finalizing(agent_, partner_)) {
    departure_ = {CollectiveCall::kFinalize};
  }
}

}  // namespace halyard
