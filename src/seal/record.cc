#include "seal/record.h"

#include <isa-l/crc64.h>
#include <sodium.h>
#include <xxhash.h>

#include "base/assert.h"

namespace halyard {
namespace {

struct RecordHead {
  uint32_t length;
  uint32_t check;
};
static_assert(sizeof(RecordHead) == kRecordHeadBytes);

}  // namespace

KeySchedule::KeySchedule(const Setup& setup, Cipher::Use use)
    : bytes_per_key_(setup.bytes_per_key), secret_(setup.secret) {
  HALYARD_ASSERT(setup.sealing == Sealing::kEncrypted || setup.sealing == Sealing::kChecksum);
  if (setup.sealing == Sealing::kEncrypted)
    cipher_ = (setup.cipher_library ? *setup.cipher_library : CipherLibrary::fastest()).make_cipher(use);
  derive_keys();
}

// libsodium's key derivation is keyed BLAKE2b. Each use has a number of its own.
void KeySchedule::derive_keys() {
  static_assert(sizeof secret_ == crypto_kdf_KEYBYTES);
  const auto derive = [&](uint64_t use) {
    StreamSecret result;
    crypto_kdf_derive_from_key(reinterpret_cast<unsigned char*>(result.data()), result.size(), use, "halyseal",
                               reinterpret_cast<const unsigned char*>(secret_.data()));
    return result;
  };
  Cipher::Key key;
  std::memcpy(key.data(), derive(1).data(), key.size());
  std::memcpy(iv_.data(), derive(2).data(), iv_.size());
  std::memcpy(&salt_, derive(3).data(), sizeof salt_);
  secret_ = derive(4);
  if (cipher_) cipher_->set_key(key);
  wear_ = 0;
}

Cipher::Iv KeySchedule::nonce() const {
  uint64_t word = 0;
  std::memcpy(&word, iv_.data(), sizeof word);
  word ^= number_;
  Cipher::Iv nonce = iv_;
  std::memcpy(nonce.data(), &word, sizeof word);
  return nonce;
}

uint32_t KeySchedule::check_of_length(uint32_t length) const {
  const std::array<uint64_t, 2> words{number_, length};
  return static_cast<uint32_t>(XXH3_64bits_withSeed(words.data(), sizeof words, salt_));
}

std::array<uint64_t, 2> KeySchedule::checksum(ByteView content) const {
  return {crc64_ecma_refl(salt_ ^ number_, reinterpret_cast<const unsigned char*>(content.data()), content.size()),
          number_};
}

void KeySchedule::advance(size_t content_bytes) {
  ++number_;
  wear_ += content_bytes + kKeyWearPerRecord;
  if (wear_ >= bytes_per_key_) derive_keys();
}

ByteSpan Sealer::seal(std::initializer_list<ByteView> parts, ByteSpan room, ByteView still) {
  size_t length = still.size();
  for (const ByteView part : parts) length += part.size();
  HALYARD_ASSERT(length != 0 && length <= kMaxRecordContent && length + kRecordOverhead <= room.size());
  const RecordHead head{static_cast<uint32_t>(length), keys_.check_of_length(length)};
  copy_bytes(bytes_of(head), room);
  const ByteSpan content = room.subspan(kRecordHeadBytes, length);
  // The tag is made of this copy, which is still.
  ByteSpan rest = content;
  for (const ByteView part : parts) {
    if (part.data() != rest.data()) copy_bytes(part, rest);
    rest = rest.subspan(part.size());
  }
  if (Cipher* const cipher = keys_.cipher()) {
    const size_t gathered = length - still.size();
    const size_t to_block = std::min(round_up(gathered, Cipher::kBlockBytes) - gathered, still.size());
    copy_bytes(still.first(to_block), rest);
    cipher->encrypt(keys_.nonce(), room.subspan(kRecordHeadBytes, length + Cipher::kTagBytes), still.subspan(to_block));
  } else {
    copy_bytes(still, rest);
    copy_bytes(bytes_of(keys_.checksum(content)), room.subspan(kRecordHeadBytes + length));
  }
  keys_.advance(length);
  return room.first(length + kRecordOverhead);
}

std::optional<size_t> Opener::size_of_next(ByteView start) const {
  HALYARD_ASSERT(start.size() >= kRecordHeadBytes);
  RecordHead head;
  std::memcpy(&head, start.data(), sizeof head);
  if (head.length == 0 || head.length > kMaxRecordContent || head.check != keys_.check_of_length(head.length))
    return std::nullopt;
  return head.length + kRecordOverhead;
}

bool Opener::open(ByteView record, std::byte* to) {
  HALYARD_ASSERT(record.size() > kRecordOverhead);
  const ByteView sealed = record.subspan(kRecordHeadBytes);
  const ByteView content = sealed.first(sealed.size() - Cipher::kTagBytes);
  if (Cipher* const cipher = keys_.cipher()) {
    if (!cipher->decrypt(keys_.nonce(), sealed, to)) return false;
  } else {
    if (std::memcmp(keys_.checksum(content).data(), &sealed[content.size()], Cipher::kTagBytes) != 0) return false;
    if (to != content.data()) copy_bytes(content, {to, content.size()});
  }
  keys_.advance(content.size());
  return true;
}

}  // namespace halyard
