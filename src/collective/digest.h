// Short names for long things, by which processes compare them or tag the messages about them.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/bytes.h"

namespace halyard {

uint64_t digest(ByteView bytes);

inline uint64_t digest(std::initializer_list<uint64_t> words) { return digest(std::as_bytes(std::span(words))); }

}  // namespace halyard
