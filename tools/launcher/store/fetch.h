// Brings one part here: from a host that has it whole, or by decoding the shards of any that answer. It never gives up
// on silence, since a host that was cut off may come back.
#pragma once

#include "launcher/store/holdings.h"

namespace halyard::launcher::store {

class Fetch {
 public:
  Fetch(Context& context, Holdings& holdings, const PartId& part)
      : context_(context), holdings_(holdings), part_(part), progress_at_(context.now) {}

  void handle(Token from, const Offer& offer);
  // With the last blocks, the part is given to the holdings.
  void handle(Token from, Blocks& blocks);
  // Acts on a new version of the record, which may have other members.
  void review();
  // Returns when it should next be called.
  Time poll();

  Time progress_at() const { return progress_at_; }
  // Why the latest attempt failed here, as for a lack of memory. It is tried again.
  const std::string& error() const { return error_; }

 private:
  // The blocks of some stripes, by shard. A shard that has been asked for has an empty entry.
  using Batch = std::map<Shard, std::optional<Bytes>>;

  void search(const record::Saved& saved);
  void forget_source(Shard shard);
  void forget_silent_sources();
  bool has_sources_for(int data) const;
  uint64_t stripes_in_batch() const;
  void ask_for_blocks();
  void decode_batches();

  Context& context_;
  Holdings& holdings_;
  PartId part_;
  Label label_;
  std::map<Shard, Token> sources_;
  int data_ = 1;                       // the code that is being read
  std::map<uint64_t, Batch> batches_;  // by their first stripe
  std::shared_ptr<Blob> blob_;
  Time progress_at_;
  Time search_at_ = kLongAgo;
  Duration patience_ = kFirstRetry;
  std::string error_;
};

}  // namespace halyard::launcher::store
