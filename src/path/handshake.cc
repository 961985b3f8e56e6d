#include "path/handshake.h"

namespace halyard {
namespace {

constexpr std::string_view kAcceptor = "handshake: acceptor";
constexpr std::string_view kDialler = "handshake: dialler";

}  // namespace

Handshake::Handshake(const Secret& secret) : secret_(&secret), state_(State::kWantsHello) {}

Handshake::Handshake(const Secret& secret, const Hello& hello)
    : secret_(&secret), state_(State::kWantsChallenge), hello_(hello) {
  fill_random(hello_.nonce);
}

ByteSpan Handshake::space() {
  switch (state_) {
    case State::kWantsHello:
      return writable_bytes_of(hello_).subspan(filled_);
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
  if (!space().empty()) return {};
  filled_ = 0;
  if (state_ == State::kWantsHello) return answer_hello();
  if (state_ == State::kWantsChallenge) return answer_challenge();
  if (state_ == State::kWantsProof)
    state_ = secret_->verify(proof_, kDialler, {bytes_of(hello_), challenge_.nonce}) ? State::kProven : State::kRefused;
  return {};
}

ByteView Handshake::answer_hello() {
  state_ = State::kRefused;
  if (hello_.magic != Hello::kMagic || hello_.version != Hello::kVersion) return {};
  fill_random(challenge_.nonce);
  challenge_.proof = secret_->prove(kAcceptor, {bytes_of(hello_), challenge_.nonce});
  state_ = State::kWantsProof;
  return bytes_of(challenge_);
}

ByteView Handshake::answer_challenge() {
  state_ = State::kRefused;
  if (!secret_->verify(challenge_.proof, kAcceptor, {bytes_of(hello_), challenge_.nonce})) return {};
  proof_ = secret_->prove(kDialler, {bytes_of(hello_), challenge_.nonce});
  state_ = State::kProven;
  return proof_;
}

}  // namespace halyard
