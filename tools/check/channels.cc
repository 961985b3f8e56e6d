#include "check/channels.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

namespace halyard::check {
namespace {

constexpr size_t kMaxChannels = 8;

// Near and far, so that a job of any shape has channels both within hosts and between them. The first leads to the
// next member.
std::vector<int> choose_steps(int members) {
  std::vector<int> steps;
  for (const int wanted : std::array<int, kMaxChannels>{1, -1, 2, -3, 5, -8, members / 2, members / 3}) {
    const int step = (wanted % members + members) % members;
    if (step != 0 && std::ranges::count(steps, step) == 0) steps.push_back(step);
  }
  if (steps.empty()) steps.push_back(0);
  return steps;
}

}  // namespace

Channels::Channels(const Workload& workload, CallRecorder& recorder)
    : area_bytes_(round_up(workload.batch_bytes, kCacheLine)) {
  int ranks = 0;
  halyard_rank(&self_);
  halyard_size(&ranks);
  members_ = workload.group_of(self_, ranks);
  steps_ = choose_steps(members_.size());

  void* memory = nullptr;
  recorder.call(ApiCall::set_up,
                [&] { return halyard_alloc(kMaxChannels * channel_bytes() + sizeof(SharedWords), 0, &memory); });
  memory_ = static_cast<std::byte*>(memory);

  if (members_.size() < ranks) {
    std::vector<int> list(members_.size());
    std::iota(list.begin(), list.end(), members_.first);
    recorder.call(ApiCall::set_up, [&] { return halyard_group_create(list.data(), list.size(), 0, &group_); });
  }
}

int Channels::around(int step) const {
  const int size = members_.size();
  return members_.first + ((self_ - members_.first + step) % size + size) % size;
}

std::vector<int> Channels::peers() const {
  std::set<int> peers;
  for (size_t channel = 0; channel < count(); ++channel)
    peers.insert({receiver(channel), sender(channel), incoming_relay(channel)});
  peers.erase(self_);
  return {peers.begin(), peers.end()};
}

uint64_t Channels::digest_writes_of(int rank) const {
  uint64_t digest = 0;
  const auto add = [&](const void* memory, size_t bytes) { digest = XXH3_64bits_withSeed(memory, bytes, digest); };
  for (size_t channel = 0; channel < count(); ++channel) {
    if (sender(channel) == rank) {
      add(&words(channel), offsetof(ChannelWords, released));
      add(area(channel, 0), 3 * area_bytes_);
    }
    if (receiver(channel) == rank) add(&words(channel).released, sizeof(uint64_t));
    if (around(-relay_step(channel)) == rank) add(relay_area(channel), Batch::kMaxRelayedBytes);
  }
  return digest;
}

}  // namespace halyard::check
