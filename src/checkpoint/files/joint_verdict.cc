#include "checkpoint/files/joint_verdict.h"

#include <algorithm>
#include <cstring>

#include "base/digest.h"
#include "checkpoint/files/real_files.h"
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
  Disk disk;
  Era era;
  auto operator<=>(const Chapter&) const = default;
};

// Collective. It gives all members' deeds to the files of which some member is unsure. One that all only read has none.
std::map<uint64_t, std::map<Disk, Story>> pool_stories(Group& group, std::span<const FileCase> cases,
                                                       std::span<const FileCase* const> unsure, Disks& disks) {
  std::vector<uint64_t> keys;
  keys.reserve(unsure.size());
  for (const FileCase* each : unsure) keys.push_back(key_of_case(*each));
  std::vector<uint64_t> wanted = keys;
  std::ranges::sort(wanted);
  keys = union_of(group, std::move(keys));
  std::vector<uint64_t> is_written(keys.size());
  std::multimap<size_t, const FileCase*> asked_for;
  for (const FileCase& each : cases) {
    const std::optional<size_t> place = place_in(keys, key_of_case(each));
    if (!place) continue;
    asked_for.emplace(*place, &each);
    for (const auto& [era, deeds] : each.story) is_written[*place] |= deeds.has(~Deeds::kOfReaders);
  }
  reduce_items(group, std::span(is_written), keep_greater);
  std::map<Chapter, const Deeds*> own;
  for (const auto& [place, each] : asked_for)
    if (is_written[place] != 0)
      for (const auto& [era, deeds] : each->story) own[{keys[place], disks.of(each->name), era}] = &deeds;
  std::vector<Chapter> chapters;
  chapters.reserve(own.size());
  for (const auto& [chapter, deeds] : own) chapters.push_back(chapter);
  chapters = union_of(group, std::move(chapters));
  std::vector<Deeds> all(chapters.size());
  for (const auto& [chapter, deeds] : own) all[place_in(chapters, chapter).value_or(0)] = *deeds;
  reduce_items<Deeds>(group, all, [](Deeds& into, const Deeds& from) { into.merge(from); });
  std::map<uint64_t, std::map<Disk, Story>> stories;
  for (size_t at = 0; at < all.size(); ++at)
    if (const auto& [key, disk, era] = chapters[at]; place_in(wanted, key)) stories[key][disk][era] = all[at];
  return stories;
}

}  // namespace

FileHistory::Habits pool_habits(Group* group, FileHistory::Habits own) {
  if (!group || group->members().size() == 1) return own;
  uint64_t lacks_files = own.lacks_files;
  reduce_items(*group, std::span(&lacks_files, 1), keep_greater);
  return {lacks_files != 0, union_of(*group, std::move(own.thinned))};
}

FileDoubts joint_verdict(Group* group, std::span<const FileCase> cases, const Circumstances& circumstances) {
  std::vector<const FileCase*> unsure;
  for (const FileCase& each : cases)
    if (needs_other_ranks(each.story, circumstances.life)) unsure.push_back(&each);
  Disks disks;
  std::map<uint64_t, std::map<Disk, Story>> pooled;
  if (group && group->members().size() > 1) pooled = pool_stories(*group, cases, unsure, disks);
  FileDoubts doubts;
  for (const FileCase* each : unsure) {
    const auto all = pooled.find(key_of_case(*each));
    const std::optional<FileDoubt> doubt = all == pooled.end()
                                               ? verdict({{Disk(), each->story}}, {}, circumstances)
                                               : verdict(all->second, disks.of(each->name), circumstances);
    if (doubt) doubts[each->name] = *doubt;
  }
  return doubts;
}

}  // namespace halyard::checkpoint
