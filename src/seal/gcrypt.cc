#include "seal/cipher.h"

#ifndef HALYARD_HAS_GCRYPT

const halyard::CipherLibrary* halyard::CipherLibrary::gcrypt() { return nullptr; }

#else

#include <dlfcn.h>
#include <gcrypt.h>

#include "base/error.h"

namespace halyard {
namespace {

#define HALYARD_GCRYPT_CALLS(X) \
  X(gcry_check_version)         \
  X(gcry_cipher_open)           \
  X(gcry_cipher_close)          \
  X(gcry_cipher_ctl)            \
  X(gcry_cipher_setkey)         \
  X(gcry_cipher_setiv)          \
  X(gcry_cipher_encrypt)        \
  X(gcry_cipher_decrypt)        \
  X(gcry_cipher_gettag)         \
  X(gcry_cipher_checktag)

struct Gcrypt final : CipherLibrary {
  std::string name() const override { return fmt::format("libgcrypt {}", gcry_check_version(nullptr)); }
  std::unique_ptr<Cipher> make_cipher(Cipher::Use use) const override;

#define HALYARD_MEMBER(function) decltype(&::function) function = nullptr;  // NOLINT(bugprone-macro-parentheses)
  HALYARD_GCRYPT_CALLS(HALYARD_MEMBER)
#undef HALYARD_MEMBER
};

class GcryptCipher final : public Cipher {
 public:
  explicit GcryptCipher(const Gcrypt& library) : library_(library) {
    if (library.gcry_cipher_open(&handle_, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) != 0) throw std::bad_alloc();
  }
  GcryptCipher(const GcryptCipher&) = delete;
  ~GcryptCipher() override { library_.gcry_cipher_close(handle_); }

  void set_key(const Key& key) override { require(library_.gcry_cipher_setkey(handle_, key.data(), key.size())); }

  void encrypt(const Iv& iv, ByteSpan sealed, ByteView tail) override {
    const size_t size = sealed.size() - kTagBytes, in_place = size - tail.size();
    begin(iv);
    if (tail.empty()) expect_last_piece();
    require(library_.gcry_cipher_encrypt(handle_, sealed.data(), in_place, nullptr, 0));
    if (!tail.empty()) {
      expect_last_piece();
      require(library_.gcry_cipher_encrypt(handle_, &sealed[in_place], tail.size(), tail.data(), tail.size()));
    }
    require(library_.gcry_cipher_gettag(handle_, &sealed[size], kTagBytes));
  }

  bool decrypt(const Iv& iv, ByteView sealed, std::byte* to) override {
    const size_t size = sealed.size() - kTagBytes;
    begin(iv);
    expect_last_piece();
    require(library_.gcry_cipher_decrypt(handle_, to, size, sealed.data(), size));
    return library_.gcry_cipher_checktag(handle_, &sealed[size], kTagBytes) == 0;
  }

 private:
  // A handle that has been opened needs no more memory, so only a wrong call can fail.
  static void require(gcry_error_t error) { HALYARD_ASSERT(error == 0); }

  void begin(const Iv& iv) { require(library_.gcry_cipher_setiv(handle_, iv.data(), iv.size())); }
  void expect_last_piece() { require(library_.gcry_cipher_ctl(handle_, GCRYCTL_FINALIZE, nullptr, 0)); }

  const Gcrypt& library_;
  gcry_cipher_hd_t handle_ = nullptr;
};

std::unique_ptr<Cipher> Gcrypt::make_cipher(Cipher::Use /*use*/) const { return std::make_unique<GcryptCipher>(*this); }

// Asking for the version initializes the library, and leaves its other settings to a program that uses it too.
bool load_gcrypt(Gcrypt& library) {
  void* const handle = dlopen("libgcrypt.so.20", RTLD_NOW | RTLD_LOCAL);
  if (!handle) return false;
#define HALYARD_FIND(function)                                                               \
  library.function = reinterpret_cast<decltype(library.function)>(dlsym(handle, #function)); \
  if (!library.function) return false;
  HALYARD_GCRYPT_CALLS(HALYARD_FIND)
#undef HALYARD_FIND
  // A site's policy may forbid the mode. The first key also runs the library's self-test, which has no lock.
  gcry_cipher_hd_t trial = nullptr;
  const Cipher::Key key{};
  const bool works = library.gcry_check_version("1.8.0") &&
                     library.gcry_cipher_open(&trial, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0 &&
                     library.gcry_cipher_setkey(trial, key.data(), key.size()) == 0;
  library.gcry_cipher_close(trial);
  return works;
}

}  // namespace

const CipherLibrary* CipherLibrary::gcrypt() {
  static Gcrypt library;
  static const bool loaded = load_gcrypt(library);
  return loaded ? &library : nullptr;
}

}  // namespace halyard

#endif
