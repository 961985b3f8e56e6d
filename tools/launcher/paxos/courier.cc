#include "launcher/paxos/courier.h"

#include "base/digest.h"

namespace halyard::launcher::record {
namespace {

Chorus patch(ByteView before, ByteView report, std::vector<Repeat> calls) {
  const auto common = [&](auto one, auto other) {
    const auto most = static_cast<uint16_t>(std::min<size_t>({before.size(), report.size(), UINT16_MAX}));
    return static_cast<uint16_t>(std::mismatch(one, one + most, other).first - one);
  };
  const uint16_t front = common(before.begin(), report.begin());
  before = before.subspan(front), report = report.subspan(front);
  const uint16_t back = common(before.rbegin(), report.rbegin());
  return {front, back, {report.begin(), report.end() - back}, std::move(calls)};
}

}  // namespace

void unpack(Batch& batch, Version theirs, const Record& own) {
  Bytes encoded;
  for (const Chorus& chorus : batch.choruses) {
    if (size_t{chorus.same_at_front} + chorus.same_at_back > encoded.size()) encoding::fail_malformed();
    encoded.insert(encoded.erase(encoded.begin() + chorus.same_at_front, encoded.end() - chorus.same_at_back),
                   chorus.between.begin(), chorus.between.end());
    const auto report = encoding::decode<HostReport>(encoded);
    for (const Repeat& call : chorus.calls) {
      if (const Member* member = own.member(call.host))
        batch.calls.push_back({.applicant = member->applicant,
                               .sequence = call.sequence,
                               .acted_on = theirs - call.behind,
                               .report = report});
      else
        batch.repeats.push_back(call);
    }
  }
}

void Courier::take(Call call, Version theirs, Time send_by, Time now) {
  Caller& caller = callers_[call.applicant.contact.token];
  if (call.sequence < caller.call.sequence) return;
  caller = {std::move(call), theirs, now, caller.passed_on, true};
  due_ = std::min(due_, send_by);
}

Batch Courier::pack(const Record& own, Time forget_before) {
  std::erase_if(callers_, [&](const auto& each) { return each.second.heard_at < forget_before; });
  std::erase_if(sent_, [&](const Sent& each) { return each.at < forget_before; });
  due_ = kNever;
  Batch batch{.number = ++batches_};
  Sent& sent = sent_.emplace_back(Sent{batch.number, kLongAgo});
  std::map<Bytes, std::vector<Repeat>> by_report;  // in this order, like ones are adjacent
  size_t bytes = 0;
  has_more_ = false;
  for (auto& [host, caller] : callers_) {
    has_more_ = caller.waits && bytes >= kFullBatchBytes;
    if (has_more_) break;
    if (!std::exchange(caller.waits, false)) continue;
    const Call& call = caller.call;
    sent.at = std::max(sent.at, caller.heard_at);
    sent.stamps.push_back({host, call.stamp});
    const Repeat brief{host, call.sequence, static_cast<int8_t>(own.version - call.acted_on)};
    const bool is_known = std::exchange(caller.passed_on, call.sequence) == call.sequence;
    if (own.version - brief.behind != call.acted_on || (!is_known && !own.member(host))) {
      bytes += encoding::encode(batch.calls.emplace_back(call)).size();
    } else if (is_known) {
      batch.repeats.push_back(brief);
    } else {
      Bytes report = encoding::encode(call.report);
      bytes += report.size();
      by_report[std::move(report)].push_back(brief);
    }
  }
  ByteView before;
  for (auto& [report, calls] : by_report)
    batch.choruses.push_back(patch(std::exchange(before, report), report, std::move(calls)));
  return batch;
}

std::vector<Courier::Lease> Courier::leases_of(const Grant& grant) {
  std::vector<Lease> leases;
  const auto sent = std::ranges::find(sent_, grant.batch, &Sent::number);
  if (sent == sent_.end()) return leases;
  for (const auto& [host, stamp] : sent->stamps) {
    const auto caller = callers_.find(host);
    if (caller == callers_.end()) continue;
    if (std::ranges::count(grant.unknown, host) == 0) {
      leases.push_back({host, stamp + grant.lease});
      continue;
    }
    caller->second.passed_on = 0;
    caller->second.waits = true;
    due_ = kLongAgo;
  }
  sent_.erase(sent);
  return leases;
}

Token CourierChoice::pick(const Record& record, Token leader, bool is_urgent, Duration patience, Time now) {
  const Token answerer = std::exchange(last_to_answer_, kNoToken);
  if (is_urgent && record.is_keeper(answerer)) return answerer;
  std::swap(slots_[0], slots_[1]);
  Slot& slot = slots_[1];
  const auto is_unfit = [&] {
    return slot.host == leader || slot.host == slots_[0].host || !record.is_keeper(slot.host) ||
           slot.unanswered_since < now - patience;
  };
  for (size_t tries = 0; tries < 4 * record.keepers.size() && is_unfit(); ++tries)
    slot = {record.keepers[mix(draw_++, 0) % record.keepers.size()]};
  slot.unanswered_since = std::min(slot.unanswered_since, now);
  return slot.host;
}

void CourierChoice::note_answer(Token from) {
  last_to_answer_ = from;
  for (Slot& slot : slots_)
    if (slot.host == from) slot.unanswered_since = kNever;
}

}  // namespace halyard::launcher::record
