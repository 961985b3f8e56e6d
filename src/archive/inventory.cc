#include "archive/inventory.h"

#include <algorithm>
#include <memory>

#include "archive/durable_files.h"
#include "archive/gated_folder.h"
#include "archive/names.h"
#include "base/assert.h"
#include "base/digest.h"

namespace halyard::archive {

Inventory Inventory::of(const std::filesystem::path& object) {
  Inventory inventory;
  inventory.committed = ids_among(list_privately(member_folder(object, 0)), kMarkSuffix);
  for (const CheckpointId& id : ids_among(list_privately(object), kManifestSuffix))
    if (std::ranges::count(inventory.committed, id) == 0)
      (read_manifest(object, id) ? inventory.committed : inventory.torn).push_back(id);
  std::ranges::sort(inventory.committed, std::greater());
  return inventory;
}

uint64_t highest_run(const std::filesystem::path& object) {
  uint64_t run = 0;
  for (const std::filesystem::path& folder : {object, member_folder(object, 0)}) {
    const std::vector<std::string> names = list_privately(folder);
    for (const std::string_view kind : {kGate, kNoGate})
      for (const Ticket& gate : Ticket::among(names, kind)) run = std::max(run, gate.number);
    for (const std::string_view suffix : {kManifestSuffix, kMarkSuffix})
      for (const CheckpointId& id : ids_among(names, suffix)) run = std::max(run, id.run);
  }
  return run;
}

std::optional<Manifest> read_manifest(const std::filesystem::path& object, const CheckpointId& id) {
  const Fd file = open_if_there(object / file_name(id, kManifestSuffix));
  std::optional<Manifest> manifest = file ? Manifest::decode(read_whole(file)) : std::nullopt;
  return manifest && manifest->id == id ? manifest : std::nullopt;
}

std::optional<Label> read_mark(const std::filesystem::path& object, const CheckpointId& id) {
  const Fd file = open_if_there(member_folder(object, 0) / file_name(id, kMarkSuffix));
  return file ? decode_mark(read_whole(file)) : std::nullopt;
}

std::optional<Layout> read_preamble(const Fd& file) {
  Bytes preamble(Layout::kHeadBytes);
  const std::optional<size_t> length = read_at(file, 0, preamble) ? Layout::preamble_bytes(preamble) : std::nullopt;
  if (!length || *length > size_of(file)) return std::nullopt;
  preamble.resize(*length);
  return read_at(file, 0, preamble) ? Layout::parse(preamble) : std::nullopt;
}

std::optional<Layout> read_layout(const Fd& file, size_t part_bytes) {
  std::optional<Layout> layout = read_preamble(file);
  if (layout && layout->has_tail() && part_bytes > layout->part_bytes())
    layout->set_tail_bytes(part_bytes - layout->part_bytes());
  return layout && layout->part_bytes() == part_bytes ? layout : std::nullopt;
}

std::optional<PartFile> PartFile::open(const std::filesystem::path& object, const Manifest& manifest, size_t member) {
  const PartSummary& summary = manifest.parts.at(member);
  Fd file = open_if_there(part_path(object, manifest.id, member));
  std::optional<Layout> layout = file ? read_layout(file, summary.bytes) : std::nullopt;
  if (!layout || size_of(file) != summary.bytes || layout->digest() != summary.layout) return std::nullopt;
  return PartFile(std::move(file), std::move(*layout), summary.checksum);
}

bool PartFile::show(UsePart use) const {
  SavedState::Blocks blocks{layout_.preamble().size(), layout_.part_bytes() - layout_.tail_bytes()};
  return read({}, nullptr, &blocks.digests) && (use(layout_, SavedState(file_, blocks, blocks.begin)), true);
}

bool PartFile::read(ByteSpan state, Bytes* tail, std::vector<uint64_t>* digests) const {
  constexpr size_t kSliceBytes = SavedState::kWindowBytes;  // which is hashed while it is still in the cache
  const size_t bytes = layout_.state_bytes();
  const ByteView preamble = layout_.preamble();
  HALYARD_ASSERT(state.empty() || state.size() == bytes);
  Bytes scratch(state.empty() ? kSliceBytes : 0);
  const std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> hash(XXH3_createState(), XXH3_freeState);
  if (!hash) throw std::bad_alloc();
  XXH3_64bits_reset(hash.get());
  XXH3_64bits_update(hash.get(), preamble.data(), preamble.size());
  for (size_t done = 0; done < bytes; done += kSliceBytes) {
    const ByteSpan slice =
        (state.empty() ? ByteSpan(scratch) : state.subspan(done)).first(std::min(kSliceBytes, bytes - done));
    if (!read_at(file_, preamble.size() + done, slice)) return false;
    XXH3_64bits_update(hash.get(), slice.data(), slice.size());
    if (digests) digests->push_back(digest(slice));
  }
  Bytes last(layout_.tail_bytes());
  if (!read_at(file_, preamble.size() + bytes, last)) return false;
  XXH3_64bits_update(hash.get(), last.data(), last.size());
  if (tail) *tail = std::move(last);
  return XXH3_64bits_digest(hash.get()) == checksum_;
}

}  // namespace halyard::archive
