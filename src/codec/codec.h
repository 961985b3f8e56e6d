// Lossless compression of a stream of strips of floats or doubles. format.h describes the method and the messages.
#pragma once

#include <optional>
#include <vector>

#include "codec/fit.h"
#include "codec/history.h"

namespace halyard::codec {

// No message is longer than its strip by more than this.
constexpr size_t kMaxExpansion = sizeof(MessageHeader) + kMaxDepth * sizeof(double);

class Encoder {
 public:
  // How much space `encode` needs. It is more than the longest message.
  static size_t output_space(const StreamShape& shape);

  Encoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = vector_kernels())
      : history_(shape, history_memory, kernels) {}

  // Writes the next strip's message at the start of `output`, and returns its length.
  size_t encode(ByteView strip, ByteSpan output);
  // Most of the work on a strip is its prediction. This does that work early, if it is still to be done.
  bool can_predict_ahead() const { return history_.can_predict_ahead(); }
  void predict_ahead();
  // Forgets the history. The next message tells the decoder to do so too.
  void restart() { history_.clear(), samples_.clear(); }
  // Whether predictions use a full history, so that the next message shows how well the stream compresses.
  bool is_warm() const { return history_.order() == history_.shape().depth; }

 private:
  template <typename Real>
  size_t encode_as(ByteView strip, ByteSpan output);
  template <typename Real>
  void sample_history();
  template <typename Real>
  History::Coefficients fit(ByteView strip);
  size_t sample_place(size_t sample) const;
  bool needs_fit() const;
  void note_length(size_t bytes, bool fitted);

  History history_;
  Fit fit_;
  std::vector<Sample> samples_;  // of the history, for a fit to the next strip; empty if none is due
  size_t bytes_after_fit_ = 0;   // of the first message that used the latest fit
  size_t last_bytes_ = 0;
  bool fit_is_new_ = false;  // whether the next message is that one
  bool last_fit_gained_ = false;
};

class Decoder {
 public:
  Decoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = vector_kernels())
      : history_(shape, history_memory, kernels) {}

  // Decodes the message at the start of `input`, which is not trusted, and returns its length. It returns nothing if
  // the message is malformed, or if the encoder's history is not the same as this one. The strip is then undefined, and
  // every message is refused until the encoder restarts.
  std::optional<size_t> decode(ByteView input, ByteSpan strip);
  // As in Encoder.
  bool can_predict_ahead() const { return history_.can_predict_ahead(); }
  void predict_ahead();

 private:
  template <typename Real>
  bool decode_as(const MessageHeader& header, ByteView body, ByteSpan strip);

  History history_;
};

}  // namespace halyard::codec
