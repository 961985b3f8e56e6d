#include "launcher/store/blob.h"

#include <atomic>

#include "base/bulk_digest.h"
#include "base/digest.h"

namespace halyard::launcher::store {
namespace {

constexpr uint64_t kBlocksPerRead = 64;

std::atomic<uint64_t> operations_done;

uint64_t digest_of_block(ByteView bytes, uint64_t block) {
  const ByteView rest = bytes.subspan(block * kBlockBytes);
  return bulk_digest(rest.first(std::min(rest.size(), kBlockBytes)));
}

uint64_t checksum_of(const std::vector<uint64_t>& digests) { return digest(std::as_bytes(std::span(digests))); }

[[noreturn]] void fail_checksum() { fail(HALYARD_NO_CHECKPOINT, "a checksum is wrong"); }

}  // namespace

void count_operation() { ++operations_done; }
uint64_t operations_so_far() { return operations_done; }

std::shared_ptr<Blob> Blob::of_part(const Label& label, std::unique_ptr<Space> space) {
  auto blob = std::make_shared<Blob>(label, std::move(space));
  Bytes buffer;
  blob->add_digests(blob->read_unchecked(0, label.blocks(), buffer), label.blocks());
  blob->label_.checksum = checksum_of(blob->digests_);
  return blob;
}

void Blob::add_digests(ByteView bytes, uint64_t count) {
  digests_.reserve(label_.blocks());
  for (uint64_t block = 0; block < count; ++block) digests_.push_back(digest_of_block(bytes, block));
}

void Blob::append(ByteView bytes, uint64_t count, Memory& memory) {
  if (count == 0) return;
  const uint64_t first = blocks();
  add_digests(bytes, count);
  check_if_complete();
  try {
    constexpr size_t kMostInWrite = kBlocksPerRead * kBlockBytes;
    for (size_t done = 0; done < bytes.size(); done += kMostInWrite, ++operations_done)
      space_->write(first * kBlockBytes + done, bytes.subspan(done, std::min(kMostInWrite, bytes.size() - done)));
    if (is_complete()) space_->seal(label_, digests_);
  } catch (const Unreadable&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (!space_->on_disk()) throw;
    disk_error_ = error.what();
    space_ = copy_blocks(memory, first);
    space_->write(first * kBlockBytes, bytes);
  }
}

bool Blob::append_shared(const Blob& base, uint64_t count) {
  const uint64_t first = blocks();
  const bool is_chunk = first % kChunkBlocks == 0 && count == std::min(kChunkBlocks, label_.blocks() - first);
  if (!is_chunk || !space_->share_chunk(first / kChunkBlocks, *base.space_)) return false;
  std::ranges::copy(std::span(base.digests_).subspan(first, count), std::back_inserter(digests_));
  check_if_complete();
  return true;
}

void Blob::check_if_complete() const {
  if (is_complete() && label_.shard == kWhole && checksum_of(digests_) != label_.checksum) fail_checksum();
}

std::unique_ptr<Space> Blob::copy_blocks(Memory& memory, uint64_t count) const {
  std::unique_ptr<Space> room = memory.allocate(label_);
  Bytes buffer;
  for (uint64_t first = 0; first < count; first += kBlocksPerRead)
    room->write(first * kBlockBytes, read(first, std::min(kBlocksPerRead, count - first), buffer));
  return room;
}

std::shared_ptr<Blob> Blob::copy_in(Memory& memory) const {
  return std::make_shared<Blob>(label_, copy_blocks(memory, blocks()), digests_);
}

ByteView Blob::read_unchecked(uint64_t first, uint64_t count, Bytes& buffer) const {
  const ByteView bytes = space_->read(label_.bytes(first), label_.bytes(first + count) - label_.bytes(first), buffer);
  ++operations_done;
  return bytes;
}

ByteView Blob::read(uint64_t first, uint64_t count, Bytes& buffer) const try {
  const ByteView bytes = read_unchecked(first, count, buffer);
  for (uint64_t block = first; block < std::min(first + count, blocks()); ++block)
    if (digest_of_block(bytes, block - first) != digests_[block]) fail_checksum();
  return bytes;
} catch (const std::runtime_error& error) {
  failed_read_ = {first, count};
  throw Unreadable(error.what());
}

ByteView Blob::read_again(uint64_t first, uint64_t count, Bytes& buffer) const {
  return space_->on_disk() ? read(first, count, buffer) : read_unchecked(first, count, buffer);
}

void Blob::verify() const {
  Bytes buffer;
  if (failed_read_.second > 0) read(failed_read_.first, failed_read_.second, buffer);
  for (uint64_t first = 0; first < blocks(); first += kBlocksPerRead) read(first, kBlocksPerRead, buffer);
}

}  // namespace halyard::launcher::store
