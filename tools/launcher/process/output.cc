#include "launcher/process/output.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"
#include "bootstrap/lone_ranks.h"
#include "launcher/process/streams_of_process.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

constexpr size_t kLongestLine = 4 * kMiB;  // a longer one goes out in pieces
constexpr size_t kMostQueued = 4 * kMiB;
// Open MPI 5 has no setting that forbids such a start, and tells nobody else.
constexpr std::string_view kLoneMpiWarning = "No PMIx server was reachable, but a PMI1/2 was detected.";

}  // namespace

Output::Output(Loop& loop, const LaunchHooks& hooks, const JobOptions& options)
    : hooks_(hooks),
      tag_lines_(options.tag_output),
      events_(options.event_log),
      watch_(loop, pipes_.descriptor(), [this] { pump(); }),
      pause_(loop),
      release_(loop) {}

void Output::open(Key key, Fd pipe, std::optional<uint32_t> task) {
  Source& source = sources_[key];
  source.author = {key.rank, task, key.pid};
  source.pipe = std::move(pipe);
  source.watch.emplace(pipes_, source.pipe.get(), [this, key] {
    if (!full()) read(key);
  });
}

void Output::close(Rank rank, pid_t pid) {
  for (const Stream stream : {Stream::kOut, Stream::kError}) {
    const Key key{rank, stream, pid};
    // No more than a pipe can hold, since a process that left the rank's group could write for ever.
    for (size_t total = 0, count = 1; count > 0 && total < kMiB && sources_.contains(key); total += count)
      count = read(key);
    if (sources_.contains(key)) finish(key);
    closed_early_.erase(key);
  }
}

void Output::say(std::string_view text) {
  events_.record("said {}", text);
  write_line(fmt::format("halyard: {}", text));
}

void Output::warn_of_lost_events() {
  if (events_.take_first_loss()) say("warning: the event log has lost some lines, which could not be written");
}

void Output::write_line(const std::string& line) { write({}, Stream::kError, line + "\n"); }

Output::Mark Output::secure() {
  results_to_secure_ = results_queued_;
  writer_.sync();
  return {bytes_queued_, results_queued_, true};
}

bool Output::has_delivered(const Mark& mark) {
  return mark.is_secured ? writer_.synced_until() >= mark.queued && results_secured_ >= mark.results
                         : bytes_written() >= mark.queued && results_confirmed_ >= mark.results;
}

void Output::confirm_results(uint64_t bytes, uint64_t secured, int error) {
  results_confirmed_ = bytes;
  results_secured_ = secured;
  if (error == 0) return;
  reader_error_ = error;
  reader_lost_until_ = bytes_queued_;
}

std::string Output::loss() {
  const int error = reader_error_ != 0 ? reader_error_ : writer_.error();
  return error == 0 || error == EPIPE ? "" : "some output was lost: " + std::generic_category().message(error);
}

bool Output::has_lost_lines_of(uint32_t task) {
  return std::ranges::any_of(first_lines_[task],
                             [&](const auto& first) { return has_lost_since(first.second, first.first); });
}

uint64_t Output::bytes_from(Key key) const {
  const auto source = sources_.find(key);
  return source == sources_.end() ? 0 : source->second.bytes_read;
}

uint64_t Output::bytes_unread(Key key) const {
  int bytes = 0;
  if (const auto source = sources_.find(key); source != sources_.end())
    ioctl(source->second.pipe.get(), FIONREAD, &bytes);
  return bytes;
}

ino_t Output::pipe_of_source(Key key) const {
  const auto source = sources_.find(key);
  return source == sources_.end() ? 0 : pipe_of(getpid(), source->second.pipe.get());
}

uint64_t Output::bytes_given(Key key) const {
  const auto closed = closed_early_.find(key);
  return closed != closed_early_.end() ? closed->second : bytes_from(key) + bytes_unread(key);
}

bool Output::awaits_end_of_line(Key key, uint64_t bytes) const {
  const auto found = sources_.find(key);
  if (found == sources_.end()) return false;
  const Source& source = found->second;
  return !source.unfinished.empty() && source.bytes_read - source.unfinished.size() < bytes;
}

