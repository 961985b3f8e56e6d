// The job's key, and proofs of knowing it. The cryptography is libsodium's keyed BLAKE2b.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace halyard {

using Proof = std::array<std::byte, 16>;

class Secret {
 public:
  explicit Secret(std::string_view passphrase);

  // `purpose` keeps a proof made for one protocol, or one side of it, from serving in another.
  Proof prove(std::string_view purpose, std::initializer_list<ByteView> parts) const;
  bool verify(const Proof& proof, std::string_view purpose, std::initializer_list<ByteView> parts) const;
  // A key for that purpose, which is as secret as this one.
  std::array<std::byte, 32> derive(std::string_view purpose, std::initializer_list<ByteView> parts) const;
  bool same_as(const Secret& other) const;

 private:
  void hash(ByteSpan result, std::string_view purpose, std::initializer_list<ByteView> parts) const;

  std::array<unsigned char, 32> key_{};
};

// It takes the same time wherever they differ.
bool are_equal(const Proof& one, const Proof& other);

void fill_random(ByteSpan bytes);
uint64_t random_word();
std::string random_passphrase();

}  // namespace halyard
