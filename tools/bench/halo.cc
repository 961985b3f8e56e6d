// halyard bench halo: when the steps are made, how a run goes on after a failure, and what it reports.
#include <fmt/ranges.h>

#include <bit>
#include <thread>

#include "bench/benchmarks.h"
#include "bench/exchange.h"
#include "bench/measurements.h"
#include "bench/outages.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

// How far the run has come. After a failure, each field is taken from whichever rank got furthest with it.
struct Position {
  uint64_t steps = 0;
  Duration elapsed{};
  Duration startup{};
  double first_step_unix = 0;
};

constexpr auto kFurthest = [](Position& into, const Position& from) {
  kMax(into.steps, from.steps);
  kMax(into.elapsed, from.elapsed);
  kMax(into.startup, from.startup);
  kMax(into.first_step_unix, from.first_step_unix);
};

// Given ranks that have just synced, a moment soon for a schedule to start from. It is exactly the same for the ranks
// of a host, and as near as a sync can make it between hosts, whose clocks need not agree.
Time common_moment() {
  const Time entered = now();
  must(halyard_sync(HALYARD_WORLD));
  const Time left = now();
  std::vector<Duration> latest(host_count() + 1);
  latest[host_of(my_rank())] = left.time_since_epoch();
  latest.back() = left - entered;
  reduce(std::span(latest), kMax);
  return Time(latest[host_of(my_rank())]) + 4 * latest.back() + 20ms;
}

class HaloRun {
 public:
  explicit HaloRun(const HaloOptions& options)
      : options_(options), leader_(my_rank() == 0), bar_(leader_ && options.terminal) {}

  Json run() {
    uint32_t incarnation = 0;
    must(halyard_incarnation(&incarnation));
    new_here_ = incarnation > 0;
    for (bool broken = new_here_;; broken = true) {
      try {
        exchange_.emplace(options_);
        broken ? resume() : begin();
        step_to_the_end();
        return report();
      } catch (const Failure& failure) {
        if (!survives(failure)) throw;
        outages_.note(cause_of(failure));
        bar_.abandon();
      }
      rejoin();
    }
  }

 private:
  bool timed() const { return options_.seconds > 0; }

  // A neighbour may have exited only to rejoin. The world's error names the first rank that failed.
  static Failure cause_of(const Failure& failure) {
    if (failure.cause != HALYARD_CAUSE_EXITED || halyard_barrier(HALYARD_WORLD) != HALYARD_PEER_FAILED) return failure;
    Failure first(*halyard_last_error());
    first.unix_time = failure.unix_time;
    return first;
  }

  bool survives(const Failure& failure) const {
    if (failure.status != HALYARD_PEER_FAILED) return false;
    int out = 0;
    must(halyard_is_out(&out));
    return options_.restarts && !out;
  }

