// Was every byte and every count right?
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>

#include "check/judge.h"

namespace halyard::check {
namespace {

std::string_view promise_of(Ordering ordering) {
  if (ordering == Ordering::kFenced) return "Fence";
  return ordering == Ordering::kRelayed ? "Scope" : "Arrival";
}

std::string describe_batch(const Entry& entry) {
  return fmt::format("batch {} of epoch {}, from rank {} to rank {}, read at {:.3f}", entry.number, entry.epoch,
                     entry.sender, entry.receiver, entry.time);
}

class DataJudge {
 public:
  DataJudge(const Records& records, Judgement& judgement);

  void judge_traffic(const ProcessLog& log);
  void judge_fencing(const ProcessLog& log);
  void judge_losses();

 private:
  using Channel = std::tuple<uint64_t, uint32_t, uint32_t>;  // epoch, sender, receiver
  struct Flow {
    std::vector<const Entry*> issued;  // by number
    size_t due = 0;                    // how many of them were issued in rounds that the sender saw end
    size_t seen = 0;
  };

  static Channel channel_of(const Entry& entry) { return {entry.epoch, entry.sender, entry.receiver}; }

  void index(const ProcessLog& log, bool host_was_lost);
  void judge_batch(const Entry& seen);
  void judge_step(const Entry& step);
  void judge_round(const Entry& round, uint64_t pooled);
  void violate(std::string_view promise, std::string text) {
    judgement_.violations.push_back({std::string(promise), std::move(text)});
  }

