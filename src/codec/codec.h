// Lossless compression of a stream of strips of floats or doubles. format.h describes the method and the messages.
#pragma once

#include <optional>

#include "codec/history.h"
#include "codec/tuner.h"

namespace halyard::codec {

// No message is longer than its strip by more than this.
constexpr size_t kMaxExpansion = sizeof(MessageHeader) + kMaxDepth * sizeof(double);

class Encoder {
 public:
  // How much space `encode` needs. It is more than the longest message.
  static size_t output_space(const StreamShape& shape);

  Encoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = best_kernels())
      : kernels_(kernels.of(shape.element)), history_(shape, history_memory), tuner_(shape) {}

  // Writes the next strip's message at the start of `output`, and returns its length.
  size_t encode(ByteView strip, ByteSpan output);
  // Forgets the history. The next message tells the decoder to do so too.
  void restart() { history_.clear(); }
  // Whether the history is long enough for the next message to show how well the stream compresses.
  bool is_warm() const { return history_.position() >= std::min(history_.shape().depth, kWarmStrips); }

 private:
  static constexpr size_t kWarmStrips = 7;

  const ElementKernels& kernels_;
  History history_;
  Weights weights_;
  Tuner tuner_;
};

class Decoder {
 public:
  Decoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = best_kernels())
      : kernels_(kernels.of(shape.element)), history_(shape, history_memory) {}

  // Decodes the message at the start of `input`, which is not trusted, and returns its length. It returns nothing if
  // the message is malformed, or if the encoder's history is not the same as this one. The strip is then undefined, and
  // every message is refused until the encoder restarts.
  std::optional<size_t> decode(ByteView input, ByteSpan strip);

 private:
  bool decode_rest(const MessageHeader& header, ByteView rest, ByteSpan strip);

  const ElementKernels& kernels_;
  History history_;
  Weights weights_;
};

}  // namespace halyard::codec
