// Reads what an object's folder holds, and changes nothing. A file that is missing or damaged is a result. One that
// cannot be read may yet be whole, so for that each function throws std::system_error.
#pragma once

#include <filesystem>

#include "archive/manifest.h"
#include "archive/part.h"
#include "archive/recut.h"
#include "base/handles.h"

namespace halyard::archive {

struct Inventory {
  static Inventory of(const std::filesystem::path& object);

  std::vector<CheckpointId> committed;  // the latest first; each has a whole manifest, or a mark
  std::vector<CheckpointId> torn;       // the writers of these manifests did not finish them
};

// That has left any trace, or 0.
uint64_t highest_run(const std::filesystem::path& object);

std::optional<Manifest> read_manifest(const std::filesystem::path& object, const CheckpointId& id);
std::optional<Label> read_mark(const std::filesystem::path& object, const CheckpointId& id);
// Of a file that begins with a part, which may be compressed. It does not know the size of the tail.
std::optional<Layout> read_preamble(const Fd& file);
// Of a file that begins with a plain part of that size.
std::optional<Layout> read_layout(const Fd& file, size_t part_bytes);

class PartFile {
 public:
  // Checks the file's size and its preamble against the manifest.
  static std::optional<PartFile> open(const std::filesystem::path& object, const Manifest& manifest, size_t member);

  const Layout& layout() const { return layout_; }
  // Returns whether the file is whole. `state` is of Layout::state_bytes, or empty if the state is not wanted.
  bool read(ByteSpan state, Bytes* tail = nullptr) const { return read(state, tail, nullptr); }
  // The same, but gives the state to `use`, if it is whole.
  bool show(UsePart use) const;

 private:
  bool read(ByteSpan state, Bytes* tail, std::vector<uint64_t>* digests) const;

  PartFile(Fd file, Layout layout, uint64_t checksum)
      : file_(std::move(file)), layout_(std::move(layout)), checksum_(checksum) {}

  Fd file_;
  Layout layout_;
  uint64_t checksum_;
};

}  // namespace halyard::archive
