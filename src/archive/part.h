// A *part* is one member's state in one checkpoint. The same bytes lie in the library's memory file, in the hosts'
// store and in a file:
//
//   | preamble: the layout, under a checksum, padded to a page | the state: each entry's bytes in turn, with no gaps |
//
// If functions save some of the state, a *tail* follows, whose size may change from save to save.
// journal/shared-directory.md has the format.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "archive/inputs.h"
#include "base/box_copy.h"
#include "base/bytes.h"
#include "base/ids.h"

namespace halyard::archive {

// Where the bytes of a grid's field belong. They are a dense array of `extent` cells. An axis that the grid does not
// have has one cell.
struct FieldShape {
  int32_t type = 0;  // a halyard_field_type
  int32_t components = 1;
  int32_t dimensions = 0;
  std::array<int32_t, 3> axes{};                  // from the one that varies fastest in the part to the slowest
  Cells grid_cells{};                             // of the whole grid
  Cells first{};                                  // the global index of the block's first cell
  Cells cells{};                                  // of the block, without ghost cells
  Cells extent{};                                 // of the array, with ghost cells and padding
  Cells origin{};                                 // the index of the block's first cell in the array
  std::array<std::array<int64_t, 2>, 3> ghost{};  // by axis and side

  bool operator==(const FieldShape&) const = default;

  int64_t cell_bytes() const;
  CellBox block() const { return {first, {first[0] + cells[0], first[1] + cells[1], first[2] + cells[2]}}; }
  CellBox block_and_ghosts() const;
  CellBox array() const;
  PlacedLayout layout() const { return PlacedLayout::dense(array(), cell_bytes(), axes); }
};

// What some of an entry's bytes mean, whichever blocks the members have.
struct Section {
  enum class Kind : uint64_t {
    kField,  // an array of that shape
    kCells,  // rows, each with a value for every cell of `boxes`; the shape gives the grid, the block and a value's
             // size
    kAlike,  // bytes that every member holds alike
    // An array of a grid that each of several groups cuts for itself, and all hold alike. The first group has member 0.
    kFirstGroupsField,
    kOtherGroupsField,
  };

  Kind kind{};
  uint64_t bytes = 0;
  FieldShape shape{};
  std::vector<CellBox> boxes{};

  bool operator==(const Section&) const = default;
  bool is_of_groups() const { return kind == Kind::kFirstGroupsField || kind == Kind::kOtherGroupsField; }
  bool is_array() const { return kind == Kind::kField || is_of_groups(); }
  // Whether the numbers fit each other, so that no sum of them overflows and no cell lies outside the bytes.
  bool is_sound() const;
};

// An entry of no bytes whose name begins so says which block the member has in one of its grids.
constexpr std::string_view kBlockFact = "a grid's block of ";
// One whose name begins so gives the shape to which the job had been resized: see checkpoint/saved_shape.h.
constexpr std::string_view kShapeFact = "the job's shape of ";
// One whose name begins so stands for state that functions save, in the tail.
constexpr std::string_view kFunctionsFact = "the functions of ";

struct Entry {
  std::string name;
  uint64_t bytes = 0;
  std::optional<FieldShape> field{};
  bool follows_pointer = false;    // it holds a role, such as "the current level", and not one array
  std::vector<Section> marks{};    // what the program has said of its bytes, in turn
  bool is_of_other_group = false;  // its grid is not cut among the checkpoint's members; a part does not record this
  bool is_compressible = false;    // as format 5 does it; without this only a grid's own field is, and by planes

