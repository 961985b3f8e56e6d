#include "launcher/store/store_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "archive/durable_files.h"
#include "archive/sealed_block.h"
#include "base/digest.h"
#include "launcher/store/blob.h"

namespace halyard::launcher::store {
namespace {

constexpr archive::Magic kTrailerMagic{'H', 'A', 'L', 'Y', 'S', 'T', 'R', '5'};
// So much of a file may wait in memory for its disk. The last sync is thus short, and the holder never long silent.
constexpr off_t kMostUnwrittenBytes = 8 * kMiB;

Trailer decode_trailer(ByteView encoded) {
  Trailer trailer;
  if (encoded.empty()) encoding::fail_malformed();
  std::apply([&](auto&... fields) { ((encoded.empty() ? void() : encoding::take(encoded, fields)), ...); },
             trailer.fields());
  return trailer;
}

}  // namespace

Bytes encode_trailer(const Trailer& trailer) {
  const Bytes encoded = encoding::encode(trailer);
  archive::BlockWriter writer;
  writer.put_text({reinterpret_cast<const char*>(encoded.data()), encoded.size()});
  Bytes block = std::move(writer).seal(kTrailerMagic, sizeof(uint64_t));
  encoding::put(block, uint64_t{block.size()});
  return block;
}

LastBlock read_last_block(const Fd& file) {
  uint64_t length = 0;
  const size_t size = archive::size_of(file);
  if (size < sizeof length || !archive::read_at(file, size - sizeof length, writable_bytes_of(length)) ||
      length > std::min(size - sizeof length, size / kKiB + kMiB))
    return {};
  LastBlock block{size - sizeof length - length, Bytes(length)};
  return archive::read_at(file, block.offset, block.bytes) ? block : LastBlock();
}

std::optional<Trailer> read_trailer(const Fd& file) try {
  count_operation();
  const auto [start, block] = read_last_block(file);
  std::optional<archive::ValueReader> values = archive::unseal(kTrailerMagic, block);
  if (!values) return std::nullopt;
  const std::string encoded = values->get_text();
  Trailer trailer = decode_trailer(std::as_bytes(std::span(encoded)));
  const Label& label = trailer.label;
  if (!trailer.receipt && (label.shard.data == 0 || start != label.bytes() || trailer.digests.size() != label.blocks()))
    return std::nullopt;
  return trailer;
} catch (const Error&) {
  return std::nullopt;
}

bool has_its_digests(const Fd& file, const Trailer& trailer) {
  Bytes block;
  for (size_t index = 0; index < trailer.digests.size(); ++index) {
    count_operation();
    const size_t offset = index * kBlockBytes;
    const size_t bytes = trailer.label.bytes();
    block.resize(std::min(kBlockBytes, bytes - std::min(bytes, offset)));
    if (!archive::read_at(file, offset, block) || digest(block) != trailer.digests[index]) return false;
  }
  return true;
}

StoreFile::~StoreFile() {
  unfinished_ = {};  // NFS would keep an open file under another name
  if (!unfinished_name_.empty()) unlinkat(place_.folder.get(), unfinished_name_.c_str(), 0);
}

void StoreFile::fail_to_write(const std::system_error& error) const {
  throw std::system_error(error.code(), "cannot write to " + place_.directory);
}

// A part may be fetched while it is also being sent here, so the name is this object's own.
void StoreFile::create(uint64_t bytes, bool stays_cached) try {
  stays_cached_ = stays_cached;
  bytes_ = bytes;
  unfinished_name_ = fmt::format("{}.{:x}{}", name_, reinterpret_cast<uintptr_t>(this), kUnfinishedEnding);
  const Fd file = place_.folder.open(unfinished_name_, O_RDWR | O_CREAT | O_TRUNC);
  if (bytes > 0 && fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0 && errno != EOPNOTSUPP)
    require_success(-1);
} catch (const std::system_error& error) {
  fail_to_write(error);
}

void StoreFile::write(uint64_t offset, ByteView bytes) try {
  // Thousands of files may wait for their first bytes, but only a few are being written.
  if (!unfinished_) unfinished_ = place_.folder.open(unfinished_name_, O_RDWR);
  const auto start = static_cast<off_t>(offset);
  off_t end = start;
  while (!bytes.empty()) {
    const ssize_t written = pwrite(unfinished_.get(), bytes.data(), bytes.size(), end);
    if (written < 0) require_success(-1);
    bytes = bytes.subspan(written);
    end += written;
  }
  if (start / kMostUnwrittenBytes == end / kMostUnwrittenBytes) return;
  // An error that this call reports is not reported again by fsync.
  if (sync_file_range(unfinished_.get(), 0, end, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0 &&
      errno != ENOSYS)
    require_success(-1);
  // The pages of what has reached the disk then serve for what follows.
  if (!stays_cached_ && written_out_ > 0) posix_fadvise(unfinished_.get(), 0, written_out_, POSIX_FADV_DONTNEED);
  written_out_ = end;
} catch (const std::system_error& error) {
  fail_to_write(error);
}

// The cache would answer for a disk that cannot. It lets go only of whole pages, which may be huge.
void StoreFile::read_trailer_back() const try {
  posix_fadvise(unfinished_.get(), static_cast<off_t>(bytes_ / kChunkBytes * kChunkBytes), 0, POSIX_FADV_DONTNEED);
  if (!read_trailer(unfinished_)) throw Unreadable("a checksum is wrong");
} catch (const std::system_error& error) {
  throw Unreadable(error.what());
}

void StoreFile::finish(const Trailer& trailer) try {
  count_operation();
  write(bytes_, encode_trailer(trailer));
  require_success(fsync(unfinished_.get()));
  if (!trailer.receipt) read_trailer_back();
  const int folder = place_.folder.get();
  require_success(renameat(folder, unfinished_name_.c_str(), folder, name_.c_str()));
  place_.folder.sync();
  unfinished_name_.clear();
  unfinished_ = {};
} catch (const std::system_error& error) {
  fail_to_write(error);
}

ByteView StoreFile::read(uint64_t offset, size_t bytes, Bytes& buffer) const {
  buffer.resize(bytes);
  const Fd finished = unfinished_ ? Fd() : share();
  if (!archive::read_at(unfinished_ ? unfinished_ : finished, offset, buffer))
    throw std::system_error(EIO, std::generic_category(), "the file has been cut short");
  return buffer;
}

void StoreFile::remove() {
  count_operation();
  if (unfinished_name_.empty()) unlinkat(place_.folder.get(), name_.c_str(), 0);
}

void StoreFile::drop_cache() const { posix_fadvise(share().get(), 0, 0, POSIX_FADV_DONTNEED); }

Fd StoreFile::share() const { return place_.folder.open(name_, O_RDONLY); }

}  // namespace halyard::launcher::store
