#include "path/handshake.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace halyard {
namespace {

constexpr std::string_view kOpening = "handshake: opening";
constexpr std::string_view kAcceptor = "handshake: acceptor";
constexpr std::string_view kCaller = "handshake: caller";
constexpr std::string_view kStream = "handshake: stream";

}  // namespace

Handshake::Handshake(const Secret& secret) : secret_(&secret), state_(State::kWantsHello) {}

Handshake::Handshake(const Secret& secret, const Hello& hello)
    : secret_(&secret), is_caller_(true), state_(State::kWantsChallenge), opening_{.hello = hello} {
  fill_random(opening_.hello.nonce);
  opening_.proof = secret.prove(kOpening, {bytes_of(opening_.hello)});
}

ByteSpan Handshake::space() {
  switch (state_) {
    case State::kWantsHello:
      return writable_bytes_of(opening_).subspan(filled_);
    case State::kWantsChallenge:
      return writable_bytes_of(challenge_).subspan(filled_);
    case State::kWantsProof:
      return writable_bytes_of(proof_).subspan(filled_);
    default:
      return {};
  }
}

ByteView Handshake::received(size_t count) {
  filled_ += count;
  // The magic number and the version start out right, so they can be checked before all their bytes have come.
  if (hello().magic != Hello::kMagic || hello().version != Hello::kVersion) state_ = State::kRefused;
  if (!space().empty()) return {};
  filled_ = 0;
  if (state_ == State::kWantsHello) return answer_hello();
  if (state_ == State::kWantsChallenge) return answer_challenge();
  if (state_ != State::kWantsProof) return {};
  state_ = secret_->verify(proof_, kCaller, {bytes_of(hello()), challenge_.nonce}) ? State::kProven : State::kRefused;
  if (state_ == State::kProven || hello().sealing == Sealing::kNone) return {};
  // The caller counts itself admitted. Zeros are no record, so it learns of the damage, which a mere close would hide.
  challenge_ = {};
  return bytes_of(challenge_);
}

ByteView Handshake::answer_hello() {
  state_ = State::kRefused;
  if (secret_->verify(opening_.proof, kOpening, {bytes_of(hello())}) && hello().sealing <= Sealing::kNone) {
    fill_random(challenge_.nonce);
    challenge_.proof = secret_->prove(kAcceptor, {bytes_of(hello()), challenge_.nonce});
    state_ = State::kWantsProof;
  }
  return bytes_of(challenge_);
}

ByteView Handshake::answer_challenge() {
  state_ = State::kRefused;
  if (!secret_->verify(challenge_.proof, kAcceptor, {bytes_of(hello()), challenge_.nonce})) return {};
  proof_ = secret_->prove(kCaller, {bytes_of(hello()), challenge_.nonce});
  state_ = State::kProven;
  return proof_;
}

Seals Handshake::take_seals() {
  HALYARD_ASSERT(state_ == State::kProven && !std::exchange(seals_taken_, true));
  const auto sent_by = [&](bool caller) {
    return KeySchedule::Setup{secret_->derive(kStream, {bytes_of(hello()), challenge_.nonce, bytes_of(caller)}),
                              hello().sealing};
  };
  return {Sealer(sent_by(is_caller_)), Opener(sent_by(!is_caller_))};
}

}  // namespace halyard