  void begin() {
    exchange_->restart(0, 0, options_.warmup);
    exchange_->step();
    must(halyard_sync(HALYARD_WORLD));
    // The host that was launched last has waited least.
    const double time = unix_now();
    const auto [startup, first_step] = reduced(std::array{time - options_.launched_unix, time}, kMin);
    position_.startup = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(startup));
    position_.first_step_unix = first_step;
    if (leader_) print_heading();
    while (!exchange_->ended()) exchange_->step();
  }

  // The survivors stay, since what they have measured is in their private memory.
  void rejoin() {
    measurements_ = with_this_incarnation();
    exchange_.reset();
    compression_before_ = {};
    must(halyard_rejoin());
  }

  Measurements with_this_incarnation() const {
    Measurements latest{.wrong_bytes = exchange_ ? exchange_->wrong_bytes() : 0,
                        .compression = Compression::read() - compression_before_};
    latest.read_process();
    return latest += measurements_;
  }

  void resume() {
    if (began_ != kNever) position_.elapsed = now() - began_;
    position_ = reduced(position_, kFurthest);
    outages_.close(new_here_);
    new_here_ = false;
    if (leader_)
      say(fmt::format("stepping again at {:.3f}, from step {}; {}", unix_now(), position_.steps,
                      outages_.describe_latest()));
  }

  void step_to_the_end() {
    exchange_->restart(outages_.count() + 1, position_.steps, timed() ? HaloExchange::kNoEnd : options_.steps);
    const std::chrono::duration<double> period(options_.rate > 0 ? 1 / options_.rate : 0);
    must(halyard_sync(HALYARD_WORLD));
    const Time origin = options_.rate > 0 ? common_moment() : now();
    began_ = std::min(began_, origin - position_.elapsed);

    uint64_t made = 0;
    const auto next_tick = [&] { return origin + std::chrono::duration_cast<Duration>(made * period); };
    std::this_thread::sleep_until(origin);
    if (cpu_began_ == Duration::max()) compression_before_ = Compression::read();
    cpu_began_ = std::min(cpu_began_, cpu_time(CLOCK_PROCESS_CPUTIME_ID));
    for (Time time = now(); !exchange_->ended(); time = now()) {
      if (options_.rate > 0 && time - next_tick() >= period) mark_late(position_.steps);
      if (timed() && in_seconds(time - began_) >= options_.seconds) exchange_->ask_to_end();
      if (bar_.due(time)) draw_progress(time);
      measurements_.exchange.add(exchange_->step());
      position_.steps = exchange_->next_step();
      ++made;
      if (options_.rate > 0) std::this_thread::sleep_until(next_tick());
    }
    measurements_.elapsed = now() - began_;
    measurements_.cpu = cpu_time(CLOCK_PROCESS_CPUTIME_ID) - cpu_began_;
    draw_progress(now());
  }

  void mark_late(uint64_t step) {
    late_.resize(std::max(late_.size(), step / 64 + 1));
    late_[step / 64] |= uint64_t{1} << step % 64;
  }

  uint64_t count_late_steps() const {
    if (options_.rate == 0) return 0;
    std::vector<uint64_t> anywhere = late_;
    anywhere.resize(position_.steps / 64 + 1);
    reduce(std::span(anywhere), kUnion);
    uint64_t count = 0;
    for (const uint64_t word : anywhere) count += std::popcount(word);
    return count;
  }

  void draw_progress(Time time) {
    const double seconds = std::max(in_seconds(time - began_), 1e-6), steps = position_.steps;
    bar_.draw(timed() ? seconds / options_.seconds : steps / options_.steps,
              fmt::format("step {}, {:.0f} a second", position_.steps, steps / seconds));
  }

  void print_heading() const {
    say(fmt::format("Halo exchange{}: {}", options_.floor.on ? " on bare sockets and memcpy" : "", describe_job()));
    say(fmt::format(
        "{} grid{}, six strips of {}{} a step, {}", fmt::join(exchange_->shape(), "x"),
        options_.shuffle ? " (shuffled)" : "", options_.uneven ? "about " : "", readable_bytes(options_.bytes),
        options_.stamp  ? "only one word in each 4 KiB written and checked"
        : options_.bits ? fmt::format("a wavefield ROUNDED to {} bits, with every value checked", options_.bits)
        : options_.wave ? "a wavefield, with every byte checked"
                        : "every byte fresh and checked"));
  }

  Json report() {
    Measurements mine = with_this_incarnation();
    mine.edges_between_hosts = exchange_->edges_leaving_host();
    const Measurements job = reduced(mine, kSum);
    const uint64_t late_steps = count_late_steps();
    Json result = to_json(job, late_steps);
    if (leader_) print_table(job, result);
    return result;
  }

  Json to_json(const Measurements& job, uint64_t late_steps) const {
    Json result{{"ranks", job_size()},
                {"hosts", host_count()},
                {"grid", exchange_->shape()},
                {"bytes", options_.bytes},
                {"rate", options_.rate},
                {"compute_us", in_microseconds(options_.compute)},
                {"data", options_.wave ? "wave" : "random"},
                {"bits", options_.bits},
                {"stamp", options_.stamp},
                {"floor", options_.floor.on},
                {"shuffle", options_.shuffle},
                {"uneven", options_.uneven},
                {"quiet", options_.quiet},
                {"steps", position_.steps},
                {"seconds", rounded(in_seconds(job.elapsed), 3)},
                {"steps_per_s", rounded(position_.steps / in_seconds(job.elapsed), 2)}};
    result.update(bench::to_json(job.exchange));
    result.update(
        Json{{"late_steps", late_steps},
             {"cpu_us_per_step", rounded(in_microseconds(job.cpu) / std::max<uint64_t>(job.exchange.count(), 1), 1)},
             {"startup_s", rounded(in_seconds(position_.startup), 3)},
             {"first_step_unix", rounded(position_.first_step_unix, 3)},
             {"retransmits", job.retransmits},
             {"hedges", job.hedges},
             {"probes", job.probes},
             {"compression_ratio", rounded(job.compression.ratio(), 3)},
             {"codec_us_per_step",
              rounded(1e-3 * job.compression.nanoseconds / std::max<uint64_t>(job.exchange.count(), 1), 1)},
             {"retransmitted_share", rounded(1.0 * job.retransmitted_bytes / std::max<uint64_t>(job.bytes_sent, 1), 6)},
             {"between_hosts_share", rounded(job.edges_between_hosts / (6.0 * job_size()), 4)},
             {"max_private_bytes", job.private_bytes},
             {"max_descriptors", job.descriptors},
             {"failures", outages_.to_json()},
             {"wrong", job.wrong_bytes}});
    return result;
  }

  void print_table(const Measurements& job, const Json& result) const {
    const auto figure = [&](const char* key) { return result.number(key); };
    say_row("steps a second", "{:.1f}  ({} steps in {})", figure("steps_per_s"), position_.steps,
            readable(job.elapsed));
    say_row("exchange", "{}", readable(job.exchange));
    if (options_.rate > 0) say_row("late steps", "{:.0f} at {:g} a second", figure("late_steps"), options_.rate);
    say_row("CPU a step", "{:.1f} us on each rank{}", figure("cpu_us_per_step"),
            options_.compute > Duration::zero() ? ", with " + readable(options_.compute) + " of compute" : "");
    say_row("retransmits", "{} ({:.2f}% of the bytes sent; {} hedges, {} probes)", job.retransmits,
            100 * figure("retransmitted_share"), job.hedges, job.probes);
    if (job.compression.raw_bytes)
      say_row("compression", "{:.2f}x fewer bytes, for {:.1f} us a step on each rank", figure("compression_ratio"),
              figure("codec_us_per_step"));
    if (job.edges_between_hosts) say_row("between hosts", "{:.0f}% of the strips", 100 * figure("between_hosts_share"));
    say_row("start-up", "{}", readable(position_.startup));
    say_row("largest rank", "{} of private memory, {} descriptors", readable_bytes(job.private_bytes), job.descriptors);
    outages_.print();
    say_row("wrong bytes", "{}", job.wrong_bytes);
  }

  const HaloOptions& options_;
  std::optional<HaloExchange> exchange_;  // made again in each incarnation
  bool leader_;
  ProgressBar bar_;
  bool new_here_ = false;  // a new process that no outage records yet
  Position position_;
  Time began_ = kNever;  // when the timed steps began, on this host's clock
  Duration cpu_began_ = Duration::max();
  Compression compression_before_;  // the timed steps
  std::vector<uint64_t> late_;      // a bit for each step
  Measurements measurements_;
  Outages outages_;
};

}  // namespace

Json run_halo(const HaloOptions& options) { return HaloRun(options).run(); }

}  // namespace halyard::bench
