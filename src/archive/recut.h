// Restores a checkpoint that was saved from other blocks. From files, each member reads the parts that touch its own
// block. From the hosts' stores, each part is read by one member, which sends its cells on.
// journal/fields.md has the reasons.
//
// A ghost cell inside the grid gets the value of the cell that it stands for. One beyond the grid's end gets what the
// block at that end had there. So every member gets a window on the array that a job of one rank would have.
// recut_ghosts.h has the exception.
#pragma once

#include "archive/rounds.h"
#include "archive/saved_state.h"

namespace halyard::archive {

// A member's state, and the size of its group.
struct Cut {
  const Layout& layout;
  size_t members;
};

// These two complete "the checkpoint ...". The first is nothing if the part can be restored as it is, and the second
// if it can be cut anew.
std::optional<std::string> difference(const Cut& found, const Cut& wanted);
std::optional<std::string> obstacle_to_recut(const Cut& found, const Cut& wanted);
// What would keep any other cut from going on from that layout, as in "'u' is neither a grid's field nor marked".
std::optional<std::string> obstacle_in(const Layout& layout);
// Throws HALYARD_MISMATCH with such words, and the cure.
[[noreturn]] void refuse_checkpoint(std::string_view words);

// A section in its part. An entry that has bytes and no marks is one with no `section`.
struct Piece {
  std::string_view name;  // the entry's, without what it says of the member's block
  size_t offset = 0;
  size_t bytes = 0;
  std::optional<Section> section;
};
std::vector<Piece> pieces_in(const Layout& layout);
// The same in an order that does not depend on the one in which the entries were added, as far as names tell them
// apart. A piece's *index* in a recut is its place in this.
std::vector<Piece> pieces_by_name(const Layout& layout);

// Gives a part's layout and state to `use`, once it has found no obstacle. Returns false if the part is damaged.
using UsePart = FunctionRef<void(const Layout&, SavedState state)>;
using ReadPart = FunctionRef<bool(size_t member, UsePart use)>;

// Carries messages between two members, in order.
class Courier {
 public:
  static constexpr size_t kMostBytes = 63 * kKiB;

  virtual ~Courier() = default;
  virtual void send(size_t member, ByteView message) = 0;
  // Waits for a message from any of those members, and prefers the first.
  virtual std::pair<size_t, Bytes> receive(std::span<const size_t> members) = 0;
};

// Collective. Fills all of `state` but its gaps, finds their values, and returns whether every part was whole. With a
// `courier`, no part is read twice, and what `read` has shown must last until it is next called.
bool recut(Rounds& rounds, size_t parts, const Layout& layout, ByteSpan state, ReadPart read, GapValues& gaps,
           Courier* courier = nullptr);
// Gives those values to the gaps that have one.
void fill_gaps(const Layout& layout, const GapValues& gaps, ByteSpan state);

// The *gaps* are the bytes of no cell: an array's padding, and the values of marked cells outside the block.
void for_each_gap(const Section& section, FunctionRef<void(size_t offset, size_t bytes)> visit);

}  // namespace halyard::archive
