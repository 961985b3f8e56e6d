// A stranger between a sealer and a reader. It may change, drop, split, repeat and invent any bytes. The reader must
// hand on exactly the records that reached it untouched and in their places, up to the first that did not.
#include "base/assert.h"
#include "fuzz/script.h"
#include "seal/record_reader.h"

namespace halyard::fuzz {
namespace {

struct Sent {
  Bytes stream;
  std::vector<Bytes> contents;
  std::vector<size_t> ends;  // of each record, in the stream
};

Sent seal_some(Script& script, const KeySchedule::Setup& setup) {
  Sent sent;
  Sealer sealer(setup);
  for (int count = script.take() % 8; count >= 0; --count) {
    const uint8_t size = script.take();
    const Bytes& content =
        sent.contents.emplace_back(size == 255 ? kMaxRecordContent : size + 1, std::byte{script.take()});
    sent.ends.push_back(sent.stream.size() + content.size() + kRecordOverhead);
    sent.stream.resize(sent.ends.back());
    sealer.seal({content}, ByteSpan(sent.stream).last(content.size() + kRecordOverhead));
  }
  return sent;
}

Bytes next_bytes(Script& script, uint8_t choice, ByteView stream, size_t read) {
  if (choice % 16 == 0) {
    const ByteView invented = script.bytes(script.take());
    return {invented.begin(), invented.end()};
  }
  const ByteView rest = stream.subspan(std::min<size_t>(choice % 16 == 1 ? script.take() : read, stream.size()));
  const size_t count = std::min(size_t{script.take()} << (choice & 16 ? 9 : 0), rest.size());
  Bytes copy(rest.begin(), rest.begin() + static_cast<ptrdiff_t>(count));
  if (choice % 16 == 2 && !copy.empty()) copy[script.take() % copy.size()] ^= std::byte{script.take()};
  return copy;
}

void meddle(Script& script) {
  const uint8_t mode = script.take();
  const KeySchedule::Setup setup{.secret = {std::byte{mode}},
                                 .sealing = mode & 1 ? Sealing::kEncrypted : Sealing::kChecksum,
                                 .cipher_library = mode & 2 ? CipherLibrary::openssl() : nullptr,
                                 .bytes_per_key = mode & 4 ? 600 : kBytesPerKey};
  const Sent sent = seal_some(script, setup);
  BlockPool pool;
  RecordReader reader(Opener(setup), pool);
  Bytes read;
  size_t opened = 0;
  const auto on_content = [&](ByteView content) {
    HALYARD_ASSERT(opened < sent.contents.size() && std::ranges::equal(content, sent.contents[opened++]));
  };

  bool intact = true;
  while (intact && !script.over()) {
    const uint8_t choice = script.take();
    Bytes bytes = next_bytes(script, choice, sent.stream, read.size());
    read.insert(read.end(), bytes.begin(), bytes.end());
    const size_t direct = choice & 32 ? std::min(bytes.size(), reader.space().size()) : 0;
    copy_bytes(ByteView(bytes).first(direct), reader.space());
    intact = reader.filled(direct, on_content) && reader.take(ByteSpan(bytes).subspan(direct), on_content);
  }

  const size_t untouched = std::ranges::mismatch(read, sent.stream).in1 - read.begin();
  HALYARD_ASSERT(opened == static_cast<size_t>(std::ranges::upper_bound(sent.ends, untouched) - sent.ends.begin()));
  if (untouched == read.size()) HALYARD_ASSERT(intact);
  // It never waits beyond the end of the record that was touched.
  if (untouched < read.size() && opened < sent.ends.size() && read.size() >= sent.ends[opened]) HALYARD_ASSERT(!intact);
}

}  // namespace
}  // namespace halyard::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halyard::fuzz::Script script(data, size);
  halyard::fuzz::meddle(script);
  return 0;
}
