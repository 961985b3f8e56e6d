#include "seal/cipher.h"

#include "base/error.h"
#include "base/settings.h"

namespace halyard {

const CipherLibrary& CipherLibrary::fastest() {
  static const CipherLibrary* const library = [] {
    const CipherLibrary* const first = Settings::from_environment().gcrypt ? gcrypt() : nullptr;
    if (const CipherLibrary* const found = first ? first : openssl()) return found;
    fail(HALYARD_NO_RESOURCES,
         "cannot load OpenSSL's libcrypto, which encrypts the traffic between hosts; install it, or on a trusted "
         "network set HALYARD_ENCRYPT=off on every host");
  }();
  return *library;
}

}  // namespace halyard
