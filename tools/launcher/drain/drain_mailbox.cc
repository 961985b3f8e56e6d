#include "launcher/drain/drain_mailbox.h"

#include "base/digest.h"

namespace halyard::launcher {
namespace {

// A pool of tasks grows with the machines that join it.
HostIndex most_indices(const JobOptions& options) {
  constexpr HostIndex kMostJoiners = 4096;
  return options.hosts + (options.tasks > 0 ? kMostJoiners : 0);
}

DrainState look_up(const Record& record, const record::DrainRequest& request, MailboxHeader::Answer& answer) {
  const auto refuse = [&](std::string_view reason) {
    answer.refusal = {};
    reason.copy(answer.refusal.data(), answer.refusal.size() - 1);
    return DrainState::kRefused;
  };
  const auto refusal = std::ranges::find(record.refusals, request.id, &record::Refusal::drain);
  if (refusal != record.refusals.end()) return refuse(refusal->reason);
  if (const record::Member* member = record.member(request.host))
    return member->stays()            ? DrainState::kAsked
           : member->index != kNoHost ? DrainState::kAccepted
                                      : DrainState::kHandingOver;
  const record::Departure* departure = record.departure_of(request.host);
  if (departure && !departure->lost) return DrainState::kDrained;
  return refuse(
      "it was lost before it had handed over its checkpoints; keep the machine, and if the job fails, start it again "
      "with that machine");
}

}  // namespace

DrainMailbox::DrainMailbox(const Host& host)
    : file_(make_memory_file(MailboxHeader::kFileName, MailboxHeader::size_for(most_indices(host.options)))),
      mapping_(file_, Mapping::Access::kReadWrite),
      indices_(most_indices(host.options)),
      watch_(host.loop, pipe_.read.get(), [this] {
        if (record::DrainRequest asked; read(pipe_.read.get(), &asked, sizeof asked) == sizeof asked) take(asked);
      }) {
  header().secret_digest = digest(std::as_bytes(std::span(host.settings.secret)));
  header().hosts = indices_;
  header().pipe = pipe_.write.get();
}

std::vector<record::DrainRequest> DrainMailbox::update(const Record& record) {
  if (header().version != record.version) {
    std::vector<Token> holders = holders_of(record);
    shown_ = std::clamp<size_t>(holders.size(), shown_, indices_);
    holders.resize(shown_);
    for (HostIndex index = 0; index < shown_; ++index) header().holder(index) = holders[index];
    header().version = record.version;
    header().job = record.job;
  }
  std::vector<record::DrainRequest> open;
  std::erase_if(requests_, [&](const auto& each) {
    MailboxHeader::Answer& answer = header().answers(indices_)[each.first];
    const DrainState state = answer.state = look_up(record, each.second, answer);
    if (state < DrainState::kRefused) open.push_back(each.second);
    return state >= DrainState::kRefused;
  });
  return open;
}

// The places are used in turn, so that an answer stays long after it is final.
void DrainMailbox::take(const record::DrainRequest& request) {
  const std::span<MailboxHeader::Answer> answers = header().answers(indices_);
  size_t place = places_used_++ % answers.size();
  while (requests_.size() < answers.size() && requests_.contains(place)) place = places_used_++ % answers.size();
  answers[place].request = 0;
  answers[place].state = DrainState::kAsked;
  answers[place].request = request.id;
  requests_[place] = request;
}

}  // namespace halyard::launcher