  // The marks, or the field as one.
  std::vector<Section> described() const {
    return field ? std::vector{Section{Section::Kind::kField, bytes, *field}} : marks;
  }
};

// For each piece of a layout, by its index, the one value that its gaps held, or nothing if it had none. See recut.h.
using GapValues = std::vector<Bytes>;

// By the member that saved them: a member's own notes, or after a recut those of each member with its remainder.
using NotesOfParts = std::map<size_t, Bytes>;

// What a state was computed from, beyond its command. All zeros and no inputs stand for unknown.
struct Provenance {
  JobId job = 0;            // that has saved it
  uint64_t all_inputs = 0;  // a digest of the members' different lists of inputs
  Inputs inputs{};          // this member's
  Inputs former_inputs{};   // those of the other loops whose work its process had done or restored
};

class Layout {
 public:
  // Format 1 listed the entries as they were added, but packed those that follow pointers last, and did not say which
  // those were. Nor had it entries for blocks.
  enum class Order : uint32_t { kAsPacked, kAsAdded };

  explicit Layout(std::vector<Entry> entries = {}, Order order = Order::kAsPacked, std::vector<HostIndex> homes = {});

  // How many of a part's first bytes are enough for `preamble_bytes`, which says how many are enough for `parse`. Both
  // return nothing if the bytes are damaged, too few, or no part.
  static constexpr size_t kHeadBytes = 24;
  static std::optional<size_t> preamble_bytes(ByteView head);
  static std::optional<Layout> parse(ByteView part);

  const std::vector<Entry>& entries() const { return entries_; }
  Order order() const { return order_; }
  // By rank, the hosts by which blocks were dealt to the ranks. Format 4 has added them after the entries. What a
  // preamble lacks there is read as zeros, and what is empty is not written.
  const std::vector<HostIndex>& homes() const { return homes_; }
  // What checkpoint/state/level_watch.h has to say of the time levels at the saved step, or 0. It follows the homes.
  uint64_t turn() const { return turn_.value_or(0); }
  // Only the first call can change the preamble's size.
  void set_turn(uint64_t turn) { turn_ = turn, seal(); }
  // What checkpoint/files/file_notes.h has to say of the program's files. It follows the turn, and sets the preamble's
  // size.
  const Bytes& notes() const { return notes_; }
  void set_notes(Bytes notes) { notes_ = std::move(notes), set_turn(turn()); }
  // It follows the notes, and can change the preamble's size.
  Provenance provenance() const { return provenance_.value_or(Provenance()); }
  void set_provenance(Provenance provenance) { provenance_ = std::move(provenance), turn_ = turn(), seal(); }
  // Whether it has bytes of which only the program knows to which block they belong.
  bool has_unmarked_bytes() const;
  // The names of the entries that begin with kBlockFact, which are in order.
  std::vector<std::string> blocks() const;
  // A part begins with these bytes, and its state follows them at once.
  ByteView preamble() const { return preamble_; }
  size_t state_bytes() const { return state_bytes_; }
  bool has_tail() const;
  // The preamble does not have this. It is the size of one part's tail, or the room for one.
  size_t tail_bytes() const { return tail_bytes_; }
  void set_tail_bytes(size_t bytes) { tail_bytes_ = bytes; }
  size_t part_bytes() const { return preamble_.size() + state_bytes_ + tail_bytes_; }
  uint64_t digest() const;  // of the preamble

 private:
  void seal();

  std::vector<Entry> entries_;
  Order order_;
  std::vector<HostIndex> homes_;
  std::optional<uint64_t> turn_;
  std::optional<Provenance> provenance_;
  Bytes notes_;
  Bytes preamble_;
  size_t state_bytes_ = 0;
  size_t tail_bytes_ = 0;
};

// An upgrade from format 1 cuts a table out after each grid's fields, and leaves an entry of this name. The state is
// right only if so many bytes of the entries before it follow pointers.
std::string name_of_cut(uint64_t pointer_bytes);
inline bool is_name_of_field(std::string_view name) { return name.find(" of the block at ") != std::string_view::npos; }

// Nothing if a state that was saved as `found` can be restored as `wanted`, whose entries may be in another order.
// Otherwise it completes "the checkpoint
// ...", as in "holds u (512 bytes), and this member keeps u (1024 bytes)".
std::optional<std::string> difference(const Layout& found, const Layout& wanted);

}  // namespace halyard::archive
