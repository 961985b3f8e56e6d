// A halo object's compression: which edges have it, within what memory, and at which steps.
#pragma once

#include <memory>

#include "agent/agent.h"
#include "halo/compression_policy.h"
#include "halo/edge_codec.h"

namespace halyard {

// It lasts from one opening of the halo object to the next, so a recovery starts every history afresh.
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

  // Returns what to send for the outgoing strip of an edge that has headers.
  ByteView encode(size_t edge, const EdgeBuffers& buffers, size_t set, Selection selection, StripHeader header);
  // Returns the incoming strip of such an edge, expanded if need be. If it cannot be expanded, `fetch` must fill its
  // argument with the strip as it was before it was compressed.
  ByteSpan decode(size_t edge, const EdgeBuffers& buffers, size_t set, Selection selection,
                  FunctionRef<void(ByteSpan)> fetch);

  bool is_compressing() const { return compressing_ && offers_any(); }
  // Does one piece of the work on the coming strips, the incoming ones first. Returns false if there is none left.
  bool work_ahead(Selection selection);

  // The program has been in one of the exchange's calls since `began`. The step ends with the last of them.
  void on_call(Time began, bool ends_step);

 private:
  const Settings& settings_;
  Counters& counters_;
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
