// A recut in which each part is fetched and decoded once. Its reader sends every member an *excerpt* of each piece: a
// small section with only the cells in that member's reach.
//
// A receiver grants each reader a few messages at a time, so its mailbox stays small and nobody waits in a send.
#pragma once

#include <map>

#include "archive/recut_cells.h"

namespace halyard::archive {

struct OpenPart {
  size_t number = 0;
  const Layout* layout = nullptr;
  SavedState state;
};

class Dealer {
 public:
  // Collective.
  Dealer(Rounds& rounds, Courier& courier, size_t parts, const std::vector<Piece>& own_pieces);

  // Collective. Deals `part` out, unless it is null, and takes what the members `readers` deal to this one.
  void deal(OpenPart* part, std::span<const size_t> readers, RecutTarget& target);

 private:
  // The last byte of a message.
  enum class Word : uint8_t { kBlocks, kGrant, kSome, kRest, kEnd, kThanks };
  struct Peer {
    bool gives = false;  // until its kEnd
    bool takes = false;  // until its kThanks
    size_t credit = 0;   // the messages that it will take
    size_t used = 0;     // those that it has sent
    Bytes unfinished;    // an excerpt of which only some has come
    Bytes blocks;        // as `own_blocks_`; they come before its first grant
    bool has_granted = false;
  };

  void ask(size_t reader);
  bool has_same_block(size_t member, size_t index, const Piece& found);
  void deal_piece(size_t member, size_t index, SavedPiece saved, bool gives_alike);
  void deal_box(size_t member, size_t index, SavedPiece saved, const CellBox& box);
  void send_excerpt(size_t member, size_t index, const Section& section, size_t offset,
                    FunctionRef<void(ByteSpan)> fill);
  void say(size_t member, Word word, uint8_t count = 0);
  void hear();
  void take_excerpt(Bytes excerpt);

  Courier& courier_;
  const size_t self_;
  const size_t parts_;
  std::vector<CellBox> reaches_;      // of every member
  std::vector<uint64_t> own_blocks_;  // a digest of each piece's block

  // These are for one deal.
  RecutTarget* target_ = nullptr;
  bool is_same_block_ = false;  // the piece that is being sent is of the receiver's own block
  std::map<size_t, Peer> peers_;
  std::vector<size_t> awaited_;  // those that have more to say, the longest unheard first
  uint8_t half_window_ = 0;
  Bytes message_;
};

}  // namespace halyard::archive
