// Lossless compression of a stream of strips of floats or doubles. format.h describes the method and the messages.
#pragma once

#include <optional>
#include <vector>

#include "codec/fit.h"
#include "codec/history.h"

namespace halyard::codec {

// No message is longer than its strip by more than this.
constexpr size_t kMaxExpansion = sizeof(MessageHeader);

class Encoder {
 public:
  // How much space `encode` needs. It is more than the longest message.
  static size_t output_space(const StreamShape& shape);

  Encoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = vector_kernels())
      : history_(shape, history_memory), kernels_(kernels) {}

  // Writes the next strip's message at the start of `output`, and returns its length.
  size_t encode(ByteView strip, ByteSpan output);
  // Forgets the history. The next message tells the decoder to do so too.
  void restart() { history_.clear(); }
  // Whether the history is full, so that the next message shows how well the stream compresses.
  bool is_warm() const { return history_.size() == history_.shape().depth; }

 private:
  template <typename Real>
  size_t encode_as(ByteView strip, ByteSpan output);
  template <typename Real>
  void fit(ByteView strip, size_t order);
  bool needs_fit() const;

  History history_;
  const Kernels& kernels_;
  Fit fit_;
  size_t bytes_after_fit_ = 0;  // of the message that the latest fit was made for
  size_t last_bytes_ = 0;
  bool last_fit_gained_ = false;
};

class Decoder {
 public:
  Decoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = vector_kernels())
      : history_(shape, history_memory), kernels_(kernels) {}

  // Decodes the message at the start of `input`, which is not trusted, and returns its length. It returns nothing if
  // the message is malformed, or if the encoder's history is not the same as this one. The strip is then undefined, and
  // every message is refused until the encoder restarts.
  std::optional<size_t> decode(ByteView input, ByteSpan strip);

 private:
  template <typename Real>
  bool decode_as(const MessageHeader& header, ByteView body, ByteSpan strip);

  History history_;
  const Kernels& kernels_;
};

}  // namespace halyard::codec
