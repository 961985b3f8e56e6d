// Manifests, parts and the stores' files. Each input is also tried under a right checksum, which no fuzzer would find.
#include <sys/mman.h>
#include <unistd.h>

#include "archive/manifest.h"
#include "archive/part.h"
#include "archive/sealed_block.h"
#include "files/old_manifest.h"
#include "files/old_trailer.h"
#include "fuzz/script.h"
#include "launcher/store/store_file.h"

using namespace halyard;
using namespace halyard::archive;
using namespace halyard::launcher;

namespace {

Bytes sealed(std::string_view name, ByteView values, size_t unit) {
  BlockWriter writer;
  for (const std::byte each : values) writer.put(each);
  Magic magic;
  std::ranges::copy(name, magic.begin());
  return std::move(writer).seal(magic, unit);
}

void parse_manifest(ByteView bytes) {
  const std::optional<Manifest> manifest = Manifest::decode(bytes);
  if (const auto old = files::OldManifest::decode(bytes)) HALYARD_ASSERT(!manifest && !old->manifest.parts.empty());
  if (!manifest) return;
  HALYARD_ASSERT(manifest->encode().size() <= bytes.size());  // a block may be padded
  HALYARD_ASSERT(!manifest->parts.empty() && manifest->parts.size() == manifest->owner.ranks.size());
}

void parse_part(ByteView bytes) {
  const std::optional<Layout> layout = Layout::parse(bytes);
  if (!layout) return;
  HALYARD_ASSERT(layout->preamble().size() <= bytes.size() && layout->part_bytes() >= layout->state_bytes());
  HALYARD_ASSERT(Layout::parse(layout->preamble()).value().digest() == layout->digest());
}

bool parse_store_file(ByteView bytes) {
  const Fd file(memfd_create("fuzz", MFD_CLOEXEC));
  HALYARD_ASSERT(write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  const std::optional<store::Trailer> trailer = store::read_trailer(file);
  if (trailer && !trailer->receipt) HALYARD_ASSERT(trailer->label.bytes() < bytes.size());
  if (const auto old = files::OldTrailer::read(file)) HALYARD_ASSERT(!trailer && old->offset < bytes.size());
  return trailer.has_value();
}

Bytes store_file(size_t shard_bytes, ByteView trailer, const char* magic = "HALYSTR5") {
  Bytes values = encoding::encode(uint64_t{trailer.size()});
  std::ranges::copy(trailer, std::back_inserter(values));
  Bytes file(shard_bytes);
  std::ranges::copy(sealed(magic, values, 8), std::back_inserter(file));
  encoding::put(file, uint64_t{file.size() - shard_bytes});
  return file;
}

store::Trailer plausible_trailer(fuzz::Script& script) {
  store::Trailer trailer;
  trailer.label.shard = script.take<decltype(trailer.label.shard)>();
  trailer.label.part_bytes = script.number();
  trailer.digests.resize(script.take() % 3);
  return trailer;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const bool seals_rightly =
      parse_store_file(store_file(0, encoding::encode(store::Trailer{.receipt = record::Receipt{}})));
  HALYARD_ASSERT(seals_rightly);
  fuzz::Script script(data, size);
  const size_t shard_bytes = script.take();
  parse_store_file(store_file(shard_bytes, encoding::encode(plausible_trailer(script))));
  const ByteView input = script.bytes(size);
  for (const char* old : {"HALYSTR3", "HALYSTR4"}) parse_store_file(store_file(shard_bytes, input, old));
  parse_manifest(input);
  parse_manifest(sealed("HALYMAN5", input, 1));
  parse_manifest(sealed("HALYMAN3", input, 1));
  parse_part(input);
  parse_part(sealed("HALYPRT3", input, 4 * kKiB));
  parse_store_file(input);
  parse_store_file(store_file(shard_bytes, input));
  return 0;
}
