// Seals and opens the records of one direction of one connection, with no I/O. A record is
//
//   length (4 bytes)   check of the length (4)   content (`length` bytes)   tag (16)
//
// Encrypted, the content and tag are AES-128-OCB's. Otherwise the content is plain, and the tag is its CRC-64 and the
// record's number. Numbers start from 0 and enter both checks, so a record opens only in its own place in its own
// stream. The length has its own check so that a damaged one is seen at once, and nobody waits for bytes that were
// never sent. After a record that does not open, nothing more can: close the connection. See journal/sealed-paths.md.
#pragma once

#include <initializer_list>
#include <optional>

#include "base/sealing.h"
#include "seal/cipher.h"
#include "seal/thresholds.h"

namespace halyard {

constexpr size_t kRecordHeadBytes = 8;
constexpr size_t kRecordOverhead = kRecordHeadBytes + Cipher::kTagBytes;
constexpr size_t kMaxRecordBytes = kMaxRecordContent + kRecordOverhead;

// No two sealers may ever be given the same one, or they would use the same nonces. A Handshake sees to that.
using StreamSecret = std::array<std::byte, 32>;

// What both ends of a stream keep in step: the number of the next record, and the keys for it.
class KeySchedule {
 public:
  struct Setup {
    StreamSecret secret;
    Sealing sealing;                                // not kNone
    const CipherLibrary* cipher_library = nullptr;  // by default the fastest
    uint64_t bytes_per_key = kBytesPerKey;
  };
  KeySchedule(const Setup& setup, Cipher::Use use);

  Cipher* cipher() const { return cipher_.get(); }  // null if the stream has only checksums
  Cipher::Iv nonce() const;
  uint32_t check_of_length(uint32_t length) const;
  std::array<uint64_t, 2> checksum(ByteView content) const;
  // Goes on to the next record, and to the next keys if these have been used enough.
  void advance(size_t content_bytes);

 private:
  void derive_keys();

  std::unique_ptr<Cipher> cipher_;
  uint64_t number_ = 0;  // never starts again, so no nonce is repeated even across keys
  uint64_t wear_ = 0;    // of these keys, in bytes
  uint64_t bytes_per_key_;
  uint64_t salt_ = 0;  // of the checks that are not cryptographic, which therefore reveal nothing of the key or the IV
  Cipher::Iv iv_{};
  StreamSecret secret_;  // of the next keys
};

class Sealer {
 public:
  explicit Sealer(const KeySchedule::Setup& setup) : keys_(setup, Cipher::Use::kEncrypt) {}

  // Makes one record of the parts, 1 to kMaxRecordContent bytes in all, at the start of `room`, and returns it. Every
  // record must be sent, in order. A part may already lie just where it is to go, but may not overlap `room` otherwise.
  // A part that another thread is changing still makes a record that opens. `still` follows the parts. Nobody may
  // be changing it, and it is then encrypted from where it lies, which saves a copy.
  ByteSpan seal(std::initializer_list<ByteView> parts, ByteSpan room, ByteView still = {});

 private:
  KeySchedule keys_;
};

class Opener {
 public:
  explicit Opener(const KeySchedule::Setup& setup) : keys_(setup, Cipher::Use::kDecrypt) {}

  // The size of the whole next record, given at least its first kRecordHeadBytes. Nothing if those are damaged.
  std::optional<size_t> size_of_next(ByteView start) const;
  // Checks a record of that size, and writes its content to `to`, which may be where the content lies. If it returns
  // false, what it wrote is rubbish, so `to` must be memory that nobody else reads.
  [[nodiscard]] bool open(ByteView record, std::byte* to);

 private:
  KeySchedule keys_;
};

}  // namespace halyard
