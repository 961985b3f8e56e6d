#include "launcher/output.h"

#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "launcher/open_mpi.h"

namespace halyard::launcher {
namespace {

constexpr size_t kLongestLine = 4 * kMiB;  // a longer one goes out in pieces
constexpr size_t kMostQueued = 4 * kMiB;

}  // namespace

Output::Output(Loop& loop, const LaunchHooks& hooks, const JobOptions& options, Loop::Handler on_reader_left)
    : hooks_(hooks),
      tag_lines_(options.tag_output),
      on_reader_left_(std::move(on_reader_left)),
      events_(options.event_log),
      watch_(loop, pipes_.descriptor(), [this] { pump(); }),
      pause_(loop) {}

void Output::open(Rank rank, Stream stream, Fd pipe) {
  const Key key{rank, stream};
  Source& source = sources_[key];
  source.pipe = std::move(pipe);
  source.watch.emplace(pipes_, source.pipe.get(), [this, key] {
    if (!full()) read(key);
  });
}

void Output::close(Rank rank) {
  for (const Stream stream : {Stream::kOut, Stream::kError}) {
    const Key key{rank, stream};
    // No more than a pipe can hold, since a process that left the rank's group could write for ever.
    for (size_t total = 0, count = 1; count > 0 && total < kMiB && sources_.contains(key); total += count)
      count = read(key);
    if (sources_.contains(key)) finish(key);
  }
}

void Output::say(std::string_view text) {
  events_.record("said {}", text);
  write({kNoRank, Stream::kError}, fmt::format("halyard: {}\n", text));
}

bool Output::full() { return writer_.backlog() > kMostQueued; }

void Output::pump() {
  pipes_.run_once(now());
  if (error() == EPIPE) on_reader_left_();
  if (!full()) return;
  watch_.await(0);
  pause_.set(2ms, [this] { watch_.await(EPOLLIN); });
}

size_t Output::read(Key key) {
  Source& source = sources_.at(key);
  char buffer[64 * kKiB];
  const ssize_t count = ::read(source.pipe.get(), buffer, sizeof buffer);
  if (count == 0 || (count < 0 && errno != EAGAIN)) finish(key);  // a terminal ends with an error
  if (count <= 0) return 0;

  const std::string_view fresh(buffer, count);
  const size_t whole = fresh.rfind('\n') + 1;  // zero if there is no newline
  if (whole > 0) forward(key, std::exchange(source.unfinished, {}).append(fresh.substr(0, whole)));
  source.unfinished += fresh.substr(whole);
  if (source.unfinished.size() > kLongestLine) forward(key, std::exchange(source.unfinished, {}));
  return count;
}

void Output::finish(Key key) { forward(key, sources_.extract(key).mapped().unfinished); }

void Output::forward(Key key, std::string_view text) {
  saw_open_mpi_ = saw_open_mpi_ || (key.second == Stream::kError && shows_open_mpi(text));
  while (!text.empty()) {
    const size_t end = hooks_.on_line || tag_lines_ ? std::min(text.find('\n'), text.size()) : text.size();
    const std::string_view piece = text.substr(0, end + 1);
    if (!hooks_.on_line || !hooks_.on_line(key.first, key.second, text.substr(0, end))) write(key, piece);
    text.remove_prefix(piece.size());
  }
}

// A missing newline is supplied only when another's line would run on, so one rank's bytes pass through unchanged.
void Output::write(Key key, std::string_view text) {
  const auto [rank, stream] = key;
  const auto open = mid_line_.extract(stream);
  const bool continues_line = open && open.mapped() == rank;
  if (open && !continues_line) writer_.write(stream, "\n");
  if (tag_lines_ && rank != kNoRank && !continues_line) writer_.write(stream, fmt::format("[{}] ", rank));
  writer_.write(stream, text);
  if (!text.ends_with('\n')) mid_line_[stream] = rank;
}

}  // namespace halyard::launcher
