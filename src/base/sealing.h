// How a connection's bytes are protected after its handshake.
#pragma once

#include <cstdint>

namespace halyard {

enum class Sealing : uint8_t {
  kEncrypted,  // against reading, changing and accidents
  kChecksum,   // against accidents only: HALYARD_ENCRYPT=off
  kNone,       // for bytes that stay on one host
};

}  // namespace halyard
