// Challenge and response, with no I/O. Both ends prove the secret, and neither can replay an old proof:
//
//   caller   Hello (who calls whom, and why; a nonce), and a proof over it  ->
//                                                                           <-  a nonce, and a proof over both
//            a proof over the hello and that nonce                          ->
//
// Any proof lets guesses at the secret be tested offline, so the acceptor gives one only to a caller that has given
// one. The first proof alone admits nobody, since it could be a replay.
#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "path/secret.h"
#include "seal/record.h"

namespace halyard {

enum class Purpose : uint8_t {
  kFrames = 1,  // a path
  kAttach,      // to be handed the other's heap
  kRendezvous,  // from a launcher to a hub
  kStatus,      // from a tool to a launcher
  kAbort,       // from a rank to another host's launcher: see bootstrap/abort_notice.h
  kMesh,        // between the launchers of one job
  kRelay,       // from a rank to a third host's launcher, which then splices the connection to the rank that it names
  kRelayedFrames,  // a path through such a splice; this second handshake is between the two ranks
};

constexpr bool is_through_relay(Purpose purpose) {
  return purpose == Purpose::kRelay || purpose == Purpose::kRelayedFrames;
}

using Nonce = std::array<std::byte, 16>;

struct Hello {
  static constexpr uint32_t kMagic = 0x44594c48;  // "HLYD"
  static constexpr uint8_t kVersion = 6;

  uint32_t magic = kMagic;
  uint8_t version = kVersion;
  Purpose purpose = Purpose::kFrames;
  uint16_t ordinal = 0;  // counts the dialler's calls to this peer, so that both ends rank their paths alike
  JobId job = 0;
  Identity from;
  Identity to;
  Sealing sealing = Sealing::kEncrypted;  // of both directions; the caller chooses, and the acceptor must judge
  std::array<std::byte, 15> nonce{};      // filled in by the handshake
};
static_assert(sizeof(Hello) == 48);

struct Seals {
  Sealer outgoing;
  Opener incoming;
};

// Feed it exactly the bytes that it wants, and send whatever it answers. Of several copies only one may be fed, since
// a replayed challenge would give two callers the same keys.
class Handshake {
 public:
  enum class State { kWantsHello, kWantsChallenge, kWantsProof, kProven, kRefused };

  // The acceptor's side. It must judge `hello()` for itself once that is proven.
  explicit Handshake(const Secret& secret);
  // The caller's side, which starts by sending `opening()`.
  Handshake(const Secret& secret, const Hello& hello);

  State state() const { return state_; }
  const Hello& hello() const { return opening_.hello; }
  ByteView opening() const { return bytes_of(opening_); }

  // Once proven, and only once, since a second sealer would repeat the first's nonces. The keys depend on the whole
  // hello, both ends' random nonces and the direction. The hello's sealing must not be kNone.
  Seals take_seals();

  // Where the next bytes from the other end go. Empty once proven or refused.
  ByteSpan space();
  // Says that `count` bytes were put in `space()`. Returns what to send, which is often nothing.
  ByteView received(size_t count);

 private:
  struct Opening {
    Hello hello;
    Proof proof;
  };
  // All zeros if the acceptor refuses the opening, so that the caller can tell a wrong secret from a lost connection.
  struct Challenge {
    Nonce nonce;
    Proof proof;
  };

  ByteView answer_hello();
  ByteView answer_challenge();

  const Secret* secret_;
  bool is_caller_ = false;
  bool seals_taken_ = false;
  State state_;
  size_t filled_ = 0;
  Opening opening_{};
  Challenge challenge_{};
  Proof proof_{};
};

}  // namespace halyard
