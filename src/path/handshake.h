// Challenge and response, with no I/O. Both ends prove the secret, and neither can replay an old proof:
//
//   dialler   Hello (who calls whom, and why; a nonce)  ->
//                                                       <-  a nonce, and a proof over the hello and that nonce
//             a proof over the same                     ->
#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "path/secret.h"

namespace halyard {

enum class Purpose : uint8_t {
  kFrames = 1,  // a path
  kAttach,      // to be handed the other's heap
  kRendezvous,  // between launchers
  kStatus,      // from a tool to a launcher
};

using Nonce = std::array<std::byte, 16>;

struct Hello {
  static constexpr uint32_t kMagic = 0x44594c48;  // "HLYD"
  static constexpr uint8_t kVersion = 1;

  uint32_t magic = kMagic;
  uint8_t version = kVersion;
  Purpose purpose = Purpose::kFrames;
  uint16_t ordinal = 0;  // counts the dialler's calls to this peer, so that both ends rank their paths alike
  JobId job = 0;
  Identity from;
  Identity to;
  Nonce nonce{};  // filled in by the handshake
};
static_assert(sizeof(Hello) == 48);

// Feed it exactly the bytes that it wants, and send whatever it answers.
class Handshake {
 public:
  enum class State { kWantsHello, kWantsChallenge, kWantsProof, kProven, kRefused };

  // The acceptor's side. It must judge `hello()` for itself once that is proven.
  explicit Handshake(const Secret& secret);
  // The dialler's side, which starts by sending `bytes_of(hello())`.
  Handshake(const Secret& secret, const Hello& hello);

  State state() const { return state_; }
  const Hello& hello() const { return hello_; }

  // Where the next bytes from the other end go. Empty once proven or refused.
  ByteSpan space();
  // Says that `count` bytes were put in `space()`. Returns what to send, which is often nothing.
  ByteView received(size_t count);

 private:
  struct Challenge {
    Nonce nonce;
    Proof proof;
  };

  ByteView answer_hello();
  ByteView answer_challenge();

  const Secret* secret_;
  State state_;
  size_t filled_ = 0;
  Hello hello_;
  Challenge challenge_{};
  Proof proof_{};
};

}  // namespace halyard
