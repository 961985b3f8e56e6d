// Compresses and expands the strips of one edge.
//
// A compressed strip is its header, and then for each selected section that is not empty a byte and its contents: 1 and
// a codec message, or 0 and the section as it is. The sender alone decides which. A section that is not given to the
// codec loses its history, and the codec's next message says so.
#pragma once

#include <optional>
#include <variant>

#include "base/private_pages.h"
#include "codec/codec.h"
#include "codec/rounded.h"
#include "halo/edge_buffers.h"

namespace halyard {

class EdgeCodec {
 public:
  // What the histories of both directions need. Sections under `least_bytes` need nothing.
  static size_t history_bytes(const HaloEdge& edge, size_t depth, size_t least_bytes);

  // The two ends must give the same `depth` and `least_bytes`. `histories` is zeroed, and has room for that depth. It
  // and `buffers` outlive the object.
  EdgeCodec(const HaloEdge& edge, const EdgeBuffers& buffers, ByteSpan histories, size_t depth, size_t least_bytes,
            bool skips_noise);
  EdgeCodec(const EdgeCodec&) = delete;

  bool can_compress(Selection selection) const;
  // Returns what to send for the outgoing strip of `set`. Unless it may and can compress, that is the strip itself.
  ByteView encode(ByteSpan strip, size_t set, Selection selection, bool compress);

  // Reads the header of an incoming strip, and returns whether the strip is compressed.
  bool open_strip(ByteSpan strip);
  // Expands that strip's next section that is not empty. If it cannot, it returns false, for the later ones too. The
  // next outgoing header then asks the neighbour to restart its histories.
  bool decode(size_t section, ByteSpan contents);
  bool is_readable() const { return !wants_restart_; }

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
    bool can_compress() const { return encoder && backoff.strips_left == 0; }
    void restart();

    Section section;
    std::optional<std::variant<codec::Encoder, codec::RoundedEncoder>> encoder;
    std::optional<std::variant<codec::Decoder, codec::RoundedDecoder>> decoder;
    NoiseBackoff backoff;
  };

  // It returns 0 if the section must travel as it is.
  size_t encode_section(Stream& stream, ByteView section, ByteSpan output);
  std::optional<size_t> decode_section(Stream& stream, ByteSpan contents) const;

  const EdgeBuffers& buffers_;
  const bool skips_noise_;
  std::vector<Stream> streams_;  // by section
  ByteSpan decoder_histories_;
  Alternating<PrivatePages> encoded_;  // the network may still be reading the other one
  ByteView unread_;                    // of the incoming strip
  bool wants_restart_ = false;
};

}  // namespace halyard
