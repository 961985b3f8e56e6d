#include "seal/aes_gcm.h"

#ifndef HALYARD_HAS_IPSEC_MB

const halyard::CipherLibrary* halyard::CipherLibrary::ipsec_mb() { return nullptr; }

#else

#include <dlfcn.h>
#define LINUX  // without which the header does not align its keys
#include <intel-ipsec-mb.h>
#undef LINUX
#include <sodium.h>

#include "base/error.h"

namespace halyard {
namespace {

// The functions that the library has chosen for this processor. Its manager, of 200 KB, is needed only to choose them.
struct IpsecMb final : CipherLibrary {
  std::string name() const override { return "ipsec-mb " IMB_VERSION_STR; }
  std::unique_ptr<AesGcm> make_cipher() const override;

  decltype(IMB_MGR::gcm128_pre) expand_key;
  decltype(IMB_MGR::gcm128_enc) encrypt;
  decltype(IMB_MGR::gcm128_dec) decrypt;
  decltype(IMB_MGR::gcm128_init) begin;
  decltype(IMB_MGR::gcm128_enc_update) encrypt_more;
  decltype(IMB_MGR::gcm128_enc_finalize) finish;
};

uint8_t* octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }
const uint8_t* octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }

class IpsecMbCipher final : public AesGcm {
 public:
  explicit IpsecMbCipher(const IpsecMb& library) : library_(library) {}
  ~IpsecMbCipher() override { sodium_memzero(&key_, sizeof key_); }

  void set_key(const Key& key) override { library_.expand_key(key.data(), &key_); }

  void encrypt(const Iv& iv, std::span<const ByteView> parts, std::byte* to) override {
    gcm_context_data context;
    if (parts.size() == 1) {
      const size_t size = parts[0].size();
      return library_.encrypt(&key_, &context, octets(to), octets(parts[0].data()), size, octets(iv.data()), nullptr, 0,
                              octets(to + size), kTagBytes);
    }
    library_.begin(&key_, &context, octets(iv.data()), nullptr, 0);
    for (const ByteView part : parts) {
      if (!part.empty()) library_.encrypt_more(&key_, &context, octets(to), octets(part.data()), part.size());
      to += part.size();
    }
    library_.finish(&key_, &context, octets(to), kTagBytes);
  }

  bool decrypt(const Iv& iv, ByteView sealed, std::byte* to) override {
    gcm_context_data context;
    std::array<uint8_t, kTagBytes> tag{};
    const size_t size = sealed.size() - kTagBytes;
    library_.decrypt(&key_, &context, octets(to), octets(sealed.data()), size, octets(iv.data()), nullptr, 0,
                     tag.data(), kTagBytes);
    return crypto_verify_16(tag.data(), octets(sealed.data() + size)) == 0;
  }

 private:
  const IpsecMb& library_;
  gcm_key_data key_;
};

std::unique_ptr<AesGcm> IpsecMb::make_cipher() const { return std::make_unique<IpsecMbCipher>(*this); }

bool load_ipsec_mb(IpsecMb& library) {
  void* const handle = dlopen(fmt::format("libIPSec_MB.so.{}", IMB_VERSION_NUM >> 16).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (!handle) return false;
#define HALYARD_FIND(function) reinterpret_cast<decltype(&(function))>(dlsym(handle, #function))
  // The manager's layout is known only for the release whose header this was built with.
  if (HALYARD_FIND(imb_get_version)() >> 8 != IMB_VERSION_NUM >> 8) return false;
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(HALYARD_FIND(alloc_mb_mgr)(0),
                                                                 HALYARD_FIND(free_mb_mgr));
  if (!manager) throw std::bad_alloc();
  IMB_ARCH architecture = IMB_ARCH_NONE;
  HALYARD_FIND(init_mb_mgr_auto)(manager.get(), &architecture);
  if (architecture < IMB_ARCH_SSE || HALYARD_FIND(imb_get_errno)(manager.get()) != 0) return false;
#undef HALYARD_FIND
  library.expand_key = manager->gcm128_pre;
  library.encrypt = manager->gcm128_enc;
  library.decrypt = manager->gcm128_dec;
  library.begin = manager->gcm128_init;
  library.encrypt_more = manager->gcm128_enc_update;
  library.finish = manager->gcm128_enc_finalize;
  return true;
}

}  // namespace

const CipherLibrary* CipherLibrary::ipsec_mb() {
  static IpsecMb library;
  static const bool loaded = load_ipsec_mb(library);
  return loaded ? &library : nullptr;
}

}  // namespace halyard

#endif
