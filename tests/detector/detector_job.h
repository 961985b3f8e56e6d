// Real failure detectors on loopback, all in this process, with a record of what each listener was told.
#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <future>
#include <mutex>
#include <vector>

#include "detector/failure_detector.h"
#include "path/interfaces.h"

namespace halyard {

constexpr Duration kTestTimeout = 30s;

class Told : public FailureDetector::Listener {
 public:
  struct Record {
    std::vector<Verdict> verdicts;
    std::vector<size_t> verdict_runs;  // how many verdicts there had been at the end of each run
    std::vector<EpochBroadcast> broadcasts;
    std::optional<Verdict> out;
  };

  virtual ~Told() = default;

  Record record() {
    const std::lock_guard lock(mutex_);
    return record_;
  }
  template <typename Condition>
  Record once(Condition condition) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kTestTimeout, [&] { return condition(record_); });
    return record_;
  }
  std::vector<Verdict> verdicts(size_t count) {
    return once([&](const Record& record) { return record.verdicts.size() >= count; }).verdicts;
  }

  std::atomic<Duration> fencing_takes{};
  std::atomic<bool> carries_on = false;  // meanwhile

 private:
  void on_verdict(const Verdict& verdict) override {
    for (const Time end = now() + fencing_takes.load(); now() < end; std::this_thread::sleep_for(1ms))
      if (carries_on) FailureDetector::carry_on();
    unfinished_.push_back(verdict);
  }
  void after_verdicts() override {
    note([&] {
      for (const Verdict& verdict : std::exchange(unfinished_, {})) record_.verdicts.push_back(verdict);
      record_.verdict_runs.push_back(record_.verdicts.size());
    });
  }
  void on_excluded(const Verdict& reason) override {
    note([&] { record_.out = reason; });
  }
  void on_epoch_broadcast(const EpochBroadcast& broadcast) override {
    note([&] { record_.broadcasts.push_back(broadcast); });
  }
  void on_eviction(const Eviction&) override {}
  void on_out_of_memory() override {}
  void note(FunctionRef<void()> change) {
    const std::lock_guard lock(mutex_);
    change();
    EXPECT_TRUE(unfinished_.empty());
    changed_.notify_all();
  }

  std::vector<Verdict> unfinished_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Record record_;
};

class DetectorJob {
 public:
  struct Process {
    Endpoint endpoint;
    Fd socket;
    Job job;
    Counters counters;
    Told told;
    std::unique_ptr<FailureDetector> detector;

    Process(const Endpoint& endpoint, Fd socket, Job job) : endpoint(endpoint), socket(std::move(socket)), job(job) {}
  };

  static constexpr JobId kId = 42;

  DetectorJob(Rank ranks, Rank per_host, std::vector<std::string_view> variables = {})
      : settings(Settings::parse(variables)), endpoints(ranks) {
    for (Rank rank = 0; rank < ranks; ++rank) {
      endpoints[rank].host = rank / per_host;
      processes_.push_back(make(rank));
      endpoints[rank] = processes_.back()->endpoint;
    }
  }

  Process& operator[](Rank rank) { return *processes_[rank]; }

  // A process that has its endpoint, and no detector yet.
  std::unique_ptr<Process> make(Rank rank) {
    BoundSocket bound = bind_socket(SOCK_DGRAM, loopback_address(), {});
    const Endpoint endpoint{.host = endpoints[rank].host,
                            .pid = static_cast<uint32_t>(getpid()),
                            .datagram_port = bound.port,
                            .token = random_word(),
                            .addresses = {loopback_address()}};
    return std::make_unique<Process>(endpoint, std::move(bound.socket), Job{kId, rank, secret, endpoints});
  }

  std::future<void> start(Process& process, Duration timeout = kTestTimeout) {
    process.detector = std::make_unique<FailureDetector>(settings, process.job, process.endpoint,
                                                         std::move(process.socket), process.counters, process.told);
    return std::async(std::launch::async, [&process, timeout] { process.detector->join(now() + timeout); });
  }

  void start_all(Rank except = kNoRank) {
    std::vector<std::future<void>> joins;
    for (const auto& process : processes_)
      if (process->job.rank != except) joins.push_back(start(*process));
    for (auto& join : joins) join.get();
  }

  const Secret secret{"the tests' secret"};
  Settings settings;
  std::vector<Endpoint> endpoints;

 private:
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace halyard
