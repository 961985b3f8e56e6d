// What a benchmark prints: a table for people, and on request one line of JSON for programs.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/time.h"
#include "bench/histogram.h"
#include "bench/worker.h"
#include "common/json.h"

namespace halyard::bench {

// The starts of the lines that the launcher looks for.
constexpr std::string_view kWrongMark = "WRONG:";
constexpr std::string_view kFailureMark = "host ";

// Prints one whole line, at once.
void say(std::string_view line);
// Prints a peer's failure, and when it was learnt. Any rank may be the next to die, so all do, and the launcher drops
// the repeats.
void announce(const Failure& failure);

template <typename... Arguments>
void say_row(std::string_view label, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  say(fmt::format("  {:<18}{}", label, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

std::string readable(Duration span);
std::string readable(const Histogram& histogram);
std::string readable_bytes(double bytes);
// "27 ranks on 1 host", and the settings that bear on a result.
std::string describe_job();

double rounded(double value, int decimals);
Json to_json(const Histogram& histogram);

// The launcher forwards whole lines, so the bar is a line that each drawing moves up to and replaces.
class ProgressBar {
 public:
  explicit ProgressBar(bool shown) : shown_(shown) {}

  bool due(Time time) const { return shown_ && time >= next_drawing_; }
  void draw(double done, std::string_view caption);
  // Keeps what is on the screen, because something else has been printed below it.
  void abandon() { drawn_ = false; }

 private:
  bool shown_;
  bool drawn_ = false;
  Time next_drawing_{};
};

}  // namespace halyard::bench
