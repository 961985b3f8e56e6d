#include "checkpoint/state/kept_memory.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "archive/recut.h"
#include "base/bulk_digest.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/nontemporal_copy.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

bool overlap(ByteView one, ByteView other) {
  const std::less<> before;
  return !one.empty() && !other.empty() && before(one.data(), other.data() + other.size()) &&
         before(other.data(), one.data() + one.size());
}

bool lies_within(ByteView inner, ByteView outer) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(inner.data()) - reinterpret_cast<uintptr_t>(outer.data());
  return offset <= outer.size() && inner.size() <= outer.size() - offset;
}

void copy_out(std::byte* to, ByteView from) {
  const size_t head = from.size() < kUncachedCopyBytes ? from.size() : -reinterpret_cast<uintptr_t>(to) % kCacheLine;
  std::memcpy(to, from.data(), head);
  if (head < from.size()) nontemporal_copy(to + head, from.subspan(head));
}

ByteSpan follow(const void* pointer, KeptMemory::Measure measure, const archive::Entry& entry) {
  std::byte* first = nullptr;
  std::memcpy(&first, pointer, sizeof first);
  if (entry.bytes > 0 && !first) fail(HALYARD_INVALID_ARGUMENT, "the pointer to '{}' is NULL", entry.name);
  if (first && measure && measure(pointer) != entry.bytes)
    fail(HALYARD_INVALID_ARGUMENT,
         "'{}' is no longer a contiguous array of {} bytes, as it was when it was added; give it its greatest size "
         "from the start",
         entry.name, entry.bytes);
  return {first, entry.bytes};
}

uint64_t unmarked_bytes(const archive::Entry& entry) {
  uint64_t bytes = entry.bytes;
  for (const archive::Section& section : entry.described()) bytes -= section.bytes;
  return bytes;
}

}  // namespace

void KeptMemory::add(std::string_view name, std::vector<ByteSpan> spans, std::optional<archive::FieldShape> field,
                     bool is_of_other_group) {
  archive::Entry entry{.name = std::string(name), .field = field, .is_of_other_group = is_of_other_group};
  for (const ByteSpan span : spans) entry.bytes += span.size();
  const auto place = std::ranges::find_if(kept_, &Kept::pointer);
  choose_codec(*kept_.insert(place, {.entry = std::move(entry), .spans = std::move(spans)}));
}

// Copying only the changes of a tracked entry costs less than compressing it. A pointer's must be restored last.
void KeptMemory::choose_codec(Kept& kept) {
  kept.entry.is_compressible = !kept.tracked && !kept.pointer;
  use_codec(kept, FieldCodec::of(kept.entry));
  kept.entry.is_compressible = kept.codec.has_value();
}

void KeptMemory::use_codec(Kept& kept, const std::optional<FieldCodec>& codec) {
  const auto index = static_cast<uint32_t>(&kept - kept_.data());
  if (codec && !kept.codec) coded_.push_back(index);
  if (!codec) std::erase(coded_, index);
  kept.codec = codec;
}

void KeptMemory::add_pointer(std::string_view name, const void* pointer, size_t bytes, Measure measure) {
  const archive::Entry entry{.name = std::string(name), .bytes = bytes, .follows_pointer = true};
  kept_.push_back({entry, {follow(pointer, measure, entry)}, pointer, measure});
}

void KeptMemory::add_functions(StateFunctions::Pair pair) {
  const std::string name = fmt::format("{}'{}'", archive::kFunctionsFact, pair.name);
  functions_.add(std::move(pair));
  add(name, {});
}

KeptMemory::Kept& KeptMemory::named(std::string_view name, const char* verb) {
  const auto has_name = [&](const Kept& kept) { return kept.entry.name == name; };
  if (const auto count = std::ranges::count_if(kept_, has_name); count != 1)
    fail(HALYARD_INVALID_ARGUMENT, "the checkpoint has {} entries called '{}'; add one, and then {} it", count, name,
         verb);
  return *std::ranges::find_if(kept_, has_name);
}

