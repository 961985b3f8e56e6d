// Brings one part here: from a host that has it whole, or by decoding the shards of any that answer. It never gives up
// on silence, since a host that was cut off may come back.
#pragma once

#include "launcher/store/holdings.h"
#include "launcher/store/links.h"

namespace halyard::launcher::store {

class Fetch {
 public:
  Fetch(Context& context, Holdings& holdings, Links& links, const PartId& part)
      : context_(context),
        holdings_(holdings),
        links_(links),
        part_(part),
        began_at_(context.now),
        progress_at_(context.now) {}

  void handle(Token from, const Offer& offer);
  // With the last blocks, the part is given to the holdings.
  void handle(Token from, Blocks& blocks);
  // Acts on a new version of the record, which may have other members.
  void review();
  // Returns when it should next be called.
  Time poll();

  // When something last moved for which this part is waiting.
  Time progress_at() const { return progress_at_; }
  // Why the latest attempt failed here, as for a lack of memory. It is tried again.
  const std::string& error() const { return error_; }

 private:
  struct Source {
    Token host = kNoToken;
    Time offered_at{};       // most recently
    bool is_silent = false;  // as of the latest search
  };
  struct Asked {
    Token host = kNoToken;
    uint64_t number = 0;
    std::optional<Bytes> bytes;
  };
  // The blocks of some stripes, by shard.
  using Batch = std::map<Shard, Asked>;

  void search(const record::Saved& saved);
  int merit_of(Token host) const;
  void forget_source(Shard shard);
  void forget_silent_sources();
  void forget_lost_questions();
  void note_progress_of_hosts();
  bool has_sources_for(int data) const;
  void size_batches();
  void ask_for_blocks();
  void decode_batches();

  Context& context_;
  Holdings& holdings_;
  Links& links_;
  PartId part_;
  Label label_;
  std::map<Shard, Source> sources_;
  std::map<Token, uint64_t> searched_;  // a question to each, whose answer shows that it has read a search
  int data_ = 1;                        // the code that is being read
  uint64_t stripes_in_batch_ = 1;       // of each of these, but for the part's last
  std::map<uint64_t, Batch> batches_;   // by their first stripe
  std::shared_ptr<Blob> blob_;
  Token searched_up_to_ = kNoToken;  // among all the members
  Time began_at_;
  Time progress_at_;
  Time searched_at_ = kLongAgo;
  Time search_at_ = kLongAgo;
  Duration patience_ = kFirstRetry;
  std::string error_;
};

}  // namespace halyard::launcher::store
