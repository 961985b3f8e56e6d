// A small run in which all went well, which the tests then alter.
//
// Ranks 0 to 5 run on a host each, in two groups of three. Rank 1 is paused from second 10 to second 20. The others
// are told at 12.2, and the next incarnation runs at 12.6. The log of rank R in it is kNext + R.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "check/judge.h"

namespace halyard::check {

class SampleRun : public testing::Test {
 protected:
  using Kind = Event::Kind;
  static constexpr uint64_t kFirstEpoch = 1'000'000;
  static constexpr uint64_t kSecondEpoch = 12'500'000;
  static constexpr Process kVictim{1, 0, 1};
  static constexpr size_t kNext = 6;

  SampleRun() {
    for (int rank = 0; rank < 6; ++rank) begin({rank, 0, rank}, 0.5).events.push_back(resumed(1, kFirstEpoch));
    for (int rank = 0; rank < 6; ++rank) {
      begin({rank, 1, rank}, 12.5).events.push_back(resumed(12.6, kSecondEpoch));
      add(kNext + rank, ended(30, Event::Ending::kFinished));
    }
    records.faults.push_back({.kind = Fault::Kind::kPause, .name = "pause", .at = 10, .until = 20, .process = kVictim});
    for (const int rank : {0, 2, 3, 4, 5}) {
      add(rank, told(12.2, kVictim));
      add(rank, {.kind = Kind::kFenced, .time = 12.3, .process = kVictim});
      add(rank, {.kind = Kind::kRecovering, .time = 12.35});
      add(rank, ended(12.45, Event::Ending::kRejoined));
    }

    for (uint64_t number = 0; number < 4; ++number) send(0, 2, number, 2.0 + number);
    end_round(0, 6, 0);
    end_round(2, 6, 4 * kPooled);
    for (uint64_t number = 0; number < 28; ++number) send(3, 4, number, 1.5 + number / 3.0);
    for (uint64_t number = 0; number < 28; ++number) send(5, 5, number, 1.5 + number / 3.0);
  }

  // The same fault in a job without restarts. Ranks 0 and 2 give up at second 29, and the other group never stops.
  void take_restarts_away() {
    records.logs.resize(kNext);
    for (size_t log = 0; log < kNext; ++log) {
      event(log, Kind::kJoined).recovers = false;
      drop(log, Kind::kRecovering);
    }
    for (const size_t log : {0, 2}) event(log, Kind::kEnded) = ended(29, Event::Ending::kGaveUp);
    for (const size_t log : {3, 4, 5}) {
      records.logs[log].events.resize(3);
      add(log, ended(30, Event::Ending::kGaveUp));
      for (Entry& entry : traffic(log)) entry.time = 1.5 + entry.number;
    }
  }

  static Event told(UnixTime time, Process named, std::string cause = "silent") {
    return {.kind = Kind::kTold, .time = time, .process = named, .call = "wait", .cause = std::move(cause)};
  }
  static Event resumed(UnixTime time, uint64_t epoch) { return {.kind = Kind::kResumed, .time = time, .epoch = epoch}; }
  static Event ended(UnixTime time, Event::Ending how) { return {.kind = Kind::kEnded, .time = time, .ending = how}; }

  void add(size_t log, const Event& event) {
    std::vector<Event>& events = records.logs[log].events;
    events.insert(std::ranges::upper_bound(events, event.time, {}, &Event::time), event);
  }
  Event& event(size_t log, Kind kind) { return *std::ranges::find(records.logs[log].events, kind, &Event::kind); }
  void drop(size_t log, Kind kind) {
    std::erase_if(records.logs[log].events, [&](const Event& event) { return event.kind == kind; });
  }
  // Delays every event from the answer on, in a survivor's log.
  void delay_answer(size_t log, double seconds) {
    for (Event& event : records.logs[log].events)
      if (event.time > 12) event.time += seconds;
  }
  std::vector<Entry>& traffic(size_t log) { return *records.logs[log].traffic; }
  Fault& fault() { return records.faults.front(); }

  // The promises that the judge finds broken, once each.
  std::vector<std::string> findings() const {
    const Judgement judgement = judge(records, terms);
    std::vector<std::string> found;
    for (const Violation& violation : judgement.violations) found.push_back(violation.promise);
    if (!judgement.false_failures.empty()) found.emplace_back("false failure");
    std::ranges::sort(found);
    found.erase(std::unique(found.begin(), found.end()), found.end());
    return found;
  }

  Records records;
  JudgeOptions terms;

 private:
  static constexpr uint64_t kPooled = 11;

  ProcessLog& begin(Process process, UnixTime time) {
    const Range group = process.rank < 3 ? Range{0, 2} : Range{3, 5};
    return records.logs.emplace_back(ProcessLog{process,
                                                {{.kind = Kind::kStarted, .time = time - 0.05, .process = process},
                                                 {.kind = Kind::kJoined,
                                                  .time = time,
                                                  .process = process,
                                                  .group = group,
                                                  .group_hosts = group,
                                                  .job_size = 6,
                                                  .recovers = true}},
                                                std::vector<Entry>{}});
  }

  void send(uint32_t sender, uint32_t receiver, uint64_t number, UnixTime time) {
    Entry entry{.time = time,
                .epoch = kFirstEpoch,
                .number = number,
                .bytes = 1000,
                .digest = 77 + number,
                .signalled = 5,
                .pooled = kPooled,
                .sender = sender,
                .receiver = receiver,
                .puts = 10,
                .ordering = static_cast<Ordering>(number % 4)};
    traffic(sender).push_back(entry);
    entry.kind = Entry::Kind::kSeen;
    entry.expected = 5;
    traffic(receiver).push_back(entry);
  }

  void end_round(uint32_t rank, UnixTime time, uint64_t pool) {
    traffic(rank).push_back(
        {.time = time, .epoch = kFirstEpoch, .signalled = pool, .receiver = rank, .kind = Entry::Kind::kRound});
  }
};

}  // namespace halyard::check
