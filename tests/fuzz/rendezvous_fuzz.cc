// Messages from several callers, raw or nearly right, through the parser and into a hub.
#include "base/error.h"
#include "fuzz/script.h"
#include "launcher/rendezvous/hub.h"

using namespace halyard;
using namespace halyard::launcher::rendezvous;

namespace {

constexpr HostIndex kHosts = 3;

// Small numbers, so that messages agree with each other often enough to get a job going.
Message plausible(fuzz::Script& script) {
  const auto small = [&](uint32_t limit) -> uint32_t { return script.take() % limit; };
  switch (small(10)) {
    case 0:
      return Gather{static_cast<Topic>(small(kTopics)), small(3), Bytes(small(4))};
    case 1:
      return Absence{static_cast<Topic>(small(kTopics)), small(3), 1};
    case 2:
      return End{{.kind = static_cast<launcher::Ending::Kind>(small(4)), .firsthand = small(2) > 0}};
    case 3:
      return Routed{small(5), small(5), 1, launcher::placement::Envelope{small(3), launcher::placement::Promise{}}};
    case 4:
      return Done{};
    case 5:
      return Relay{.host = small(kHosts + 1)};
    case 6:
      return Heard{};
    default:
      return Join{kHosts, kHosts, small(kHosts + 2) - 1, small(5), small(3), small(3)};
  }
}

void feed(Hub& hub, ConnectionId caller, ByteView bytes) {
  try {
    for (ByteView before = bytes; std::optional<Message> message = decode(bytes); before = bytes) {
      HALYARD_ASSERT(std::ranges::equal(encode(*message), before.first(before.size() - bytes.size())));
      hub.handle(caller, std::move(*message));
    }
  } catch (const Error&) {
    hub.hang_up(caller);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  const JobOptions options{.ranks = kHosts, .hosts = kHosts};
  const Settings settings;
  const launcher::Self self{options, settings, 1, 0};
  Hub hub(self);
  while (!script.over()) {
    const ConnectionId caller = script.take() % 6;
    const uint8_t action = script.take() % 8;
    if (action == 0)
      hub.hang_up(caller);
    else if (action == 1)
      for (int ticks = script.take() % 100; ticks > 0; --ticks) hub.tick();
    else if (action == 2)
      feed(hub, caller, script.bytes(script.take()));
    else
      feed(hub, caller, encode(plausible(script)));
    for (const Delivery& delivery : hub.take_deliveries()) {
      const Bytes bytes = encode(delivery.message);
      ByteView view = bytes;
      HALYARD_ASSERT(decode(view) && view.empty());
    }
  }
  return 0;
}
