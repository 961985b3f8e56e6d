#include <dlfcn.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <tuple>

#include "base/error.h"
#include "seal/cipher.h"

namespace halyard {
namespace {

// These have had the same signatures since OpenSSL 1.1.
#define HALYARD_OPENSSL_CALLS(X) \
  X(OpenSSL_version)             \
  X(EVP_CIPHER_CTX_new)          \
  X(EVP_CIPHER_CTX_free)         \
  X(EVP_CIPHER_CTX_ctrl)         \
  X(EVP_CipherInit_ex)           \
  X(EVP_CipherUpdate)            \
  X(EVP_CipherFinal_ex)

struct OpenSsl final : CipherLibrary {
  std::string name() const override { return OpenSSL_version(OPENSSL_VERSION); }
  std::unique_ptr<Cipher> make_cipher(Cipher::Use use) const override;

#define HALYARD_MEMBER(function) decltype(&::function) function = nullptr;  // NOLINT(bugprone-macro-parentheses)
  HALYARD_OPENSSL_CALLS(HALYARD_MEMBER)
#undef HALYARD_MEMBER
  const EVP_CIPHER* algorithm = nullptr;
};

class OpenSslCipher final : public Cipher {
 public:
  // OpenSSL chooses its code for one direction when it is given the key.
  OpenSslCipher(const OpenSsl& library, Use use)
      : library_(library), context_(library.EVP_CIPHER_CTX_new(), library.EVP_CIPHER_CTX_free) {
    require(context_ && library.EVP_CipherInit_ex(context_.get(), library.algorithm, nullptr, nullptr, nullptr,
                                                  use == Use::kEncrypt));
  }

  void set_key(const Key& key) override {
    require(context_ != nullptr);
    require(library_.EVP_CipherInit_ex(context_.get(), nullptr, nullptr, raw(key.data()), nullptr, -1));
  }

  void encrypt(const Iv& iv, ByteSpan sealed, ByteView tail) override {
    const size_t size = sealed.size() - kTagBytes;
    begin(iv);
    std::byte* const end = transform(sealed.first(size - tail.size()), sealed.data());
    require(finish(transform(tail, end)));
    require(library_.EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &sealed[size]));
  }

  bool decrypt(const Iv& iv, ByteView sealed, std::byte* to) override {
    const size_t size = sealed.size() - kTagBytes;
    begin(iv);
    to = transform(sealed.first(size), to);
    require(library_.EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, raw(&sealed[size])));
    return finish(to);
  }

 private:
  static unsigned char* raw(const std::byte* bytes) {
    return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes));
  }
  // A key has a small table, which grows with the longest message. Nothing else can make a right call fail.
  // OpenSSL notes the new size before it has the memory, and would then read and wipe past the table's end. So a
  // context whose call has failed is neither used again nor freed.
  void require(bool succeeded) {
    if (succeeded) return;
    std::ignore = context_.release();
    throw std::bad_alloc();
  }

  void begin(const Iv& iv) {
    require(context_ != nullptr);
    require(library_.EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, raw(iv.data()), -1));
  }

  // Returns the end of what it has written. A last, partial block is left to `finish`.
  std::byte* transform(ByteView from, std::byte* to) {
    if (from.empty()) return to;  // OpenSSL would take that for the end
    int count = 0;
    require(
        library_.EVP_CipherUpdate(context_.get(), raw(to), &count, raw(from.data()), static_cast<int>(from.size())));
    return to + count;
  }

  bool finish(std::byte* end) {
    int count = 0;
    return library_.EVP_CipherFinal_ex(context_.get(), raw(end), &count) == 1;
  }

  const OpenSsl& library_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&::EVP_CIPHER_CTX_free)> context_;
};

std::unique_ptr<Cipher> OpenSsl::make_cipher(Cipher::Use use) const {
  return std::make_unique<OpenSslCipher>(*this, use);
}

// OpenSSL 3 frees its default context in an exit handler, while our threads may still be sealing. So the algorithm
// comes from a context of our own, which is never freed.
const EVP_CIPHER* find_algorithm(void* handle) {
  const auto new_context = reinterpret_cast<void* (*)()>(dlsym(handle, "OSSL_LIB_CTX_new"));
  const auto fetch =
      reinterpret_cast<EVP_CIPHER* (*)(void*, const char*, const char*)>(dlsym(handle, "EVP_CIPHER_fetch"));
  if (!fetch) {
    const auto get = reinterpret_cast<const EVP_CIPHER* (*)()>(dlsym(handle, "EVP_aes_128_ocb"));
    return get ? get() : nullptr;
  }
  static void* const context = new_context();
  return context ? fetch(context, "AES-128-OCB", nullptr) : nullptr;
}

bool load_openssl(OpenSsl& library) {
  void* handle = nullptr;
  for (const char* file : {"libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1"})
    if (!handle) handle = dlopen(file, RTLD_NOW | RTLD_LOCAL);
  if (!handle) return false;
#define HALYARD_FIND(function)                                                               \
  library.function = reinterpret_cast<decltype(library.function)>(dlsym(handle, #function)); \
  if (!library.function) return false;
  HALYARD_OPENSSL_CALLS(HALYARD_FIND)
#undef HALYARD_FIND
  library.algorithm = find_algorithm(handle);
  return library.algorithm != nullptr;
}

}  // namespace

const CipherLibrary* CipherLibrary::openssl() {
  static OpenSsl library;
  static const bool loaded = load_openssl(library);
  return loaded ? &library : nullptr;
}

}  // namespace halyard
