// Moves shards between members: from owners to holders in a save, and back in a restore.
//
// For each shard the sender offers its label, the receiver answers with the address of a buffer, the sender puts the
// bytes there, and says so once they have landed. No address outlives one exchange, so a recovery has none to renew.
#pragma once

#include "checkpoint/generation.h"
#include "checkpoint/session.h"

namespace halyard::checkpoint {

struct OutgoingShard {
  Member to;
  ShardLabel label;
  ByteView bytes;
  // If the receiver holds the same shard of the state `base`, it starts from a copy of that, and only `changes` are
  // sent.
  Label base{};
  std::vector<ByteRange> changes{};
};

// Sends `outgoing`, and returns one shard from each of `senders`, in buffers from `receive_pool`, an arena's pool.
// `held` are the shards that may serve as bases. The caller holds a Group::UseGuard.
std::vector<Shard> exchange_shards(Messenger& messenger, std::span<const OutgoingShard> outgoing,
                                   std::span<const Member> senders, BufferPool& receive_pool,
                                   std::span<const Shard> held = {});

// For an object that is destroyed after an exchange was interrupted. The first tells the receivers that no more will be
// written, so call it only when this member's writes have landed. The second returns a test of whether every sender has
// finished, said that or failed; or null if none was writing.
void abandon_exchange(Session& session);
std::function<bool()> watch_last_writes(Session& session);

}  // namespace halyard::checkpoint
