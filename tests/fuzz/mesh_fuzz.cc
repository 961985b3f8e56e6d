// The fields that trail a frame of the mesh, and the gather's letters, through their handlers. No peer has an address.
#include <bit>

#include "fuzz/script.h"
#include "launcher/mesh/gather.h"
#include "launcher/mesh/mesh.h"

using namespace halyard;
using namespace halyard::launcher;

namespace {

constexpr JobId kJob = 1;
constexpr Token kHosts = 7;

Token some_host(fuzz::Script& script) { return 1 + script.take() % kHosts; }

// A frame that a launcher sends to itself is taken apart as any other is, and its channel is its last byte.
void pass_frames(fuzz::Script script) {
  Loop loop;
  const Settings settings{.secret = "a secret that is long enough"};
  mesh::Mesh mesh(loop, settings, 1, 0);
  Bytes frame;
  for (size_t channel = 0; channel < kChannels; ++channel)
    mesh.subscribe(static_cast<Channel>(channel), [&](Token /*from*/, ByteView message) {
      HALYARD_ASSERT(message.size() <= frame.size() &&
                     std::ranges::equal(message, ByteView(frame).first(message.size())));
    });
  const auto some_kind = [&] { return std::rotr(script.take(), 1); };  // a relay's kinds have the top bit
  while (!script.over()) {
    const ByteView start = script.bytes(script.take() % 16);
    frame.assign(start.begin(), start.end());
    for (int hops = script.take() % 3; hops > 0; --hops) {
      encoding::put(frame, some_kind());
      encoding::put(frame, Token{script.take()} % kHosts);
    }
    mesh.send(1, static_cast<Channel>(some_kind()), frame);
    loop.run_once(now());
  }
}

struct Wire final : Transport {
  void send(Token to, Channel /*channel*/, Bytes /*message*/) override { HALYARD_ASSERT(to >= 1 && to <= kHosts); }
  void subscribe(Channel /*channel*/, Handler handler) override { deliver = std::move(handler); }

  Handler deliver;
};

// Its body is mostly zeros, or its lengths would hardly ever fit.
Bytes some_letter(fuzz::Script& script) {
  Bytes letter;
  encoding::put(letter, kJob);
  encoding::put(letter, static_cast<uint8_t>(script.take() % (mesh::kTopics + 1)));
  encoding::put(letter, mesh::Round{script.take()} % 3);
  encoding::put(letter, script.take());
  for (int words = script.take() % 10; words > 0; --words) encoding::put(letter, uint32_t{script.take()} / 4);
  std::ranges::copy(script.bytes(script.take() / 8), std::back_inserter(letter));
  return letter;
}

void pass_letters(fuzz::Script script) {
  Loop loop;
  Wire wire;
  mesh::Gathers gathers(loop, wire, some_host(script));
  std::array<bool, mesh::kTopics> has_contributed{};
  const auto on_gathered = [&](mesh::Topic topic, const std::vector<Bytes>& parts) {
    HALYARD_ASSERT(parts.size() == kHosts);
    has_contributed.at(static_cast<size_t>(topic)) = false;
  };
  mesh::Gather gather(gathers, kJob, {1, 2, 3, 4, 5, 6, 7}, {on_gathered, [] {}});
  while (!script.over()) {
    if (const size_t topic = script.take(); topic < mesh::kTopics && !std::exchange(has_contributed[topic], true))
      gather.contribute(static_cast<mesh::Topic>(topic), {});
    try {
      const Token from = some_host(script);
      wire.deliver(from, some_letter(script));
    } catch (const Error&) {
      continue;
    }
    loop.run_once(now());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pass_frames({data, size});
  pass_letters({data, size});
  return 0;
}
