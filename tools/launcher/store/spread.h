// Gives each holder of one part its shard.
#pragma once

#include <set>

#include "launcher/store/blob.h"
#include "launcher/store/links.h"

namespace halyard::launcher::store {

class Spread {
 public:
  // Unless the part `is_new`, each holder is first asked what it has. Blocks that are as in `base`, which is the rank's
  // part of an earlier checkpoint or null, are not sent to holders that have that.
  Spread(Context& context, Links& links, std::shared_ptr<const Blob> part, record::Serial layout, bool is_new,
         const Blob* base);
  Spread(const Spread&) = delete;
  ~Spread();

  void handle(Token from, const Acknowledgement& acknowledgement);
  // Returns when it should next be called.
  Time poll();

  const Label& label() const { return part_->label(); }
  bool is_done() const;
  // Adds the other hosts that have taken nothing for so long.
  void add_silent_holders(Duration least, std::set<Token>& hosts) const;
  // Whether every holder so far has synced its shard, and if not, why.
  bool on_disk() const { return on_disk_; }
  const std::string& disk_error() const { return disk_error_; }
  // If it is not empty, the spread has been given up.
  const std::string& error() const { return error_; }

 private:
  // A holder takes blocks only in order, and after a loss the sender goes back.
  struct Transfer {
    record::Holder holder;
    uint64_t blocks = 0;
    uint64_t sent = 0;
    uint64_t acknowledged = 0;
    std::deque<std::pair<uint64_t, size_t>> in_flight;  // where each piece ends, and its share of the window
    uint32_t round = 0;
    bool may_send = false;
    bool has_base = true;
    Time progress_at{};
    Time ask_at{};
    Time asked_at{};  // or else, when the spread began
  };

  Duration silence_of(const Transfer& transfer) const;
  Piece empty_piece(const Transfer& transfer) const;
  bool is_unchanged(const Transfer& transfer, uint64_t stripe) const;
  uint64_t most_blocks_in_piece(const Transfer& transfer) const;
  void send_piece(Transfer& transfer);
  void fill_window();

  Context& context_;
  Links& links_;
  std::shared_ptr<const Blob> part_;
  record::Serial layout_;
  std::optional<record::Stamp> base_;
  uint64_t base_bytes_ = 0;
  std::vector<uint64_t> base_digests_;
  std::vector<Transfer> transfers_;
  size_t turn_ = 0;
  size_t in_flight_ = 0;
  bool on_disk_ = true;
  std::string disk_error_;
  std::string error_;
};

}  // namespace halyard::launcher::store
