// Real watches on loopback, all in this process, with a record of what each listener was told.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <future>
#include <mutex>
#include <vector>

#include "agent/watch.h"
#include "path/interfaces.h"

namespace halyard {

constexpr Duration kTestPatience = 30s;

class Told : public Watch::Listener {
 public:
  struct Record {
    std::vector<Verdict> verdicts;
    std::vector<Identity> joined;
    std::vector<Notice> notices;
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
    changed_.wait_for(lock, kTestPatience, [&] { return condition(record_); });
    return record_;
  }
  std::vector<Verdict> verdicts(size_t count) {
    return once([&](const Record& record) { return record.verdicts.size() >= count; }).verdicts;
  }

  std::atomic<Duration> fencing_takes{};

 private:
  void on_verdict(const Verdict& verdict) override {
    std::this_thread::sleep_for(fencing_takes.load());
    note([&] { record_.verdicts.push_back(verdict); });
  }
  void on_joined(Rank rank, const Card& card) override {
    note([&] { record_.joined.push_back({rank, card.incarnation}); });
  }
  void on_out(const Verdict& reason) override {
    note([&] { record_.out = reason; });
  }
  void on_notice(const Notice& notice) override {
    note([&] { record_.notices.push_back(notice); });
  }
  void on_eviction(const Eviction&) override {}
  void note(FunctionRef<void()> change) {
    const std::lock_guard lock(mutex_);
    change();
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  Record record_;
};

class WatchedJob {
 public:
  struct Process {
    Card card;
    Fd socket;
    Job job;
    Counters counters;
    Told told;
    std::unique_ptr<Watch> watch;

    Process(const Card& card, Fd socket, Job job) : card(card), socket(std::move(socket)), job(job) {}
  };

  static constexpr JobId kId = 42;

  WatchedJob(Rank ranks, Rank per_host, std::vector<std::string_view> variables = {})
      : settings(Settings::parse(variables)), cards(ranks) {
    for (Rank rank = 0; rank < ranks; ++rank) {
      cards[rank].host = rank / per_host;
      processes_.push_back(make(rank));
      cards[rank] = processes_.back()->card;
    }
  }

  Process& operator[](Rank rank) { return *processes_[rank]; }

  // A process that has its card, and no watch yet.
  std::unique_ptr<Process> make(Rank rank) {
    const std::array addresses{loopback_address()};
    BoundSocket bound = bind_socket(SOCK_DGRAM, addresses, {});
    const Card card{.host = cards[rank].host,
                    .pid = static_cast<uint32_t>(getpid()),
                    .datagram_port = bound.port,
                    .token = random_word(),
                    .addresses = {loopback_address()}};
    return std::make_unique<Process>(card, std::move(bound.socket), Job{kId, rank, secret, cards});
  }

  std::future<Incarnation> start(Process& process, Duration patience = kTestPatience) {
    process.watch = std::make_unique<Watch>(settings, process.job, process.card, std::move(process.socket),
                                            process.counters, process.told);
    return std::async(std::launch::async, [&process, patience] { return process.watch->join(now() + patience); });
  }

  void start_all(Rank except = kNoRank) {
    std::vector<std::future<Incarnation>> joins;
    for (const auto& process : processes_)
      if (process->job.rank != except) joins.push_back(start(*process));
    for (auto& join : joins) join.get();
  }

  const Secret secret{"the tests' secret"};
  Settings settings;
  std::vector<Card> cards;

 private:
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace halyard