bool Output::full() { return writer_.backlog() > kMostQueued; }

void Output::pump() {
  pipes_.run_once(now());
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
  source.bytes_read += count;

  const std::string_view fresh(buffer, count);
  const size_t whole = fresh.rfind('\n') + 1;  // zero if there is no newline
  if (whole > 0) {
    std::string lines = std::exchange(source.unfinished, {});
    lines += fresh.substr(0, whole);
    if (key.stream == Stream::kError && lines.find(kLoneMpiWarning) != std::string::npos) lone_mpis_.insert(key.pid);
    forward(source.author, key.stream, lines);
  }
  source.is_begun &= whole == 0;
  source.unfinished += fresh.substr(whole);
  if (source.unfinished.size() > kLongestLine) forward(source.author, key.stream, std::exchange(source.unfinished, {}));
  return count;
}

void Output::finish(Key key) {
  const auto source = sources_.extract(key);
  closed_early_[key] = source.mapped().bytes_read;
  if (LoneRanks::is_noted_on(source.mapped().pipe)) lone_ranks_.insert(key.pid);
  const Author& author = source.mapped().author;
  forward(author, key.stream, source.mapped().unfinished);
  if (key.stream == Stream::kOut && begun_by_ == author) release_lines();
  // A reader may hold back a line that has no end, and the task is about to count as done.
  if (const auto open = mid_line_.find(key.stream); author.task && open != mid_line_.end() && open->second == author)
    write(author, key.stream, "\n");
}

void Output::begin_line(Key key) {
  Source& source = sources_.at(key);
  if (begun_by_ != source.author) release_lines();
  if (!source.author.task) begun_by_ = source.author;
  source.is_begun = true;
  forward(source.author, key.stream, std::exchange(source.unfinished, {}));
}

void Output::release_lines() {
  begun_by_.reset();
  release_.cancel();
  bytes_held_ = 0;
  for (const auto& [author, text] : std::exchange(held_, {})) forward(author, Stream::kOut, text);
}

void Output::forward(const Author& author, Stream stream, std::string_view text) {
  const bool meets_begun_line = stream == Stream::kOut && begun_by_ && !text.empty();
  if (meets_begun_line && begun_by_ != author) {
    if (held_.empty()) release_.set(kForBegunLine, [this] { release_lines(); });
    held_.emplace_back(author, text);
    bytes_held_ += text.size();
    if (bytes_held_ > kMostQueued) release_lines();
    return;
  }
  const bool ends_begun_line = meets_begun_line && text.ends_with('\n');
  const bool by_line = hooks_.on_line || tag_lines_ || author.task;
  while (!text.empty()) {
    const size_t end = by_line ? std::min(text.find('\n'), text.size()) : text.size();
    const std::string_view piece = text.substr(0, end + 1);
    if (!hooks_.on_line || !hooks_.on_line(author.rank, stream, text.substr(0, end))) write(author, stream, piece);
    text.remove_prefix(piece.size());
  }
  if (ends_begun_line) release_lines();
}

std::string Output::tag_of(const Author& author) const {
  if (!author.task) return tag_lines_ && author.rank != kNoRank ? fmt::format("[{}] ", author.rank) : "";
  return tag_lines_ ? fmt::format("[task {} rank {}] ", *author.task, author.rank)
                    : fmt::format("[task {}] ", *author.task);
}

// A missing newline is supplied only when another's line would run on, so one process's bytes pass unchanged.
void Output::write(const Author& author, Stream stream, std::string_view text) {
  const auto queue = [&](std::string_view piece) {
    bytes_queued_ += piece.size();
    if (stream == Stream::kOut) results_queued_ += piece.size();
    if (!piece.empty()) writer_.write(stream, piece);
  };
  if (author.task) first_lines_[*author.task].try_emplace(stream, bytes_queued_);
  const auto open = mid_line_.extract(stream);
  if (!open || open.mapped() != author) queue((open ? "\n" : "") + tag_of(author));
  queue(text);
  if (!text.ends_with('\n')) mid_line_[stream] = author;
}

}  // namespace halyard::launcher
