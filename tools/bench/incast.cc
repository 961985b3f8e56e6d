// halyard bench incast: many ranks put into a few as fast as they can. Does the hottest keep up, and does any starve?
#include <fmt/ranges.h>

#include <atomic>
#include <numeric>
#include <random>

#include "bench/benchmarks.h"
#include "bench/strip.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

// Strips that arrived, as the targets counted them.
struct Intake {
  std::vector<uint64_t> hottest;    // at rank 0, in each second
  std::vector<uint64_t> by_sender;  // at any target: [second * ranks + sender]
  uint64_t wrong = 0;
};

// The first ranks are the targets. Each has a place and a counter for every sender.
class Flood {
 public:
  explicit Flood(const IncastOptions& options)
      : options_(options),
        ranks_(job_size()),
        inboxes_(allocate<std::byte>(ranks_ * options.bytes)),
        arrived_(allocate<uint64_t>(ranks_)) {}

  Intake run(int targets, int first_sender) {
    const int rank = my_rank();
    Intake intake{std::vector<uint64_t>(options_.seconds), std::vector<uint64_t>(options_.seconds * ranks_)};
    std::vector<uint64_t> sent(targets * ranks_);
    std::ranges::fill(arrived_, 0);
    must(halyard_barrier(HALYARD_WORLD));
    if (rank < targets) count_arrivals(intake);
    if (rank >= first_sender) send(targets, sent);
    must(halyard_barrier(HALYARD_WORLD));

    reduce(std::span(sent), kSum);
    if (rank < targets) intake.wrong = check(std::span(sent).subspan(rank * ranks_, ranks_), targets);
    reduce(std::span(intake.by_sender), kSum);
    intake.wrong = reduced(intake.wrong, kSum);
    return intake;
  }

 private:
  std::span<std::byte> inbox(int sender) const { return inboxes_.subspan(sender * options_.bytes, options_.bytes); }

  // There is no quiet here: only the library holds a sender back.
  void send(int targets, std::span<uint64_t> sent) {
    const int rank = my_rank();
    std::vector<double> weights(targets);
    for (int target = 0; target < targets; ++target) weights[target] = 1.0 / (target + 1);
    std::discrete_distribution<int> zipf(weights.begin(), weights.end());
    std::minstd_rand random(rank);
    const std::span strip = inbox(rank);
    fill(strip, mix(rank, targets));
    for (const Time end = now() + options_.seconds * 1s; now() < end;) {
      const int target = zipf(random);
      must(halyard_put_signal_nbi(HALYARD_DEFAULT_CONTEXT, strip.data(), strip.data(), strip.size(), &arrived_[rank], 1,
                                  HALYARD_SIGNAL_ADD, target));
      ++sent[target * ranks_ + rank];
    }
  }

  void count_arrivals(Intake& intake) {
    std::vector<uint64_t> before(ranks_);
    const Time began = now();
    for (int second = 0; second < options_.seconds; ++second) {
      wait_until(began + (second + 1) * 1s);
      for (int sender = 0; sender < ranks_; ++sender) {
        const uint64_t count = std::atomic_ref(arrived_[sender]).load(std::memory_order_relaxed);  // no data is read
        intake.by_sender[second * ranks_ + sender] = count - before[sender];
        intake.hottest[second] += count - before[sender];
        before[sender] = count;
      }
    }
  }

  // Waits in the library, as a target would, on the one counter that nobody adds to.
  void wait_until(Time time) {
    halyard_wait_options options{.size = sizeof options};
    options.timeout_ns = std::max(time - now(), Duration(1)).count();
    const halyard_status status = halyard_wait(&arrived_[my_rank()], HALYARD_NE, 0, &options, nullptr);
    if (status != HALYARD_TIMED_OUT) must(status);
  }

  // A strip that was counted twice, or never, is wrong in all its bytes.
  uint64_t check(std::span<const uint64_t> sent, int targets) const {
    uint64_t wrong = 0;
    for (int sender = 0; sender < ranks_; ++sender) {
      wrong += std::abs(static_cast<int64_t>(arrived_[sender] - sent[sender])) * options_.bytes;
      if (sent[sender]) wrong += count_wrong(inbox(sender), mix(sender, targets));
    }
    return wrong;
  }

  const IncastOptions& options_;
  int ranks_;
  std::span<std::byte> inboxes_;
  std::span<uint64_t> arrived_;
};

}  // namespace

Json run_incast(const IncastOptions& options) {
  const int ranks = job_size(), senders = ranks - options.targets;
  Flood flood(options);
  const Intake alone = flood.run(1, ranks - 1);
  const Intake crowd = flood.run(options.targets, options.targets);
  const uint64_t wrong = alone.wrong + crowd.wrong;
  if (my_rank() != 0) return {{"wrong", wrong}};

  const auto rate = [&](const Intake& intake) {
    return std::accumulate(intake.hottest.begin(), intake.hottest.end(), 0.0) * options.bytes / options.seconds;
  };
  std::vector<std::vector<uint64_t>> progress;
  std::vector<uint64_t> slowest, fastest;
  for (int second = 0; second < options.seconds; ++second) {
    const auto row = std::span(crowd.by_sender).subspan(second * ranks + options.targets, senders);
    progress.emplace_back(row.begin(), row.end());
    slowest.push_back(std::ranges::min(row));
    fastest.push_back(std::ranges::max(row));
  }

  say(fmt::format("{} senders of {} strips into {} targets, by Zipf's law: {}", senders, readable_bytes(options.bytes),
                  options.targets, describe_job()));
  say_row("from one sender", "{}/s", readable_bytes(rate(alone)));
  say_row("hottest target", "{}/s, or {:.2f} of that", readable_bytes(rate(crowd)), rate(crowd) / rate(alone));
  say_row("slowest sender", "{} strips in each second", fmt::join(slowest, ", "));
  say_row("fastest sender", "{}", fmt::join(fastest, ", "));
  say_row("wrong bytes", "{}", wrong);
  return {{"senders", senders},
          {"targets", options.targets},
          {"bytes", options.bytes},
          {"single_bytes_per_s", std::llround(rate(alone))},
          {"hottest_bytes_per_s", std::llround(rate(crowd))},
          {"ratio", rounded(rate(crowd) / rate(alone), 3)},
          {"fewest_strips_in_a_second", std::ranges::min(slowest)},
          {"strips_by_second_and_sender", progress},
          {"wrong", wrong}};
}

}  // namespace halyard::bench
