// AES-128-OCB (RFC 7253), from libgcrypt or from OpenSSL. Both give the same bytes, so each host uses its fastest.
//
// Neither is linked. One is loaded when it is first needed, and is called only through that handle, so a program's own
// OpenSSL is neither displaced nor called by mistake, and a job on one host loads nothing. See journal/which-cipher.md.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/bytes.h"

namespace halyard {

class Cipher {
 public:
  enum class Use { kEncrypt, kDecrypt };
  using Key = std::array<std::byte, 16>;
  using Iv = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16, kBlockBytes = 16;

  virtual ~Cipher() = default;

  virtual void set_key(const Key& key) = 0;
  // Writes the cipher text and then the tag to `sealed`. The plain text is there already, except for its `tail`, which
  // starts a block. A byte may be read twice, so none may be changing.
  virtual void encrypt(const Iv& iv, ByteSpan sealed, ByteView tail) = 0;
  // `sealed` ends with the tag, and `to` may be its start. If this returns false, what it wrote must not be used.
  virtual bool decrypt(const Iv& iv, ByteView sealed, std::byte* to) = 0;
};

class CipherLibrary {
 public:
  // Each is null if this machine lacks it. Neither is ever unloaded, since threads seal until the process is gone.
  static const CipherLibrary* gcrypt();
  static const CipherLibrary* openssl();
  // The first of those that is there, and that HALYARD_GCRYPT allows. Throws if there is none.
  static const CipherLibrary& fastest();

  virtual std::string name() const = 0;  // with its version
  virtual std::unique_ptr<Cipher> make_cipher(Cipher::Use use) const = 0;

 protected:
  ~CipherLibrary() = default;
};

}  // namespace halyard
