#include "launcher/host/input_copies.h"

#include <sys/stat.h>

#include "launcher/process/thresholds.h"
#include "launcher/record/input_holders.h"

namespace halyard::launcher {

InputCopies::InputCopies(const Host& host, Transport& transport) : host_(host), transport_(transport) {
  transport.subscribe(Channel::kInput, [this](Token from, ByteView message) {
    std::visit([&](const auto& body) { this->receive(from, body); }, encoding::decode<Message>(message));
  });
}

bool InputCopies::update(const Record& record) {
  if (record.has_tasks()) return true;
  input_.join(record.input, record.input_host == host_.token, record.restarts > 0);
  is_copied_ = record.restarts > 0 && record.hosts > 1 && record.input != InputKind::kEmpty;
  if (!is_copied_ || record.ending) return true;
  input_.seal_if_ended();
  if (sources_.empty() && !awaits_first_copies_) moved_at_ = now();
  if (std::exchange(followed_, record.version) != record.version) follow(record);
  if (input_.sealed()) sources_.clear();
  if (!sources_.empty() && now() >= next_question_) {
    next_question_ = now() + kInputQuestionInterval;
    has_source_ = false;
    for (const Token token : sources_) send(token, Question{received_});
  }
  // The other hosts wait too, since their ranks would time out in halyard_init.
  const Token reader = record.worlds.at(0).share_of(0).host;
  const bool is_ready =
      (sources_.empty() && !awaits_first_copies_) || now() - moved_at_ > host_.settings.startup_timeout / 2;
  forgoes_copies_ = reader == host_.token && is_ready && is_awaited_;
  return reader == host_.token ? is_ready : !is_awaited_ || record.member(reader)->forgoes_input;
}

// The first start waits too, so that no checkpoint is saved whose input would go with one host.
void InputCopies::follow(const Record& record) {
  const record::World& world = record.worlds.at(0);
  const record::Member* self = record.member(host_.token);
  awaits_first_copies_ = world.incarnation == 0 && self && input_.is_claimed() && input_.sealed() &&
                         (!self->has_input || is_input_spreading(record));
  is_awaited_ = is_input_awaited(record);
  sources_.clear();
  for (const auto& [token, member] : record.members)
    if (member.has_input && !input_.sealed()) sources_.push_back(token);
  if (!sources_.empty() && !world.runs_on(0, host_.token) &&
      std::ranges::count(wanted_input_holders(record), host_.token) == 0)
    sources_.clear();
}

void InputCopies::receive(Token from, const Question& question) {
  const Fd* file = input_.sealed();
  struct stat facts {};
  if (file) fstat(file->get(), &facts);
  const uint64_t size = facts.st_size;
  if (!file || question.offset > size) return;
  Piece piece{size, question.offset, Bytes(std::min({size - question.offset, question.length, kLongestInputPiece}))};
  if (!piece.bytes.empty() &&
      pread(file->get(), piece.bytes.data(), piece.bytes.size(), static_cast<off_t>(piece.offset)) < 0)
    fail_errno("read the input");
  if (!piece.bytes.empty()) moved_at_ = now();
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
  if (!piece.bytes.empty()) moved_at_ = now();
  const Time asked_at = std::exchange(next_question_, now() + kInputQuestionInterval) - kInputQuestionInterval;
  const size_t length = now() - asked_at < kQuickInputPiece ? 2 * piece.bytes.size() : piece.bytes.size() / 2;
  send(from, Question{received_, std::max(length, kFirstInputPiece)});
}

}  // namespace halyard::launcher