void KeptMemory::mark(std::string_view name, archive::Section section) {
  Kept& kept = named(name, "mark");
  archive::Entry& entry = kept.entry;
  const uint64_t left = unmarked_bytes(entry);
  if (section.kind == archive::Section::Kind::kAlike) section.bytes = left;
  if (section.bytes > left)
    fail(HALYARD_INVALID_ARGUMENT, "the mark is for {} bytes, and '{}' has {} that are not marked yet", section.bytes,
         name, left);
  entry.marks.push_back(std::move(section));
  choose_codec(kept);
}

void KeptMemory::mark_empty(std::optional<std::string_view> name) {
  if (name) named(*name, "mark").starts_empty = true;
  for (Kept& kept : kept_) kept.starts_empty |= !name && !kept.entry.name.starts_with(archive::kFunctionsFact);
}

void KeptMemory::clear_empty_entries() {
  if (std::ranges::none_of(kept_, &Kept::starts_empty)) return;
  for_each_span(Entries::kAll, [](ByteSpan span, const Kept& kept) {
    if (kept.starts_empty) std::ranges::fill(span, std::byte{0});
  });
}

bool KeptMemory::has_repeatable_start() const {
  return is_marked_repeatable_ || (!kept_.empty() && std::ranges::all_of(kept_, &Kept::starts_empty));
}

void KeptMemory::require_whole_marks() const {
  for (const Kept& kept : kept_)
    if (const uint64_t left = unmarked_bytes(kept.entry); left > 0 && !kept.entry.marks.empty())
      fail(HALYARD_INVALID_ARGUMENT, "the marks of '{}' leave out its last {} bytes; mark all of it, or none",
           kept.entry.name, left);
}

void KeptMemory::fill_gaps(ByteSpan state, const archive::Layout& layout, const archive::GapValues& saved) const {
  const ByteSpan whole = state;
  for (const Kept& kept : kept_) {
    for (size_t start = 0; const archive::Section& section : kept.entry.described()) {
      archive::for_each_gap(section, [&](size_t offset, size_t bytes) {
        const size_t span_bytes = kept.spans[0].size();  // which all an entry's spans have
        for (size_t at = start + offset, end = at + bytes, count = 0; at < end; at += count) {
          const ByteView span =
              kept.pointer ? follow(kept.pointer, kept.measure, kept.entry) : kept.spans[at / span_bytes];
          count = std::min(end - at, span_bytes - at % span_bytes);
          copy_bytes(span.subspan(at % span_bytes, count), state.subspan(at));
        }
      });
      start += section.bytes;
    }
    state = state.subspan(kept.entry.bytes);
  }
  archive::fill_gaps(layout, saved, whole);
}

std::vector<ByteView> KeptMemory::fixed_arrays() const {
  std::multimap<std::string_view, ByteView> by_name;  // since a restart may add them in another order
  for (const Kept& kept : kept_) {
    if (kept.pointer) return {};
    if (!kept.spans.empty()) by_name.emplace(kept.entry.name, kept.spans[0]);
  }
  std::vector<ByteView> arrays;
  arrays.reserve(by_name.size());
  for (const auto& [name, array] : by_name) arrays.push_back(array);
  return arrays;
}

void KeptMemory::track(std::string_view name) {
  Kept& kept = named(name, "track");
  if (kept.pointer || kept.entry.field || kept.spans.size() != 1)
    fail(HALYARD_INVALID_ARGUMENT, "'{}' cannot be tracked; add it with halyard_checkpoint_add", name);
  kept.tracked.emplace(kept.entry.name, kept.spans[0], generation_);
  choose_codec(kept);
}

void KeptMemory::note_change(ByteView range) {
  const auto holds_range = [&](const Kept& kept) { return kept.tracked && lies_within(range, kept.spans[0]); };
  if (!range.empty() && std::ranges::none_of(kept_, holds_range))
    fail(HALYARD_INVALID_ARGUMENT, "the {} bytes that have changed must lie within one entry that is tracked",
         range.size());
  for (Kept& kept : kept_)
    if (kept.tracked) kept.tracked->note_change(range, generation_);
}

void KeptMemory::note_change_of_all() {
  for (Kept& kept : kept_)
    if (kept.tracked) kept.tracked->note_change(kept.spans[0], generation_);
}

