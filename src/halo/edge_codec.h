// Compresses and expands the strips of one edge.
//
// A compressed strip is its header, and then for each selected section that is not empty a byte and its contents: 1 and
// a codec message, or 0 and the section as it is. The sender alone decides which. A section that is not given to the
// codec loses its history, and the codec's next message says so.
#pragma once

#include <optional>

#include "base/private_pages.h"
#include "codec/codec.h"
#include "halo/edge_buffers.h"

namespace halyard {

class EdgeCodec {
 public:
  // What the histories of both directions need for each strip of depth. Sections under `least_bytes` need nothing.
  static size_t history_bytes_per_strip(const HaloEdge& edge, size_t least_bytes);

  // The two ends must give the same `depth` and `least_bytes`. `buffers` outlives the object.
  EdgeCodec(const HaloEdge& edge, const EdgeBuffers& buffers, size_t depth, size_t least_bytes, bool skips_noise);
  EdgeCodec(const EdgeCodec&) = delete;

  // Returns what to send for the outgoing strip of `set`, which may be the strip itself, with its header filled in.
  ByteView encode(size_t set, Selection selection, StripHeader header, bool compress);
  // Expands the incoming strip of `set` into `decoded()`, if it is compressed. Returns false if it could not. The next
  // outgoing header then asks the neighbour to restart its histories.
  bool decode(size_t set, Selection selection);
  ByteSpan decoded() const { return decoded_.span(); }

  // Makes the prediction for one of the selected sections of the next strip in the given direction. Returns false if
  // all have been made.
  bool predict_ahead(Selection selection, bool incoming);

  // For fault injection: makes the decoders' histories differ from the neighbour's encoders'.
  void damage_histories();

 private:
  // Stops compressing a section that turns out to be noise, and tries again after ever longer pauses.
  struct NoiseBackoff {
    // For each strip that was predicted from a full history.
    void note(bool shrank);

    uint32_t failures_allowed = 0;
    uint32_t strips_left = 0;
    uint32_t last_pause = 0;
  };
  struct Stream {
    std::optional<codec::Encoder> encoder;
    std::optional<codec::Decoder> decoder;
    NoiseBackoff backoff;
  };

  size_t encode_section(Stream& stream, ByteView section, ByteSpan output);
  bool decode_sections(ByteView input, Selection selection);

  const EdgeBuffers& buffers_;
  const bool skips_noise_;
  std::vector<Stream> streams_;  // by section
  PrivatePages encoder_histories_;
  PrivatePages decoder_histories_;
  Alternating<PrivatePages> encoded_;  // the network may still be reading the other one
  PrivatePages decoded_;
  bool wants_restart_ = false;
};

}  // namespace halyard
