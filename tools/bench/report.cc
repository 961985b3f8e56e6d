#include "bench/report.h"

#include <cstdio>
#include <cstdlib>

namespace halyard::bench {

void say(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

void announce(const Failure& failure) {
  say(fmt::format("{}{} at {:.3f}: {}", kFailureMark, host_of(my_rank()), failure.unix_time, failure.what()));
}

std::string readable(Duration span) {
  if (span < 999500ns) return fmt::format("{:.3g} us", in_microseconds(span));
  if (span < 999500us) return fmt::format("{:.3g} ms", in_seconds(span) * 1e3);
  return fmt::format("{:.2f} s", in_seconds(span));
}

std::string readable(const Histogram& histogram) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}, max {}", readable(histogram.percentile(0.5)),
                     readable(histogram.percentile(0.99)), readable(histogram.percentile(0.999)),
                     readable(histogram.max()));
}

std::string readable_bytes(double bytes) {
  static constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:g} {}", rounded(bytes, 1), kUnits[unit]);
}

std::string describe_job() {
  const int ranks = job_size(), hosts = host_count();
  std::string text = fmt::format("{} rank{} on {} host{}", ranks, ranks == 1 ? "" : "s", hosts, hosts == 1 ? "" : "s");
  for (const char* name : {"HALYARD_PATHS", "HALYARD_IMPAIR"})
    if (const char* value = std::getenv(name); value && *value) text += fmt::format(", {}={}", name, value);
  return text;
}

double rounded(double value, int decimals) {
  const double scale = std::pow(10, decimals);
  return std::round(value * scale) / scale;
}

Json to_json(const Histogram& histogram) {
  const auto figure = [](Duration span) { return rounded(in_microseconds(span), 1); };
  return {{"p50_us", figure(histogram.percentile(0.5))},
          {"p99_us", figure(histogram.percentile(0.99))},
          {"p999_us", figure(histogram.percentile(0.999))},
          {"max_us", figure(histogram.max())}};
}

void ProgressBar::draw(double done, std::string_view caption) {
  constexpr int kWidth = 32;
  if (!shown_) return;
  done = std::clamp(done, 0.0, 1.0);
  say(fmt::format("{}  [{:.<{}}] {:3.0f}%  {}", drawn_ ? "\033[A\033[K" : "",
                  std::string(static_cast<size_t>(done * kWidth), '#'), kWidth, done * 100, caption));
  drawn_ = true;
  next_drawing_ = now() + 200ms;
}

}  // namespace halyard::bench