  Judgement& judgement_;
  std::map<Channel, Flow> flows_;
  std::map<std::pair<uint64_t, uint32_t>, bool> whole_;  // by epoch and rank: is its traffic on record, to the end?
};

DataJudge::DataJudge(const Records& records, Judgement& judgement) : judgement_(judgement) {
  for (const ProcessLog& log : records.logs) {
    const auto lost_its_host = [&](const Fault& fault) {
      return fault.kind == Fault::Kind::kKill && (std::ranges::binary_search(fault.hosts, log.process.host) ||
                                                  std::ranges::count(fault.on_machines, log.process) > 0);
    };
    if (log.traffic) index(log, !log.first(Event::Kind::kEnded) && std::ranges::any_of(records.faults, lost_its_host));
  }
}

void DataJudge::index(const ProcessLog& log, bool host_was_lost) {
  for (const Event& event : log.events)
    if (event.kind == Event::Kind::kResumed) whole_[{event.epoch, log.process.rank}] = !host_was_lost;

  std::vector<std::pair<uint64_t, Flow*>> in_this_round;
  for (const Entry& entry : *log.traffic) {
    if (entry.kind == Entry::Kind::kIssued) {
      Flow& flow = flows_[channel_of(entry)];
      flow.issued.push_back(&entry);
      in_this_round.emplace_back(entry.epoch, &flow);
    } else if (entry.kind == Entry::Kind::kRound) {
      for (const auto& [epoch, flow] : std::exchange(in_this_round, {}))
        if (epoch == entry.epoch) flow->due = flow->issued.size();
    }
  }
}

void DataJudge::judge_traffic(const ProcessLog& log) {
  std::unordered_map<uint64_t, uint64_t> pooled;  // by epoch, since the last round
  std::map<Channel, uint64_t> fetch_counter;
  for (const Entry& entry : *log.traffic) {
    if (entry.kind == Entry::Kind::kSeen) {
      judge_batch(entry);
      pooled[entry.epoch] += entry.pooled;
    } else if (entry.kind == Entry::Kind::kRound) {
      judge_round(entry, std::exchange(pooled[entry.epoch], 0));
    } else if (entry.kind == Entry::Kind::kStep) {
      judge_step(entry);
    } else if (entry.kind == Entry::Kind::kFetched) {
      uint64_t& added = fetch_counter[channel_of(entry)];
      if (entry.signalled != added)
        violate("Once", fmt::format("at {:.3f} rank {} fetched {} from rank {}, though it had added {} there",
                                    entry.time, entry.sender, entry.signalled, entry.receiver, added));
      added = entry.signalled + entry.pooled;
    }
  }
}

void DataJudge::judge_batch(const Entry& seen) {
  judgement_.puts += seen.puts;
  judgement_.strips += seen.strips;
  judgement_.bytes += seen.bytes;
  const std::string_view promise = promise_of(seen.ordering);
  const auto complain = [&](std::string_view broken, std::string_view what) {
    violate(broken, fmt::format("{}: {}", describe_batch(seen), what));
  };
  Flow& flow = flows_[channel_of(seen)];
  if (seen.number != flow.seen) complain("Once", fmt::format("batch {} was due", flow.seen));
  flow.seen = seen.number + 1;

  const Entry* issued = seen.number < flow.issued.size() ? flow.issued[seen.number] : nullptr;
  judgement_.matched_batches += issued != nullptr;
  if (!issued && whole_[{seen.epoch, seen.sender}]) complain("Once", "it was never issued");
  if (seen.wrong > 0)
    complain(promise, fmt::format("{} of its {} bytes were wrong", seen.wrong, seen.bytes));
  else if (issued && std::tie(issued->digest, issued->bytes, issued->puts, issued->pooled) !=
                         std::tie(seen.digest, seen.bytes, seen.puts, seen.pooled))
    complain(promise, "what was read is not what was issued");

  const uint64_t signalled = issued ? issued->signalled : seen.expected;
  if (seen.signalled != signalled)
    complain(seen.ordering == Ordering::kFenced && seen.signalled < signalled ? "Fence" : "Once",
             fmt::format("its signal words sum to {}, not {}", seen.signalled, signalled));
  if (seen.stale > 0)
    complain("Once", fmt::format("{} bytes of the batch before were written after it had been read", seen.stale));
}

void DataJudge::judge_step(const Entry& step) {
  ++judgement_.steps;
  judgement_.puts += step.puts;
  judgement_.strips += step.strips;
  judgement_.bytes += step.bytes;
  if (step.wrong > 0)
    violate("Exact", fmt::format("in step {} of epoch {}, rank {} read {} wrong bytes, some of them from rank {}",
                                 step.number, step.epoch, step.receiver, step.wrong, step.sender));
}

void DataJudge::judge_round(const Entry& round, uint64_t pooled) {
  if (round.signalled != pooled)
    violate("Once", fmt::format("after round {} of epoch {}, the word that rank {}'s senders share held {}, not {}",
                                round.number, round.epoch, round.receiver, round.signalled, pooled));
  if (round.stale > 0)
    violate("Fencing", fmt::format("by {:.3f}, {} signals from evicted processes had landed at rank {}", round.time,
                                   round.stale, round.receiver));
}

// A round ends only once each of its batches has been read.
void DataJudge::judge_losses() {
  for (const auto& [channel, flow] : flows_) {
    const auto [epoch, sender, receiver] = channel;
    if (flow.seen < flow.due && whole_[{epoch, receiver}])
      violate("Once", fmt::format("in epoch {}, rank {} completed {} batches to rank {}, which saw only {}", epoch,
                                  sender, flow.due, receiver, flow.seen));
  }
}

void DataJudge::judge_fencing(const ProcessLog& log) {
  for (const Event& event : log.events) {
    if (event.kind != Event::Kind::kFenced) continue;
    const std::string told =
        fmt::format("{} was told that {} had failed", describe(log.process), describe(event.process));
    if (event.changed) violate("Fencing", fmt::format("{}, and by {:.3f} more from it had landed", told, event.time));
    if (!event.passed.empty())
      violate("Answer", fmt::format("{}, but these calls to it then did not: {}", told, fmt::join(event.passed, ", ")));
  }
}

}  // namespace

void judge_data(const Records& records, Judgement& judgement) {
  DataJudge judge(records, judgement);
  for (const ProcessLog& log : records.logs) {
    if (log.traffic) judge.judge_traffic(log);
    judge.judge_fencing(log);
  }
  judge.judge_losses();
}

}  // namespace halyard::check
