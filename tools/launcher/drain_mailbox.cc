#include "launcher/drain_mailbox.h"

#include "base/digest.h"

namespace halyard::launcher {
namespace {

// A pool of tasks grows with the machines that join it.
HostIndex most_indices(const JobOptions& options) {
  constexpr HostIndex kMostJoiners = 4096;
  return options.hosts + (options.tasks > 0 ? kMostJoiners : 0);
}

}  // namespace

DrainMailbox::DrainMailbox(const Host& host)
    : file_(make_memory_file(MailboxHeader::kFileName, MailboxHeader::size_for(most_indices(host.options)))),
      mapping_(file_, Mapping::Access::kReadWrite),
      indices_(most_indices(host.options)),
      watch_(host.loop, pipe_.read.get(), [this, hosts = most_indices(host.options)] {
        MailboxRequest asked;
        if (read(pipe_.read.get(), &asked, sizeof asked) == sizeof asked && asked.index < hosts)
          requests_[asked.index] = asked;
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
    for (HostIndex index = 0; index < shown_; ++index) header().slot(index).holder = holders[index];
    header().version = record.version;
    header().job = record.job;
  }
  std::vector<record::DrainRequest> open;
  std::erase_if(requests_, [&](const auto& each) {
    const DrainState state = header().slot(each.first).state = look_up(record, each.second);
    if (state < DrainState::kRefused) open.push_back(each.second.request);
    return state >= DrainState::kRefused;
  });
  return open;
}

DrainState DrainMailbox::look_up(const Record& record, const MailboxRequest& asked) {
  const auto refuse = [&](std::string_view reason) {
    auto& text = header().slot(asked.index).refusal = {};
    reason.copy(text.data(), text.size() - 1);
    return DrainState::kRefused;
  };
  const auto refusal = std::ranges::find(record.refusals, asked.request.id, &record::Refusal::drain);
  if (refusal != record.refusals.end()) return refuse(refusal->reason);
  if (const record::Member* member = record.member(asked.request.host))
    return member->stays()            ? DrainState::kAsked
           : member->index != kNoHost ? DrainState::kAccepted
                                      : DrainState::kHandingOver;
  const record::Departure* departure = record.departure_of(asked.request.host);
  if (departure && !departure->lost) return DrainState::kDrained;
  return refuse(
      "it was lost before it had handed over its checkpoints; keep the machine, and if the job fails, start it again "
      "with that machine");
}

}  // namespace halyard::launcher
