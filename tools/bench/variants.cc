// halyard bench halo --variant: rounds in which each variant has one turn, and the ratios of their rates.
#include <dlfcn.h>

#include "base/error.h"
#include "bench/benchmarks.h"
#include "bench/ratio.h"
#include "bench/strip.h"
#include "bench/turns.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

struct Contestant {
  const Variant& variant;
  std::unique_ptr<Turns> turns;
  std::vector<double> seconds{};  // of each round's turn, averaged over the ranks
  Measurements job{};

  double steps_per_second() const {
    return static_cast<double>(variant.options.turn * seconds.size()) /
           std::accumulate(seconds.begin(), seconds.end(), 0.0);
  }
  double for_each_step(double total) const { return rounded(total / static_cast<double>(job.exchange.count()), 1); }
  double cpu_us() const { return for_each_step(in_microseconds(job.cpu)); }
  Ratio over(const Contestant& other) const { return paired_ratio(other.seconds, seconds); }
};

// The loader falls back on this program's own library without a word, and a build would then be compared with itself.
void demand_library_from(const std::filesystem::path& build) {
  Dl_info library{};
  dladdr(dlsym(RTLD_NEXT, "halyard_init"), &library);
  const std::filesystem::path path = library.dli_fname ? library.dli_fname : "no file";
  if (std::error_code error; !std::filesystem::equivalent(path.parent_path().parent_path(), build, error))
    fail(HALYARD_INVALID_ARGUMENT, "the library came from {}, and not from --build {}", path.string(), build.string());
}

// The order is drawn afresh, so that no variant always follows the same one, or keeps step with some period of the
// machines. The sum after each turn also keeps the next from starting early.
void play_round(std::span<Contestant> contestants, uint64_t seed) {
  std::vector<int> order(contestants.size());
  std::iota(order.begin(), order.end(), 0);
  shuffle(order, seed);
  for (const int index : order) {
    Contestant& next = contestants[index];
    next.seconds.push_back(in_seconds(reduced(next.turns->take(), kSum)) / job_size());
  }
}

void play_rounds(std::span<Contestant> contestants, const HaloOptions& options) {
  constexpr uint64_t kFewestRounds = 2;  // that give an error
  must(halyard_sync(HALYARD_WORLD));
  play_round(contestants, options.seed);  // which meets new pages and empty histories
  for (Contestant& contestant : contestants) {
    contestant.seconds.clear();
    contestant.turns->forget();
  }

  const Time began = now();
  const auto is_enough = [&](uint64_t rounds) {
    if (options.seconds == 0) return rounds * options.turn >= options.steps;
    return in_seconds(reduced(now() - began, kMax)) >= options.seconds;
  };
  for (uint64_t round = 0; round < kFewestRounds || !is_enough(round); ++round)
    play_round(contestants, mix(options.seed, round));
}

void print_contest(std::span<const Contestant> contestants, uint64_t wrong_bytes) {
  size_t width = 14;
  for (const Contestant& one : contestants) width = std::max(width, one.variant.name.size() + 2);
  say(fmt::format("  {:<{}}{:>10}{:>10}{:>10}{:>10}{:>10}{:>13}", "", width, "steps/s", "p50", "p99", "max", "CPU us",
                  "compression"));
  for (const Contestant& one : contestants) {
    const Histogram& times = one.job.exchange;
    say(fmt::format("  {:<{}}{:>10.1f}{:>10}{:>10}{:>10}{:>10.1f}{:>13.2f}", one.variant.name, width,
                    one.steps_per_second(), readable(times.percentile(0.5)), readable(times.percentile(0.99)),
                    readable(times.max()), one.cpu_us(), one.job.compression.ratio()));
  }
  say(fmt::format("Each row's rate over each column's, with the 95% interval from {} rounds:",
                  contestants[0].seconds.size()));
  std::string heading(width + 2, ' ');
  for (const Contestant& column : contestants) heading += fmt::format("{:>{}}", column.variant.name, width + 2);
  say(heading);
  for (const Contestant& row : contestants) {
    std::string line = fmt::format("  {:<{}}", row.variant.name, width);
    for (const Contestant& column : contestants) {
      const auto [value, error] = row.over(column);
      line += fmt::format("{:>{}}", &row == &column ? "-" : fmt::format("{:.3f} +-{:.3f}", value, error), width + 2);
    }
    say(line);
  }
  say_row("wrong bytes", "{}", wrong_bytes);
}

Json describe_contestant(const Contestant& one, std::span<const Contestant> all) {
  Json over = Json::object(), seconds = Json::array();
  for (const Contestant& other : all) {
    const auto [value, error] = one.over(other);
    if (&other != &one) over.set(other.variant.name, {{"ratio", rounded(value, 4)}, {"error", rounded(error, 4)}});
  }
  for (const double turn : one.seconds) seconds.push_back(rounded(turn, 6));
  Json result{{"words", one.variant.words}, {"steps_per_s", rounded(one.steps_per_second(), 2)}};
  result.update(to_json(one.job.exchange));
  result.update(Json{{"cpu_us_per_step", one.cpu_us()},
                     {"compression_ratio", rounded(one.job.compression.ratio(), 3)},
                     {"codec_us_per_step", one.for_each_step(1e-3 * one.job.compression.nanoseconds)},
                     {"between_hosts_share", rounded(one.job.edges_between_hosts / (1.0 * kEdges * job_size()), 4)},
                     {"wrong", one.job.wrong_bytes},
                     {"over", over},
                     {"turn_seconds", seconds}});
  return result;
}

}  // namespace

Json run_variants(const HaloOptions& options, std::span<const Variant> variants, const SideJobs& side) {
  if (side.served) {
    const Variant& variant = variants[*side.served];
    if (!variant.build.empty()) demand_library_from(variant.build);
    return {{"wrong", serve_turns(variant.options, side.pipes(*side.served))}};
  }

  if (my_rank() == 0) say(fmt::format("Halo exchange: {}, in turns of {} steps", describe_job(), options.turn));
  std::vector<Contestant> contestants;
  for (const Variant& variant : variants)
    contestants.push_back({variant, variant.needs_side_job() ? turns_in_side_job(side.pipes(contestants.size()))
                                                             : turns_in_this_process(variant.options)});
  play_rounds(contestants, options);

  uint64_t wrong_bytes = 0;
  for (Contestant& one : contestants) {
    one.job = reduced(one.turns->finish(), kSum);
    wrong_bytes += one.job.wrong_bytes;
  }
  if (my_rank() == 0) print_contest(contestants, wrong_bytes);
  Json results = Json::object();
  for (const Contestant& one : contestants) results.set(one.variant.name, describe_contestant(one, contestants));
  return {{"ranks", job_size()},  {"hosts", host_count()},
          {"turn", options.turn}, {"rounds", contestants[0].seconds.size()},
          {"variants", results},  {"wrong", wrong_bytes}};
}

}  // namespace halyard::bench
