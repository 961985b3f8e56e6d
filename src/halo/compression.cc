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
  const auto bytes_per_strip = [&](size_t edge) {
    return may_compress_to(agent, ranks[edge]) ? EdgeCodec::history_bytes_per_strip(edges[edge], least_bytes) : 0;
  };
  size_t total = 0;
  for (size_t edge = 0; edge < edges.size(); ++edge) total += bytes_per_strip(edge);
  if (total == 0) return;

  const std::lock_guard lock(budget_mutex);
  const size_t left = settings_.compress_memory_bytes - std::min(budget_used, settings_.compress_memory_bytes);
  const uint32_t depth = std::min(codec::kMaxDepth, left / total);
  if (depth < thresholds::kShallowestHistory) return;
  reserved_bytes_ = depth * total;
  budget_used += reserved_bytes_;
  for (size_t edge = 0; edge < edges.size(); ++edge)
    if (bytes_per_strip(edge) != 0) offers_[edge] = {depth, least_bytes};
}

Compression::~Compression() {
  const std::lock_guard lock(budget_mutex);
  budget_used -= reserved_bytes_;
}

void Compression::accept(size_t edge, const HaloEdge& description, const EdgeBuffers& buffers, Offer theirs) {
  const size_t depth = std::min(offers_[edge].depth, theirs.depth);
  if (depth == 0) return;
  codecs_[edge] =
      std::make_unique<EdgeCodec>(description, buffers, depth, std::max(offers_[edge].least_bytes, theirs.least_bytes),
                                  settings_.compress == Compress::kAuto);
}

ByteView Compression::encode(size_t edge, const EdgeBuffers& buffers, size_t set, Selection selection,
                             StripHeader header) {
  header.policy = policy_.gossip();
  const ByteSpan strip = buffers.outgoing(set);
  if (!codecs_[edge]) {
    header_of(strip) = header;
    return strip;
  }
  const Time began = now();
  const ByteView sent = codecs_[edge]->encode(set, selection, header, compressing_);
  counters_.codec_ns.add((now() - began).count());
  counters_.compressible_bytes.add(strip.size());
  counters_.compressed_bytes.add(sent.size());
  return sent;
}

ByteSpan Compression::decode(size_t edge, const EdgeBuffers& buffers, size_t set, Selection selection,
                             FunctionRef<void(ByteSpan)> fetch) {
  const ByteSpan strip = buffers.incoming(set);
  policy_.merge(header_of(strip).policy);
  EdgeCodec* const codec = codecs_[edge].get();
  if (!codec) return strip;
  if (0x1p-64 * split_mix(random_state_) < settings_.impairment.history) codec->damage_histories();

  const Time began = now();
  const bool expanded = codec->decode(set, selection);
  counters_.codec_ns.add((now() - began).count());
  if (header_of(strip).compressed_bytes == 0) return strip;
  const ByteSpan decoded = codec->decoded().first(strip.size());
  if (!expanded) {
    counters_.strips_refetched.add();
    fetch(decoded);
  }
  return decoded;
}

bool Compression::work_ahead(Selection selection) {
  const Time began = now();
  for (const bool incoming : {true, false}) {
    for (const std::unique_ptr<EdgeCodec>& codec : codecs_) {
      if (!codec || !codec->predict_ahead(selection, incoming)) continue;
      counters_.codec_ns.add((now() - began).count());
      return true;
    }
  }
  return false;
}

void Compression::on_call(Time began, bool ends_step) {
  const Time present = now();
  in_calls_ += present - began;
  if (!ends_step) return;
  policy_.on_step(present - std::exchange(step_ended_, present), std::exchange(in_calls_, {}));
  compressing_ = settings_.compress == Compress::kOn || policy_.compresses();
}

}  // namespace halyard