std::vector<archive::Entry> KeptMemory::entries() const {
  std::vector<archive::Entry> entries(kept_.size());
  std::ranges::transform(kept_, entries.begin(), &Kept::entry);
  return entries;
}

bool KeptMemory::contains(const std::byte* address) const {
  bool does = false;
  for_each_span(Entries::kAll, [&](ByteSpan span, const Kept&) { does |= overlap(span, {address, 1}); });
  return does;
}

bool KeptMemory::overlaps(ByteView memory) const {
  bool does = false;
  for_each_span(Entries::kAll, [&](ByteSpan span, const Kept&) { does |= overlap(span, memory); });
  for (const Kept& kept : kept_) does |= kept.pointer && overlap(kept.spans[0], memory);
  return does;
}

size_t KeptMemory::bytes_of_entries(Entries which) const {
  size_t bytes = 0;
  for (const Kept& kept : kept_) bytes += which == Entries::kAll || !kept.codec ? kept.entry.bytes : 0;
  return bytes;
}

void KeptMemory::copy_to(ByteSpan state, Generation& its_generation, FunctionRef<void()> check) {
  copy_entries(Entries::kAll, state, its_generation, check);
}

// The store sends only what differs from the same place in the save before. So what is not compressed comes first, then
// the order of the fields, and then those that have not been changing.
std::optional<size_t> KeptMemory::compress_to(ByteSpan state, Generation& its_generation, FunctionRef<void()> check,
                                              FunctionRef<void(size_t)> before_strip) {
  ByteSpan room = state.subspan(bytes_of_entries(Entries::kUncompressed));
  const ByteView order = std::as_bytes(std::span(coded_));
  if (order.empty()) return std::nullopt;
  const auto prepare = [&] { check(), before_strip(state.size() - room.size()); };
  prepare();
  copy_bytes(order, room);
  room = room.subspan(order.size());
  FieldCodec::Copy copy{is_thorough_};
  for (const uint32_t index : coded_) {
    Kept& kept = kept_[index];
    const std::byte* start = room.data();
    if (!kept.codec.value().encode(kept.spans, room, copy, prepare)) return std::nullopt;
    const uint64_t sum = bulk_digest({start, room.data()});
    kept.is_unchanged = std::exchange(kept.coded_digest, sum) == sum;
  }
  std::stable_partition(coded_.begin(), coded_.end(), [&](uint32_t index) { return kept_[index].is_unchanged; });
  copy_entries(Entries::kUncompressed, state, its_generation, check);
  return state.size() - room.size();
}

void KeptMemory::copy_entries(Entries which, ByteSpan state, Generation& its_generation, FunctionRef<void()> check) {
  for_each_slice(which, check, [&](ByteSpan slice, size_t at, const Kept& kept) {
    if (kept.tracked)
      kept.tracked->update(slice, state.subspan(at), its_generation);
    else
      copy_out(&state[at], slice);
  });
  its_generation = generation_++;
}

void KeptMemory::decompress(ByteView state, FunctionRef<void()> check) {
  std::vector<uint32_t> order(coded_.size());
  const ByteSpan listed = std::as_writable_bytes(std::span(order));
  const size_t start = bytes_of_entries(Entries::kUncompressed);
  if (state.size() <= start + listed.size()) fail(HALYARD_MISMATCH, "the checkpoint is shorter than the state");
  copy_bytes(state.subspan(start, listed.size()), listed);
  if (!std::ranges::is_permutation(order, coded_)) fail(HALYARD_MISMATCH, "the checkpoint has other fields compressed");
  coded_ = order;
  ByteView rest = state.subspan(start + listed.size());
  FieldCodec::Copy copy{is_thorough_};
  for (const uint32_t index : coded_) {
    const Kept& kept = kept_[index];
    if (kept.pointer)
      fail(HALYARD_MISMATCH, "'{}' was saved as an array, and is now added as a pointer", kept.entry.name);
    kept.codec.value().decode(kept.spans, rest, copy, check);
  }
  is_thorough_ = copy.is_thorough;
}

