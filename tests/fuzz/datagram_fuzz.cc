// Whatever parses must encode back to the same bytes, and must not upset a member that receives it.
#include <algorithm>

#include "membership/membership.h"

using namespace halyard;

namespace {

constexpr Rank kRanks = 24;
constexpr HostIndex kHosts = 12;

void feed_to_membership(ByteView input) {
  std::array<Endpoint, kRanks> endpoints{};
  for (Rank rank = 0; rank < kRanks; ++rank) endpoints[rank].host = rank % kHosts;
  Time time{1h};
  Membership membership({endpoints, 0, endpoints[0], 2s, 60s}, time);

  // The input is a run of datagrams, each after a byte that gives its length in fours and one that gives a delay.
  while (input.size() >= 2) {
    const size_t size = std::min(std::to_integer<size_t>(input[0]) * 4, input.size() - 2);
    time += std::to_integer<int>(input[1]) * 5ms;
    membership.handle_datagram(input.subspan(2, size), time);
    input = input.subspan(2 + size);
    membership.advance(time);
    for (const auto& sent : membership.take_outgoing()) HALYARD_ASSERT(sent.bytes.size() <= Datagram::kMaxBytes);
    while (membership.take_event()) continue;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input = std::as_bytes(std::span(data, size));
  if (const auto datagram = Datagram::parse(input, kRanks, kHosts))
    HALYARD_ASSERT(std::ranges::equal(datagram->encode(), input));
  feed_to_membership(input);
  return 0;
}
