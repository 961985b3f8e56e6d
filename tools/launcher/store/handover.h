// A host that leaves gives one that stays, its *heir*, each file on its disk of which the catalog does not take care:
// other jobs' checkpoints, other branches, and shards of what is not whole here. They go as they are, with their
// receipts and the disk's notes, so the heir's disk then stands for both. Nobody has to judge whose work they are.
#pragma once

#include "launcher/store/holdings.h"

namespace halyard::launcher::store {

class Handover {
 public:
  Handover(Context& context, Holdings& holdings) : context_(context), holdings_(holdings) {}

  // Acts on a new version of the record, after the holdings have.
  void review();
  void handle(Token from, const HandedFile& piece);
  void handle(Token from, const Taken& taken);
  // Its disk is slow, and gets on.
  void note_progress(Token host) { heard_at_ = host == heir_ ? context_.now : heard_at_; }
  // Returns when it should next be called.
  Time poll();
  void add_to(record::StoreReport& report) const;

 private:
  // What a leaving host has sent here.
  struct Incoming {
    uint32_t attempt = 0;
    std::shared_ptr<Blob> partial;
    std::vector<ShardId> taken;
    std::string error;
  };

  bool is_in_catalogs_care(const CheckpointId& id) const;
  void read_notes();
  void list_files();
  Token next_heir() const;
  void send(bool with_blocks);
  void skip_unreadable();
  void finish_file();
  void give_up_heir(const std::string& why);
  uint64_t take(const HandedFile& piece, Incoming& incoming);

  Context& context_;
  Holdings& holdings_;

  bool is_leaving_ = false;
  HostIndex index_ = kNoHost;     // the last that this host has had
  bool has_files_ = false;        // while it stays
  std::deque<HandedFile> queue_;  // the notes, shards, receipts and tenants; the first is on its way
  std::optional<std::map<std::string, Bytes>> notes_;  // as they were when it began to leave
  std::set<Bytes> handed_;                             // to `heir_`
  Token heir_ = kNoToken;
  std::set<Token> unfit_;  // those that have been tried
  uint32_t attempt_ = 0;
  uint64_t number_ = 0;
  Time heard_at_{};
  Time ask_at_ = kLongAgo;
  std::string refusal_;  // the latest heir's
  std::string error_;    // why the files cannot be handed on

  std::map<Token, Incoming> incoming_;
};

}  // namespace halyard::launcher::store