void KeptMemory::copy_from(ByteView state, FunctionRef<void()> check) {
  const Entries which = state.size() < bytes_of_entries(Entries::kAll) ? Entries::kUncompressed : Entries::kAll;
  if (which == Entries::kUncompressed) decompress(state, check);
  for_each_slice(which, check,
                 [&](ByteSpan slice, size_t at, const Kept&) { std::memcpy(slice.data(), &state[at], slice.size()); });
  std::vector<std::pair<ByteView, size_t>> followed;
  size_t offset = 0;
  for_each_span(which, [&](ByteSpan span, const Kept& kept) {
    for (const auto& [earlier, at] : followed)
      if (overlap(earlier, span) && std::memcmp(earlier.data(), &state[at], earlier.size()) != 0)
        fail(HALYARD_INVALID_ARGUMENT,
             "two pointers given to halyard_checkpoint_add_pointer lead to one array, so both cannot be restored; "
             "give each an array of its own before the restore");
    if (kept.pointer) followed.emplace_back(span, offset);
    offset += span.size();
  });
}

void KeptMemory::copy_from(ByteView state, const archive::Layout& saved, FunctionRef<void()> check) {
  std::multimap<std::string, uint32_t> unplaced;
  for (uint32_t index = 0; const Kept& kept : kept_) unplaced.emplace(kept.entry.name, index++);
  std::vector<uint32_t> there(kept_.size()), back;
  for (const archive::Entry& entry : saved.entries()) {
    if (!unplaced.contains(entry.name)) continue;  // it only names a block
    back.push_back(unplaced.extract(unplaced.lower_bound(entry.name)).mapped());
    there[back.back()] = back.size() - 1;
    use_codec(kept_[back.back()], FieldCodec::of(entry));
  }
  HALYARD_ASSERT(unplaced.empty());
  move_entries(there);
  const auto undo = [&] {
    move_entries(back);
    for (Kept& kept : kept_) choose_codec(kept);
  };
  try {
    copy_from(state, check);
  } catch (const std::exception&) {
    undo();
    throw;
  }
  undo();
}

void KeptMemory::move_entries(std::span<uint32_t> places) {
  for (uint32_t& index : coded_) index = places[index];
  for (uint32_t index = 0; index < places.size(); ++index) {
    while (places[index] != index) {
      const uint32_t place = places[index];
      std::swap(kept_[index], kept_[place]);
      std::swap(places[index], places[place]);
    }
  }
}

std::vector<uint64_t> KeptMemory::digests() {
  std::vector<uint64_t> digests;
  for (Kept& kept : kept_) {
    uint64_t sum = 0;
    for (const ByteSpan span : kept.spans) {
      sum = mix(sum, bulk_digest(kept.pointer ? follow(kept.pointer, kept.measure, kept.entry) : span));
      for (const Kept& role : kept_)
        kept.has_had_role |=
            !kept.pointer && role.pointer && overlap(span, follow(role.pointer, role.measure, role.entry));
    }
    digests.push_back(kept.has_had_role ? 0 : sum);
  }
  return digests;
}

void KeptMemory::for_each_span(Entries which, FunctionRef<void(ByteSpan, const Kept&)> visit) const {
  for (const Kept& kept : kept_)
    if (which == Entries::kAll || !kept.codec)
      for (const ByteSpan span : kept.spans)
        visit(kept.pointer ? follow(kept.pointer, kept.measure, kept.entry) : span, kept);
}

void KeptMemory::for_each_slice(Entries which, FunctionRef<void()> check,
                                FunctionRef<void(ByteSpan, size_t, const Kept&)> visit) const {
  size_t done = 0;
  for_each_span(which, [&](ByteSpan rest, const Kept& kept) {
    while (!rest.empty()) {
      if (done > 0 && done % kCopySliceBytes == 0) check();
      const size_t bytes = std::min(rest.size(), kCopySliceBytes - done % kCopySliceBytes);
      visit(rest.first(bytes), std::exchange(done, done + bytes), kept);
      rest = rest.subspan(bytes);
    }
  });
}

}  // namespace halyard::checkpoint
