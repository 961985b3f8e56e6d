#include "launcher/drain/drain_mailbox.h"

#include "base/digest.h"

namespace halyard::launcher {
namespace {

// A pool of tasks grows with the machines that join it, and a job may be resized.
HostIndex most_indices(const JobOptions& options) {
  constexpr HostIndex kMostJoiners = 4096;
  return std::max(options.most_hosts, options.hosts + (options.tasks > 0 || options.hosts > 1 ? kMostJoiners : 0));
}

DrainState refuse(MailboxHeader::Answer& answer, std::string_view reason) {
  answer.refusal = {};
  reason.copy(answer.refusal.data(), answer.refusal.size() - 1);
  return DrainState::kRefused;
}

DrainState look_up(const Record& record, const record::ResizeRequest& request, MailboxHeader::Answer& answer) {
  if (const record::Resizing::Answer* given = record.resizing.answer_to(request.id))
    return given->refusal.empty() ? DrainState::kDone : refuse(answer, given->refusal);
  return record.resizing.wish || record.resizing.trial ? DrainState::kAccepted : DrainState::kAsked;
}

DrainState look_up(const Record& record, const record::DrainRequest& request, MailboxHeader::Answer& answer) {
  const auto refusal = std::ranges::find(record.refusals, request.id, &record::Refusal::drain);
  if (refusal != record.refusals.end()) return refuse(answer, refusal->reason);
  if (const record::Member* member = record.member(request.host))
    return member->stays()            ? DrainState::kAsked
           : member->index != kNoHost ? DrainState::kAccepted
                                      : DrainState::kHandingOver;
  const record::Departure* departure = record.departure_of(request.host);
  if (departure && !departure->lost) return DrainState::kDone;
  return refuse(
      answer,
      "it was lost before it had handed over its checkpoints; keep the machine, and if the job fails, start it again "
      "with that machine");
}

}  // namespace

DrainMailbox::DrainMailbox(const Host& host)
    : file_(make_memory_file(MailboxHeader::kFileName, MailboxHeader::size_for(most_indices(host.options)))),
      mapping_(file_, Mapping::Access::kReadWrite),
      indices_(most_indices(host.options)),
      watch_(host.loop, pipe_.read.get(), [this] { read_request(); }) {
  header().secret_digest = digest(std::as_bytes(std::span(host.settings.secret)));
  header().hosts = indices_;
  header().pipe = pipe_.write.get();
}

void DrainMailbox::update(const Record& record, record::HostReport& report) {
  if (header().version != record.version) {
    std::vector<Token> holders = holders_of(record);
    if (!record.has_tasks()) holders.push_back(MailboxHeader::kPastLastHost);
    shown_ = std::clamp<size_t>(holders.size(), shown_, indices_);
    holders.resize(shown_);
    for (HostIndex index = 0; index < shown_; ++index) header().holder(index) = holders[index];
    header().version = record.version;
    header().job = record.job;
  }
  const auto follow = [&](auto& requests, auto& open) {
    std::erase_if(requests, [&](const auto& each) {
      MailboxHeader::Answer& answer = answer_at(each.first);
      const DrainState state = answer.state = look_up(record, each.second, answer);
      if (state < DrainState::kRefused) open.push_back(each.second);
      return state >= DrainState::kRefused;
    });
  };
  follow(requests_, report.drains);
  follow(resizes_, report.resizes);
}

void DrainMailbox::read_request() try {
  const auto receive = [&](ByteSpan bytes) {
    return read(pipe_.read.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
  };
  record::DrainRequest asked;
  if (!receive(writable_bytes_of(asked))) return;
  if (asked.host != kNoToken) return void(requests_[take_place(asked.id)] = asked);
  uint16_t length = 0;
  if (!receive(writable_bytes_of(length))) return;
  if (Bytes bytes(length); receive(bytes)) {
    auto request = encoding::decode<record::ResizeRequest>(bytes);
    resizes_[take_place(request.id)] = std::move(request);
  }
} catch (const Error&) {
  return;  // it is malformed, and its command gets no answer
}

// The places are used in turn, so that an answer stays long after it is final.
size_t DrainMailbox::take_place(uint64_t request) {
  const size_t places = MailboxHeader::answers_for(indices_);
  size_t place = places_used_++ % places;
  while (requests_.size() + resizes_.size() < places && (requests_.contains(place) || resizes_.contains(place)))
    place = places_used_++ % places;
  answer_at(place).request = 0;
  answer_at(place).state = DrainState::kAsked;
  answer_at(place).request = request;
  return place;
}

}  // namespace halyard::launcher
