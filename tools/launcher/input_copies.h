// Takes the sealed copy of rank 0's input to other hosts: beforehand to some keepers, in case its host is lost, and
// then to whichever host is to start rank 0. Each asks for the pieces that it lacks.
#pragma once

#include <set>

#include "launcher/host.h"

namespace halyard::launcher {

class InputCopies {
 public:
  InputCopies(const Host& host, Transport& transport);

  // To be called after each pass of the loop. Returns whether rank 0 need wait no longer, if it is placed here.
  bool update(const Record& record);
  // Another launcher is in the middle of fetching it.
  bool is_serving() const { return now() < serving_until_; }

 private:
  struct Question {
    uint64_t offset = 0;
    uint64_t largest = 0;  // input that the asker would keep
    // Only an answer leads to a question for bytes. If repeats cost a piece each, a slow host would get ever slower.
    uint64_t length = 0;
  };
  struct Nothing {
    HALYARD_FIELDS()
  };
  struct Piece {
    uint64_t size = 0;  // of the whole
    uint64_t offset = 0;
    Bytes bytes;
    HALYARD_FIELDS(size, offset, bytes)
  };
  struct Offer {
    HALYARD_FIELDS()
  };
  using Message = std::variant<Question, Nothing, Piece, Offer>;

  void send(Token to, const Message& message) { transport_.send(to, Channel::kInput, encoding::encode(message)); }
  void receive(Token from, const Question& question);
  void receive(Token from, const Nothing& /*nothing*/) { unanswered_.erase(from); }
  void receive(Token from, const Piece& piece);
  void receive(Token from, const Offer& /*offer*/) { send(from, Question{received_, largest_}); }
  void offer(const Record& record);

  const Host& host_;
  Input& input_ = host_.processes.input;
  Transport& transport_;
  Fd copy_;
  uint64_t received_ = 0;
  uint64_t largest_ = 0;
  bool has_offered_ = false;
  bool has_source_ = false;  // the first to answer the latest round of questions
  std::optional<Incarnation> needed_in_;
  std::set<Token> unanswered_;  // of those who were asked for that
  Time give_up_at_{};
  Time next_question_{};
  Time serving_until_{};
};

}  // namespace halyard::launcher
