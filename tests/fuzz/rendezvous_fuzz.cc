// Messages from several callers, raw or nearly right, through the parser and into a hub.
#include "base/error.h"
#include "fuzz/script.h"
#include "launcher/mesh/hub.h"

using namespace halyard;
using namespace halyard::launcher;
using namespace halyard::launcher::mesh;

namespace {

constexpr Fit kFit{.ranks = 3, .hosts = 3};

// Small numbers, so that messages agree with each other often enough to get a job going.
Message plausible(fuzz::Script& script, uint64_t proposal) {
  const auto small = [&](uint32_t limit) -> uint32_t { return script.take() % limit; };
  const uint32_t kind = small(12);
  if (kind == 0) return Ping{};
  if (kind == 1) return Ended{small(3)};
  if (kind < 7) return Pledge{proposal};
  Join join{kFit, {{.token = small(5)}, small(kFit.hosts + 2) - 1, small(2)}, {}, small(9) == 0, small(9) == 0};
  if (kind == 7) join.membership = Membership{small(3), {{.token = small(5)}}, small(2) == 0, small(2) == 0};
  if (small(9) == 0) join.fit.failure_timeout = 1s;
  return join;
}

void feed(Hub& hub, ConnectionId caller, ByteView bytes) {
  try {
    const auto message = encoding::decode<Message>(bytes);
    HALYARD_ASSERT(encoding::encode(message).size() == bytes.size());
    hub.handle(caller, message);
  } catch (const Error&) {
    hub.hang_up(caller);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  Hub hub(kFit, {{.token = 1}, 0});
  uint64_t proposal = 0;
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
      feed(hub, caller, encoding::encode(plausible(script, proposal)));
    for (const Delivery& delivery : hub.poll()) {
      const Bytes bytes = encoding::encode(delivery.message);
      HALYARD_ASSERT(encoding::encode(encoding::decode<Message>(bytes)) == bytes);
      if (const auto* each = std::get_if<Proposal>(&delivery.message)) proposal = each->number;
      if (const auto* roster = std::get_if<Roster>(&delivery.message))
        for (HostIndex index = 0; index < kFit.hosts; ++index)
          HALYARD_ASSERT(roster->founders.at(index).asked_index == index);
    }
  }
  return 0;
}
