// A halo object's compression: which edges have it, within what memory, and at which steps.
#pragma once

#include <memory>

#include "agent/agent.h"
#include "halo/compression_policy.h"
#include "halo/edge_codec.h"

namespace halyard {

class Compression {
 public:
  // What one end of an edge proposes. The edge gets the smaller depth, and the greater size.
  struct Offer {
    uint32_t depth = 0;  // 0 for no compression
    uint32_t least_bytes = 0;
  };

  // `ranks` has the rank at the far end of each edge, or kNoRank. It takes its share of HALYARD_COMPRESS_MEMORY.
  Compression(Agent& agent, std::span<const HaloEdge> edges, std::span<const Rank> ranks);
  Compression(const Compression&) = delete;
  ~Compression();

  bool offers_any() const { return reserved_bytes_ != 0; }
  Offer offer(size_t edge) const { return offers_[edge]; }
  void accept(size_t edge, const HaloEdge& description, const EdgeBuffers& buffers, Offer theirs);

  // Whether `encode` is about to return a compressed strip.
  bool will_compress(size_t edge, Selection selection) const {
    return compressing_ && codecs_[edge] && codecs_[edge]->can_compress(selection);
  }
  // These three are for edges that have headers. The first returns what to send for an outgoing strip.
  ByteView encode(size_t edge, ByteSpan strip, size_t set, Selection selection);
  // Reads an incoming strip's header, and returns whether the strip is compressed.
  bool open_strip(size_t edge, ByteSpan strip);

  // For HALYARD_IMPAIR: it may damage the edge's histories.
  bool is_impaired() const { return settings_.impairment.history > 0; }
  void impair(size_t edge);
  // See EdgeCodec::decode.
  bool decode(size_t edge, size_t section, ByteSpan contents);

  // The program has been in one of the exchange's calls since `began`. The step ends with the last of them.
  void on_call(Time began, bool ends_step);

 private:
  template <typename Work>
  auto timed(const Work& work);

  const Settings& settings_;
  Counters& counters_;
  PrivatePages histories_;
  ByteSpan unused_histories_;
  std::vector<Offer> offers_;                       // by edge
  std::vector<std::unique_ptr<EdgeCodec>> codecs_;  // by edge; null where there is no compression
  size_t reserved_bytes_ = 0;
  CompressionPolicy policy_;
  bool compressing_ = true;  // at this step
  Time step_ended_ = now();
  Duration in_calls_{};
  uint64_t random_state_;  // for HALYARD_IMPAIR
};

}  // namespace halyard
