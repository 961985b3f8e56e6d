#include "path/secret.h"

#include <sodium.h>

#include "base/error.h"

namespace halyard {
namespace {

void start_sodium() {
  static const int result = sodium_init();
  if (result < 0) fail(HALYARD_NO_RESOURCES, "libsodium cannot start");
}

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

}  // namespace

Secret::Secret(std::string_view passphrase) {
  start_sodium();
  crypto_generichash(key_.data(), key_.size(), raw(passphrase.data()), passphrase.size(), nullptr, 0);
}

void Secret::hash(ByteSpan result, std::string_view purpose, std::initializer_list<ByteView> parts) const {
  crypto_generichash_state state;
  crypto_generichash_init(&state, key_.data(), key_.size(), result.size());
  const auto absorb = [&](const void* data, uint64_t size) {  // the length makes the boundaries unambiguous
    crypto_generichash_update(&state, raw(&size), sizeof size);
    if (size) crypto_generichash_update(&state, raw(data), size);
  };
  absorb(purpose.data(), purpose.size());
  for (const ByteView part : parts) absorb(part.data(), part.size());
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(result.data()), result.size());
}

Proof Secret::prove(std::string_view purpose, std::initializer_list<ByteView> parts) const {
  Proof proof;
  hash(proof, purpose, parts);
  return proof;
}

std::array<std::byte, 32> Secret::derive(std::string_view purpose, std::initializer_list<ByteView> parts) const {
  std::array<std::byte, 32> key;
  hash(key, purpose, parts);
  return key;
}

bool Secret::verify(const Proof& proof, std::string_view purpose, std::initializer_list<ByteView> parts) const {
  return are_equal(prove(purpose, parts), proof);
}

bool Secret::same_as(const Secret& other) const {
  return sodium_memcmp(key_.data(), other.key_.data(), key_.size()) == 0;
}

bool are_equal(const Proof& one, const Proof& other) {
  return sodium_memcmp(one.data(), other.data(), one.size()) == 0;
}

void fill_random(ByteSpan bytes) {
  start_sodium();
  randombytes_buf(bytes.data(), bytes.size());
}

uint64_t random_word() {
  uint64_t word = 0;
  fill_random(writable_bytes_of(word));
  return word;
}

std::string random_passphrase() { return fmt::format("{:016x}{:016x}", random_word(), random_word()); }

}  // namespace halyard
