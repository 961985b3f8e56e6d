#include "checkpoint/shard_exchange.h"

namespace halyard::checkpoint {
namespace {

Shard accept_offer(Messenger& messenger, Member sender, BufferPool& landing) {
  Shard shard;
  messenger.receive(sender, Topic::kOffer, writable_bytes_of(shard.label));
  const ErasureCode code = shard.label.state.code;
  const Group& group = messenger.session().group();
  if (!code.is_valid() || shard.label.index < 0 || shard.label.index >= code.shards())
    fail(HALYARD_INTERNAL_ERROR, "rank {} offered a malformed checkpoint shard", group.members().rank_of(sender));
  shard.data = landing.take(shard.label.state.shard_bytes());
  messenger.send(sender, Topic::kAddress, bytes_of(group.arena().address_of(shard.data.bytes().data())));
  return shard;
}

}  // namespace

// Each phase waits only for messages that its peers send in an earlier phase, so no cycle of members can deadlock.
std::vector<Shard> exchange_shards(Messenger& messenger, std::span<const OutgoingShard> outgoing,
                                   std::span<const Member> senders, BufferPool& landing) {
  std::vector<Member> partners(senders.begin(), senders.end());
  for (const OutgoingShard& shard : outgoing) partners.push_back(shard.to);
  messenger.session().check();
  messenger.connect(partners);

  for (const OutgoingShard& shard : outgoing) messenger.send(shard.to, Topic::kOffer, bytes_of(shard.label));
  std::vector<Shard> incoming;
  for (const Member sender : senders) incoming.push_back(accept_offer(messenger, sender, landing));
  for (const OutgoingShard& shard : outgoing) {
    HALYARD_ASSERT(shard.bytes.size() == shard.label.state.shard_bytes());
    Address address;
    messenger.receive(shard.to, Topic::kAddress, writable_bytes_of(address));
    messenger.write(shard.to, address, shard.bytes);
    messenger.send(shard.to, Topic::kLanded, {});
  }
  for (const Member sender : senders) messenger.receive(sender, Topic::kLanded, {});
  return incoming;
}

}  // namespace halyard::checkpoint
