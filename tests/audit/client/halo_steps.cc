#include "halo_steps.h"

#include <algorithm>
#include <future>

namespace audit {
namespace {

Bytes strip(uint64_t key, int member, size_t edge) { return noise(mix(mix(key, member), edge), kEdges[edge].bytes()); }

}  // namespace

void HaloSteps::step(uint64_t key) {
  for (size_t edge = 0; edge < kEdges.size(); ++edge) {
    void* outbox = nullptr;
    must(halyard_halo_outbox(team_.halo, edge, &outbox));
    const Bytes bytes = strip(key, team_.me, edge);
    std::ranges::copy(bytes, static_cast<uint8_t*>(outbox));
    recorder_.sent(Promise::Halo, digest(bytes));
    recorder_.count_put();
  }
  // Now and then a member is slow, so that its neighbours' next strips come while it may still read the last.
  if (mix(key, team_.me) % 16 == 0) sleep_for(0.003);
  for (size_t edge = 0; last_key_ && edge < kEdges.size(); ++edge)
    recorder_.expect(Promise::Halo, digest(inboxes_[edge], kEdges[edge ^ 1].bytes()), expected(*last_key_, edge),
                     "a strip, just before the next start");

  if (!variants.strips || mix(key + 1, team_.me) % 4 != 0 || !start_on_another_thread())
    must(halyard_halo_start(team_.halo));
  if (variants.rare_calls && mix(~key, team_.me) % 4 == 0) must(halyard_halo_quiet(team_.halo));
  must(halyard_halo_wait(team_.halo));
  for (size_t edge = 0; edge < kEdges.size(); ++edge) {
    must(halyard_halo_inbox(team_.halo, edge, &inboxes_[edge]));
    recorder_.got(Promise::Halo, digest(inboxes_[edge], kEdges[edge ^ 1].bytes()), expected(key, edge), "a strip");
  }
  last_key_ = key;
}

// The strips must outlive the thread that sent them. Its error does not, so the caller must meet that again.
bool HaloSteps::start_on_another_thread() {
  const halyard_status status = std::async(std::launch::async, halyard_halo_start, team_.halo).get();
  if (status != HALYARD_OK) recorder_.expect(Promise::Halo, status, HALYARD_PEER_FAILED, "a start on another thread");
  return status == HALYARD_OK;
}

uint64_t HaloSteps::expected(uint64_t key, size_t edge) const {
  return digest(strip(key, team_.neighbour(edge), edge ^ 1));
}

}  // namespace audit
