// The program's memory that makes up one member's state.
#pragma once

#include <memory>
#include <vector>

#include "archive/part.h"
#include "base/function_ref.h"
#include "checkpoint/state/field_codec.h"
#include "checkpoint/state/state_functions.h"
#include "checkpoint/state/tracked_memory.h"

namespace halyard::checkpoint {

class KeptMemory {
 public:
  // The pieces of an array that is not contiguous are added as several `spans` under one name. A field's are of one
  // size.
  void add(std::string_view name, std::vector<ByteSpan> spans, std::optional<archive::FieldShape> field = {},
           bool is_of_other_group = false);
  // `pointer` is the address of a pointer variable, which is read at each copy. So is the array's size, with a
  // `measure`.
  using Measure = size_t (*)(const void* pointer);
  void add_pointer(std::string_view name, const void* pointer, size_t bytes, Measure measure = nullptr);
  // Its entry has no bytes. Nothing here but `functions` saves or restores it.
  void add_functions(StateFunctions::Pair pair);
  StateFunctions& functions() { return functions_; }
  // As in TimeLevels. `end_choices` clears them all.
  void add_choice(std::shared_ptr<bool> is_chosen) { choices_.push_back(std::move(is_chosen)); }
  void end_choices() const {
    for (const std::shared_ptr<bool>& is_chosen : choices_) *is_chosen = false;
  }
  // From now on that entry is copied only where a change has been noted.
  void track(std::string_view name);
  // That entry, or else every one so far, holds zeros when the loop starts afresh.
  void mark_empty(std::optional<std::string_view> name);
  void clear_empty_entries();
  void mark_repeatable() { is_marked_repeatable_ = true; }
  // It is marked so, or is all empty.
  bool has_repeatable_start() const;
  // Says what the entry's next bytes are. A section that is held alike takes all the rest.
  void mark(std::string_view name, archive::Section section);
  // Throws if an entry's marks end before it does.
  void require_whole_marks() const;
  // Throws unless `range` lies within a tracked entry.
  void note_change(ByteView range);
  // No earlier copy can be relied on any more.
  void note_change_of_all();

  // In the order in which they are packed.
  std::vector<archive::Entry> entries() const;
  bool contains(const std::byte* address) const;
  // Whether some entry overlaps `memory`. One that follows a pointer counts where it is now, and where it was added.
  bool overlaps(ByteView memory) const;

  // `check` runs between the slices of a long copy, and may end it.
  void copy_to(ByteSpan state, Generation& its_generation, FunctionRef<void()> check);
  // As `copy_to`, but the fields that can be compressed are, and follow the rest. Returns how much of `state` that has
  // taken, which is less than all, or nothing if it would not be. A copy of one kind cannot be updated by the other.
  // `before_strip` is told how much has been taken so far.
  std::optional<size_t> compress_to(ByteSpan state, Generation& its_generation, FunctionRef<void()> check,
                                    FunctionRef<void(size_t)> before_strip);
  // From now on large fields take a third fewer bytes, for twice the time. So they do after a restore of such a copy.
  void compress_thoroughly() { is_thorough_ = true; }
  // Takes either kind. Throws if two pointers lead to one array, which cannot hold what was saved for both.
  void copy_from(ByteView state, FunctionRef<void()> check);
  // The same for a state whose entries lie, and are coded, as in `saved`. Those of one name are taken in turn.
  void copy_from(ByteView state, const archive::Layout& saved, FunctionRef<void()> check);
  // Gives a state that has been cut anew the `saved` values of its gaps, or else what the memory now has in them.
  void fill_gaps(ByteSpan state, const archive::Layout& layout, const archive::GapValues& saved) const;
  // Where each entry begins, or none if any follows a pointer.
  std::vector<ByteView> fixed_arrays() const;
  // One for each entry. An array that a pointer has been seen to lead to is compared by that role alone, since a
  // restart may rightly give it another. Its own digest is then 0.
  std::vector<uint64_t> digests();

 private:
  struct Kept {
    archive::Entry entry;
    std::vector<ByteSpan> spans;
    const void* pointer = nullptr;  // if it is set, it says where the one span begins now
    Measure measure = nullptr;
    std::optional<TrackedMemory> tracked{};
    bool has_had_role = false;
    bool starts_empty = false;
    std::optional<FieldCodec> codec{};
    uint64_t coded_digest = 0;  // of its latest compressed copy
    bool is_unchanged = false;  // in that copy
  };

  enum class Entries : uint8_t { kAll, kUncompressed };

  void choose_codec(Kept& kept);
  void use_codec(Kept& kept, const std::optional<FieldCodec>& codec);
  // Moves each entry to its place. That sorts `places`.
  void move_entries(std::span<uint32_t> places);
  Kept& named(std::string_view name, const char* verb);
  size_t bytes_of_entries(Entries which) const;
  void copy_entries(Entries which, ByteSpan state, Generation& its_generation, FunctionRef<void()> check);
  void decompress(ByteView state, FunctionRef<void()> check);
  void for_each_span(Entries which, FunctionRef<void(ByteSpan span, const Kept& kept)> visit) const;
  void for_each_slice(Entries which, FunctionRef<void()> check,
                      FunctionRef<void(ByteSpan slice, size_t offset, const Kept& kept)> visit) const;

  // Those that follow pointers come last, and so are restored last. A pointer may lead to an array that is also kept by
  // its address, such as a grid's field, and that array must then get the contents of the pointer's role.
  std::vector<Kept> kept_;
  StateFunctions functions_;
  bool is_marked_repeatable_ = false;
  std::vector<std::shared_ptr<bool>> choices_;
  std::vector<uint32_t> coded_;  // the indices of those that have a codec, in the order of the next compressed copy
  bool is_thorough_ = false;
  Generation generation_ = 1;  // of the next copy
};

}  // namespace halyard::checkpoint
