// Takes the sealed copy of rank 0's input to the hosts that are to have one (record/input_holders.h). Each asks those
// that have one, as the record says, for the pieces that it lacks.
#pragma once

#include "launcher/host/host.h"

namespace halyard::launcher {

class InputCopies {
 public:
  InputCopies(const Host& host, Transport& transport);

  // To be called after each pass of the loop. Returns whether this host's ranks need wait no longer.
  bool update(const Record& record);
  bool has_copy() const { return is_copied_ && input_.sealed(); }

  bool forgoes_copies() const { return forgoes_copies_; }  // as in Member

  struct Question {
    uint64_t offset = 0;
    // Only an answer leads to a question for bytes. If repeats cost a piece each, a slow host would get ever slower.
    uint64_t length = 0;
  };
  struct Piece {
    uint64_t size = 0;  // of the whole
    uint64_t offset = 0;
    Bytes bytes;
    HALYARD_FIELDS(size, offset, bytes)
  };
  using Message = std::variant<Question, Piece>;

 private:
  void send(Token to, const Message& message) { transport_.send(to, Channel::kInput, encoding::encode(message)); }
  void follow(const Record& record);
  void receive(Token from, const Question& question);
  void receive(Token from, const Piece& piece);

  const Host& host_;
  Input& input_ = host_.processes.input;
  Transport& transport_;
  bool is_copied_ = false;  // in this job
  record::Version followed_ = 0;
  std::vector<Token> sources_;  // empty unless this launcher is to have a copy
  bool awaits_first_copies_ = false;
  bool is_awaited_ = false;  // by the record
  bool forgoes_copies_ = false;
  Fd copy_;
  uint64_t received_ = 0;
  bool has_source_ = false;  // the first to answer the latest round of questions
  Time moved_at_{};          // when bytes last came, or when nothing was waited for
  Time next_question_{};
};

}  // namespace halyard::launcher
