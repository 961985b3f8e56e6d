#include "launcher/input_copies.h"

#include <sys/stat.h>

#include "launcher/process/thresholds.h"

namespace halyard::launcher {

InputCopies::InputCopies(const Host& host, Transport& transport) : host_(host), transport_(transport) {
  transport.subscribe(Channel::kInput, [this](Token from, ByteView message) {
    std::visit([&](const auto& body) { this->receive(from, body); }, encoding::decode<Message>(message));
  });
}

bool InputCopies::update(const Record& record) {
  if (record.restarts == 0 || record.has_tasks() || record.hosts == 1 || record.ending) return true;
  if (input_.sealed() && input_.is_claimed()) offer(record);
  if (input_.sealed() || input_.is_claimed()) return true;

  const record::World& world = record.worlds.at(0);
  const Token reader = world.share_of(0).host;
  if (reader != host_.token) {
    const size_t place = std::ranges::find(record.keepers, host_.token) - record.keepers.begin();
    if (place == record.keepers.size()) return true;
    largest_ = place <= 2 ? kMostInputSealed : kMostInputCopied / place;
    unanswered_ = {reader};
  } else if (std::exchange(needed_in_, world.incarnation) != world.incarnation) {
    largest_ = kMostInputSealed;
    unanswered_.clear();
    for (const auto& [token, member] : record.members)
      if (token != reader && (record.is_keeper(token) || !member.stays() || member.applicant.asked_index == 0))
        unanswered_.insert(token);
    give_up_at_ = now() + kInputTimeout;
    next_question_ = {};
  }
  if (reader == host_.token && now() >= give_up_at_) unanswered_.clear();
  if (now() >= next_question_) {
    next_question_ = now() + kInputQuestionInterval;
    has_source_ = false;
    for (const Token token : unanswered_) send(token, Question{received_, largest_});
  }
  return unanswered_.empty();
}

// It only saves the keepers the wait for their next question.
void InputCopies::offer(const Record& record) {
  if (std::exchange(has_offered_, true)) return;
  for (const Token keeper : record.keepers)
    if (keeper != host_.token) send(keeper, Offer{});
}

void InputCopies::receive(Token from, const Question& question) {
  input_.seal_if_ended();
  const Fd* file = input_.sealed();
  struct stat facts {};
  if (file) fstat(file->get(), &facts);
  const uint64_t size = facts.st_size;
  if (!file || size > question.largest || question.offset > size) return send(from, Nothing{});
  Piece piece{size, question.offset, Bytes(std::min({size - question.offset, question.length, kLongestInputPiece}))};
  if (!piece.bytes.empty() &&
      pread(file->get(), piece.bytes.data(), piece.bytes.size(), static_cast<off_t>(piece.offset)) < 0)
    fail_errno("read the input");
  if (piece.offset + piece.bytes.size() < size) serving_until_ = now() + kInputQuestionInterval;
  send(from, std::move(piece));
}

// Every launcher that has the input has the same bytes, so the pieces may come from any.
void InputCopies::receive(Token from, const Piece& piece) {
  if (input_.sealed() || piece.offset != received_ || piece.size > kMostInputSealed) return;
  if (!copy_) copy_ = make_memory_file("halyard-input", piece.size);
  if (!piece.bytes.empty() && pwrite(copy_.get(), piece.bytes.data(), piece.bytes.size(),
                                     static_cast<off_t>(received_)) != std::ssize(piece.bytes))
    fail_errno("copy the input");
  received_ += piece.bytes.size();
  if (received_ == piece.size) return input_.adopt(std::move(copy_));
  if (std::exchange(has_source_, true) && piece.bytes.empty()) return;
  if (!piece.bytes.empty()) give_up_at_ = now() + kInputTimeout;
  const Time asked_at = std::exchange(next_question_, now() + kInputQuestionInterval) - kInputQuestionInterval;
  const size_t length = now() - asked_at < kQuickInputPiece ? 2 * piece.bytes.size() : piece.bytes.size() / 2;
  send(from, Question{received_, largest_, std::max(length, kFirstInputPiece)});
}

}  // namespace halyard::launcher
