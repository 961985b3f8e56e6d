#include "checkpoint/files/joint_verdict.h"

#include <algorithm>
#include <cstring>

#include "base/digest.h"
#include "checkpoint/session/thresholds.h"
#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

uint64_t key_of_case(const FileCase& each) {
  const std::string path = path_of_file(each.name);
  return digest(std::as_bytes(std::span(path)));
}

template <typename Item>
void reduce_items(Group& group, std::span<Item> items, void (*merge)(Item& into, const Item& from)) {
  if (items.empty()) return;
  const auto combine = [](void* into, const void* from, size_t count, void* argument) {
    for (size_t at = 0; at < count * sizeof(Item); at += sizeof(Item)) {
      Item one, other;
      std::memcpy(&one, static_cast<std::byte*>(into) + at, sizeof one);
      std::memcpy(&other, static_cast<const std::byte*>(from) + at, sizeof other);
      (*static_cast<decltype(merge)*>(argument))(one, other);
      std::memcpy(static_cast<std::byte*>(into) + at, &one, sizeof one);
    }
  };
  const ByteSpan bytes = std::as_writable_bytes(items);
  allreduce(group, {CollectiveCall::kAllreduceWith, {items.size(), sizeof(Item)}},
            {sizeof(Item), combine, static_cast<void*>(&merge)}, bytes, bytes);
}

void keep_greater(uint64_t& into, const uint64_t& from) { into = std::max(into, from); }

// Sorted. Each member begins at another place, so that what all have is sent about once.
template <typename Item>
std::vector<Item> union_of(Group& group, std::vector<Item> own) {
  const size_t members = group.members().size();
  std::ranges::sort(own);
  std::rotate(own.begin(), own.begin() + own.size() * group.members().self() / members, own.end());
  std::vector<Item> all;
  for (;;) {
    std::erase_if(own, [&](const Item& each) { return std::ranges::binary_search(all, each); });
    uint64_t most = own.size();
    reduce_items(group, std::span(&most, 1), keep_greater);
    if (most == 0) return all;
    std::vector<Item> share(std::min<uint64_t>(most, std::max(kPooledItemsAtOnce / members, size_t{1})));
    std::copy_n(own.begin(), std::min(own.size(), share.size()), share.begin());
    const auto known = std::ssize(all);
    all.resize(known + share.size() * members);
    allgather(group, std::as_bytes(std::span(share)), std::as_writable_bytes(std::span(all).subspan(known)));
    std::sort(all.begin() + known, all.end());
    std::ranges::inplace_merge(all, all.begin() + known);
    all.erase(std::unique(all.begin(), all.end()), all.end());
  }
}

template <typename Item>
std::optional<size_t> place_in(const std::vector<Item>& sorted, const Item& item) {
  const auto found = std::ranges::lower_bound(sorted, item);
  return found != sorted.end() && *found == item ? std::optional<size_t>(found - sorted.begin()) : std::nullopt;
}

struct Chapter {
  uint64_t key = 0;
  Era era;
  auto operator<=>(const Chapter&) const = default;
};

// Collective. Each of the `unsure` gets all members' deeds. One that all only read needs none.
void pool_stories(Group& group, std::span<const FileCase> cases, std::span<FileCase* const> unsure) {
  std::vector<uint64_t> keys;
  keys.reserve(unsure.size());
  for (const FileCase* each : unsure) keys.push_back(key_of_case(*each));
  keys = union_of(group, std::move(keys));
  std::vector<uint64_t> is_written(keys.size());
  std::multimap<uint64_t, const Story*> asked_for;
  for (const FileCase& each : cases) {
    const std::optional<size_t> place = place_in(keys, key_of_case(each));
    if (!place) continue;
    asked_for.emplace(keys[*place], &each.story);
    for (const auto& [era, deeds] : each.story) is_written[*place] |= deeds.has(~Deeds::kOfReaders);
  }
  reduce_items(group, std::span(is_written), keep_greater);
  std::map<Chapter, const Deeds*> own;
  for (const auto& [key, story] : asked_for)
    if (is_written[place_in(keys, key).value_or(0)] != 0)
      for (const auto& [era, deeds] : *story) own[{key, era}] = &deeds;
  std::vector<Chapter> chapters;
  chapters.reserve(own.size());
  for (const auto& [chapter, deeds] : own) chapters.push_back(chapter);
  chapters = union_of(group, std::move(chapters));
  std::vector<Deeds> all(chapters.size());
  for (const auto& [chapter, deeds] : own) all[place_in(chapters, chapter).value_or(0)] = *deeds;
  reduce_items<Deeds>(group, all, [](Deeds& into, const Deeds& from) { into.merge(from); });
  for (FileCase* each : unsure) {
    const uint64_t key = key_of_case(*each);
    for (auto at = std::ranges::lower_bound(chapters, Chapter{key}); at != chapters.end() && at->key == key; ++at)
      each->story[at->era] = all[at - chapters.begin()];
  }
}

}  // namespace

FileDoubts joint_verdict(Group* group, std::vector<FileCase> cases, const Circumstances& circumstances) {
  std::vector<FileCase*> unsure;
  for (FileCase& each : cases)
    if (needs_other_ranks(each.story, circumstances.life)) unsure.push_back(&each);
  if (group && group->members().size() > 1) pool_stories(*group, cases, unsure);
  FileDoubts doubts;
  for (const FileCase* each : unsure)
    if (const std::optional<FileDoubt> doubt = verdict(each->story, circumstances)) doubts[each->name] = *doubt;
  return doubts;
}

}  // namespace halyard::checkpoint
