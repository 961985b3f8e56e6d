#include "checkpoint/shard_exchange.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "collective/grace_period.h"

namespace halyard::checkpoint {
namespace {

struct Offer {
  ShardLabel shard;
  Label base;
};

struct Answer {
  Address address;
  uint64_t has_base = 0;
};

bool is_base_of(const Offer& offer, const ShardLabel& held) {
  const auto encoding = [](const ShardLabel& label) {
    return std::tuple(label.owner, label.index, label.state.bytes, label.state.code.data, label.state.code.parity);
  };
  return held.state.id == offer.base.id && held.state.checksum == offer.base.checksum &&
         encoding(held) == encoding(offer.shard);
}

Shard accept_offer(Messenger& messenger, Member sender, BufferPool& receive_pool, std::span<const Shard> held) {
  Offer offer;
  messenger.receive(sender, Topic::kOffer, writable_bytes_of(offer));
  Shard shard{offer.shard, {}};
  const ErasureCode code = shard.label.state.code;
  const Group& group = messenger.session().group();
  if (!code.is_valid() || shard.label.index < 0 || shard.label.index >= code.shards())
    fail(HALYARD_INTERNAL_ERROR, "rank {} offered a malformed checkpoint shard", group.members().rank_of(sender));
  shard.data = receive_pool.take(shard.label.state.shard_bytes());
  const auto base = std::ranges::find_if(held, [&](const Shard& each) { return is_base_of(offer, each.label); });
  if (base != held.end()) std::memcpy(shard.data.bytes().data(), base->data.bytes().data(), shard.data.bytes().size());
  const Answer answer{group.arena().address_of(shard.data.bytes().data()), base != held.end()};
  messenger.session().unlanded().from.push_back(sender);
  messenger.send(sender, Topic::kAddress, bytes_of(answer));
  return shard;
}

}  // namespace

// Each phase waits only for messages that its peers send in an earlier phase, so no cycle of members can deadlock.
std::vector<Shard> exchange_shards(Messenger& messenger, std::span<const OutgoingShard> outgoing,
                                   std::span<const Member> senders, BufferPool& receive_pool,
                                   std::span<const Shard> held) {
  messenger.session().check();
  Session::Unlanded& unlanded = messenger.session().unlanded();
  for (const OutgoingShard& shard : outgoing) unlanded.to.push_back(shard.to);
  for (const OutgoingShard& shard : outgoing)
    messenger.send(shard.to, Topic::kOffer, bytes_of(Offer{shard.label, shard.base}));
  std::vector<Shard> incoming;
  for (const Member sender : senders) incoming.push_back(accept_offer(messenger, sender, receive_pool, held));
  for (const OutgoingShard& shard : outgoing) {
    HALYARD_ASSERT(shard.bytes.size() == shard.label.state.shard_bytes());
    Answer answer;
    messenger.receive(shard.to, Topic::kAddress, writable_bytes_of(answer));
    const std::vector<ByteRange> whole{{0, shard.bytes.size()}};
    messenger.write(shard.to, answer.address, shard.bytes, answer.has_base ? shard.changes : whole);
    messenger.send(shard.to, Topic::kLanded, {});
    unlanded.to.erase(unlanded.to.begin());
  }
  for (const Member sender : senders) {
    messenger.receive(sender, Topic::kLanded, {});
    unlanded.from.erase(unlanded.from.begin());
  }
  return incoming;
}

void abandon_exchange(Session& session) {
  for (const Member member : session.unlanded().to)
    completes_without_failure(
        [&] { session.group().agent().messages().send(session.identity(member), session.tag(Topic::kAbandoned), {}); });
}

std::function<bool()> watch_last_writes(Session& session) {
  if (session.unlanded().from.empty()) return nullptr;
  const auto writers = std::make_shared<std::vector<Identity>>();
  for (const Member member : session.unlanded().from) writers->push_back(session.identity(member));
  return [writers, &agent = session.group().agent(), landed = session.tag(Topic::kLanded),
          abandoned = session.tag(Topic::kAbandoned)] {
    std::erase_if(*writers, [&](Identity writer) {
      return agent.messages().take(writer, landed) || agent.messages().take(writer, abandoned) ||
             !agent.view().is_current(writer);
    });
    return writers->empty();
  };
}

}  // namespace halyard::checkpoint
