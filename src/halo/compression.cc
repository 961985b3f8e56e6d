#include "halo/compression.h"

#include <algorithm>
#include <mutex>

#include "base/split_mix.h"
#include "halo/thresholds.h"

namespace halyard {
namespace {

// What the histories of all this process's halo objects hold of HALYARD_COMPRESS_MEMORY.
std::mutex budget_mutex;
size_t budget_used = 0;

bool may_compress_to(const Agent& agent, Rank rank) {
  const Settings& settings = agent.settings();
  const Rank self = agent.self().rank;
  if (settings.compress == Compress::kOff || rank == kNoRank || rank == self) return false;
  if (settings.compress == Compress::kAuto && codec::best_kernels().is_emulated) return false;
  if (!same_machine(agent.view().endpoint(rank), agent.view().endpoint(self))) return true;
  return settings.compress == Compress::kOn && !settings.use_shm;
}

}  // namespace

Compression::Compression(Agent& agent, std::span<const HaloEdge> edges, std::span<const Rank> ranks)
    : settings_(agent.settings()),
      counters_(agent.counters()),
      offers_(edges.size()),
      codecs_(edges.size()),
      random_state_(settings_.impairment.seed + agent.self().rank) {
  const uint32_t least_bytes = settings_.compress == Compress::kOn ? 0 : thresholds::kSmallestCompressedBytes;
  const auto edge_bytes = [&](size_t edge, size_t depth) {
    return may_compress_to(agent, ranks[edge]) ? EdgeCodec::history_bytes(edges[edge], depth, least_bytes) : 0;
  };
  const auto total_bytes = [&](size_t depth) {
    size_t total = 0;
    for (size_t edge = 0; edge < edges.size(); ++edge) total += edge_bytes(edge, depth);
    return total;
  };

  const std::lock_guard lock(budget_mutex);
  const size_t left = settings_.compress_memory_bytes - std::min(budget_used, settings_.compress_memory_bytes);
  if (total_bytes(codec::kMinDepth) > left) return;
  uint32_t depth = codec::kMaxDepth;
  while (total_bytes(depth) > left) --depth;
  histories_ = PrivatePages::huge(total_bytes(depth));
  unused_histories_ = histories_.span();
  reserved_bytes_ = total_bytes(depth);
  budget_used += reserved_bytes_;
  for (size_t edge = 0; edge < edges.size(); ++edge)
    if (edge_bytes(edge, depth) != 0) offers_[edge] = {depth, least_bytes};
}

Compression::~Compression() {
  const std::lock_guard lock(budget_mutex);
  budget_used -= reserved_bytes_;
}

void Compression::accept(size_t edge, const HaloEdge& description, const EdgeBuffers& buffers, Offer theirs) {
  const size_t depth = std::min(offers_[edge].depth, theirs.depth);
  if (depth == 0) return;
  const size_t least_bytes = std::max(offers_[edge].least_bytes, theirs.least_bytes);
  const size_t bytes = EdgeCodec::history_bytes(description, depth, least_bytes);
  codecs_[edge] = std::make_unique<EdgeCodec>(description, buffers, unused_histories_.first(bytes), depth, least_bytes,
                                              settings_.compress == Compress::kAuto);
  unused_histories_ = unused_histories_.subspan(bytes);
}

template <typename Work>
auto Compression::timed(const Work& work) {
  const Time began = now();
  const auto result = work();
  counters_.codec_ns.add((now() - began).count());
  return result;
}

ByteView Compression::encode(size_t edge, ByteSpan strip, size_t set, Selection selection) {
  header_of(strip).policy = policy_.gossip();
  if (!codecs_[edge]) return strip;
  const auto encode = [&] { return codecs_[edge]->encode(strip, set, selection, compressing_); };
  const ByteView sent = compressing_ ? timed(encode) : encode();
  counters_.compressible_bytes.add(strip.size());
  counters_.compressed_bytes.add(sent.size());
  return sent;
}

void Compression::impair(size_t edge) {
  if (codecs_[edge] && 0x1p-64 * split_mix(random_state_) < settings_.impairment.history)
    codecs_[edge]->damage_histories();
}

bool Compression::open_strip(size_t edge, ByteSpan strip) {
  policy_.merge(header_of(strip).policy);
  if (!codecs_[edge]) return false;
  return codecs_[edge]->open_strip(strip);
}

bool Compression::decode(size_t edge, size_t section, ByteSpan contents) {
  const bool was_readable = codecs_[edge]->is_readable();
  const bool expanded = timed([&] { return codecs_[edge]->decode(section, contents); });
  if (was_readable && !expanded) counters_.strips_refetched.add();
  return expanded;
}

void Compression::on_call(Time began, bool ends_step) {
  const Time present = now();
  in_calls_ += present - began;
  if (!ends_step) return;
  policy_.on_step(present - std::exchange(step_ended_, present), std::exchange(in_calls_, {}));
  compressing_ = settings_.compress == Compress::kOn || policy_.compresses();
}

}  // namespace halyard
