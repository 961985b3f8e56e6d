#include "checkpoint/files/saved_history.h"

#include <algorithm>
#include <cstddef>

#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::checkpoint {

namespace {

// The first layout began with its tick instead. It had one flag for all forms, no folder, and nothing of links.
constexpr uint64_t kSecondLayout = UINT64_MAX;

Deeds deeds_of_first_layout(archive::ValueReader& reader) {
  const auto words = reader.get<std::array<std::byte, offsetof(Deeds, linked_write_tick)>>();
  Deeds deeds;
  std::ranges::copy(words, writable_bytes_of(deeds).begin());
  if (deeds.first_read) deeds.marks |= Deeds::kReadNothing;  // it may have
  return deeds;
}

}  // namespace

uint64_t form_of_name(std::string name) {
  std::erase_if(name, [](char letter) { return letter >= '0' && letter <= '9'; });
  return digest(std::as_bytes(std::span(name)));
}

void SavedHistory::merge(SavedHistory other) {
  tick = std::max(tick, other.tick);
  lacks_files |= other.lacks_files;
  thinned.merge(other.thinned);
  if (start.machine == 0) start = other.start;
  if (folder == 0) folder = other.folder;
  inputs.merge(other.inputs);
  files.merge(other.files);
  for (const auto& [name, theirs] : other.files) {  // those that both have
    File& file = files.at(name);
    const WatchNote own = file.note;
    if (theirs.note.tick() > own.tick()) file.note = theirs.note;
    file.note.marks = own.marks | theirs.note.marks;
    file.note.whole_tick = std::max(own.whole_tick, theirs.note.whole_tick);
    file.note.update_tick = std::max(own.update_tick, theirs.note.update_tick);
    for (const auto& [era, deeds] : theirs.story) file.story[era].merge(deeds);
  }
}

std::string SavedHistory::encode() const {
  std::string bytes;
  const auto put = [&]<typename Value>(const Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
  };
  put(std::array<uint64_t, 4>{kSecondLayout, tick, lacks_files, folder});
  put(uint64_t{thinned.size()});
  for (const uint64_t form : thinned) put(form);
  put(start);
  put(uint64_t{inputs.size()});
  for (const auto& [key, version] : inputs) put(std::array{key, version});
  put(uint64_t{files.size()});
  for (const auto& [name, file] : files) {
    put(uint64_t{name.size()});
    bytes += name;
    put(file.note);
    put(uint64_t{file.story.size()});
    for (const auto& [era, deeds] : file.story) {
      put(era);
      put(deeds);
    }
  }
  return bytes;
}

std::optional<SavedHistory> SavedHistory::decode(const std::string& bytes) {
  archive::ValueReader reader(std::as_bytes(std::span(bytes)));
  const auto for_each_item = [&](auto get_item) {
    for (auto left = reader.get<uint64_t>(); left > 0 && !reader.has_overrun(); --left) get_item();
  };
  const auto first = reader.get<uint64_t>();
  const bool is_first_layout = first != kSecondLayout;
  SavedHistory saved{.tick = is_first_layout ? first : reader.get<uint64_t>()};
  saved.lacks_files = reader.get<uint64_t>() != 0;
  const bool thins_all = is_first_layout && reader.get<uint64_t>() != 0;
  if (!is_first_layout) saved.folder = reader.get<uint64_t>();
  if (!is_first_layout) for_each_item([&] { saved.thinned.insert(reader.get<uint64_t>()); });
  saved.start = reader.get<WorkStart>();
  for_each_item([&] {
    const auto [key, version] = reader.get<std::array<uint64_t, 2>>();
    saved.inputs[key] = version;
  });
  for_each_item([&] {
    const std::string name = reader.get_text();
    if (thins_all) saved.thinned.insert(form_of_name(name));
    File& file = saved.files[name];
    file.note = reader.get<WatchNote>();
    for_each_item([&] {
      Deeds& deeds = file.story[reader.get<Era>()];
      deeds = is_first_layout ? deeds_of_first_layout(reader) : reader.get<Deeds>();
    });
  });
  if (reader.has_overrun()) return std::nullopt;
  return saved;
}

SavedHistory SavedHistory::of_old_notes(const std::map<std::string, FileNote>& notes) {
  using enum FileNote::Kind;
  SavedHistory saved{.tick = 2};
  for (const auto& [name, old] : notes) {
    if (old.kind < kFlushed || name == kNameOfStandardOutput || name == kNameOfPipesToChildren) continue;
    const bool is_whole = old.kind >= kWhole;
    WatchNote& note = saved.files[name].note;
    note = {.stamp = {.inode = std::max<uint64_t>(old.inode, 1), .length = old.end.length},
            .whole_tick = 1,
            .update_tick = is_whole || old.is_changed == 0 ? 0U : 2U,
            .machine = old.machine};
    if (old.is_changed != 0 || old.kind == kLost) note.marks |= WatchNote::kChangedInLoop;
    if (old.kind < kOfSteps) note.marks |= WatchNote::kOpen;
    if (old.kind == kUnflushed) note.marks |= WatchNote::kUnflushed;
    if (old.kind == kWhole && old.is_at_end != 0) saved.thinned.insert(form_of_name(name));
  }
  return saved;
}

}  // namespace halyard::checkpoint
