#include "inspect/trace.h"

#include <fcntl.h>

#include <cstdio>
#include <memory>

#include "base/private_files.h"
#include "common/json.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

// A rank is a process, with one track for its operations, and as many for each kind of span as it had at once.
class TraceWriter {
 public:
  TraceWriter(std::FILE* file, Duration origin) : file_(file), origin_(origin) {}

  void write(const Snapshot& rank);

 private:
  static constexpr size_t kOperationsTrack = 0;

  void write(const Event& event);
  void write(const Span& span);
  void write_wait(Activity activity, Time from, Time to, std::string_view arguments) {
    write_span("waits", name_of(activity), from, to, arguments);
  }
  void write_span(std::string_view track, std::string_view name, Time from, Time to, std::string_view arguments);
  void write_instant(std::string_view name, Time time, std::string_view arguments);
  void write_label(std::string_view kind, size_t track, std::string_view arguments);
  void write_entry(std::string_view name, size_t track, std::string_view fields, std::string_view arguments);
  double microseconds(Time time) const {
    return in_seconds(time.time_since_epoch() + rank_->to_unix_time - origin_) * 1e6;
  }

  std::FILE* file_;
  const Duration origin_;
  const char* separator_ = "";
  const Snapshot* rank_ = nullptr;
  Time last_instant_;
  std::vector<std::pair<std::string_view, Time>> track_ends_;
};

void TraceWriter::write(const Snapshot& rank) {
  rank_ = &rank;
  last_instant_ = {};
  track_ends_.clear();
  write_label(
      "process_name", kOperationsTrack,
      fmt::format(R"~("name":"rank {} (host {}, {})")~", rank.facts.rank, rank.facts.host, name_of(rank.condition)));
  write_label("process_sort_index", kOperationsTrack, fmt::format(R"("sort_index":{})", rank.facts.rank));
  write_label("thread_name", kOperationsTrack, R"("name":"operations")");
  for (const Span& span : rank.spans) write(span);
  for (const Event& event : rank.events) write(event);
  if (rank.step_under_way.began != Time()) write(rank.step_under_way);

  const Time end = rank.halted() ? rank.last_ran() : rank.taken_at;
  for (const SeenWait& wait : rank.waits)
    write_wait(wait.activity, wait.since, std::max(wait.since, std::min(end, wait.try_ended_at)),
               R"("unfinished":true)");
  last_instant_ = {};
  for (const VerdictRecord& heard : rank.verdicts)
    write_instant(fmt::format("rank {} {}", heard.verdict.process.rank, describe(heard.verdict.cause)), heard.time, "");
  if (rank.halted()) write_instant("last seen to run", end, "");
}

void TraceWriter::write(const Event& event) {
  const std::string peer = event.peer == kNoRank ? "" : fmt::format(R"("rank":{})", event.peer);
  if (is_wait(event.activity)) {
    const bool has_word = event.activity <= Activity::kPoll;
    const std::string word = fmt::format(R"({}"word":"{}")", peer.empty() ? "" : ",", address_text(event.address));
    return write_wait(event.activity, event.time, event.time + Duration(event.amount), has_word ? peer + word : peer);
  }
  write_instant(name_of(event.activity), event.time,
                event.activity == Activity::kHaloStart
                    ? fmt::format(R"("step":{})", event.amount)
                    : fmt::format(R"("rank":{},"address":"{}","bytes":{})", event.peer, address_text(event.address),
                                  event.amount));
}

void TraceWriter::write(const Span& span) {
  using enum Span::Kind;
  const std::string step = fmt::format(R"("step":{})", span.step);
  const std::string arguments = fmt::format(R"({},"waited_us":{:.3f})", step, in_seconds(span.waited) * 1e6);
  const auto is_same = [&](const Event& event) { return is_wait(event.activity) && event.time == span.began; };
  if (span.is_step())
    write_span("steps", span.kind == kStep ? "step" : "between loops", span.began, span.end(), arguments);
  if (span.kind == kSave) write_span("saves", "save", span.began, span.end(), arguments);
  if (span.kind == kSaveInBackground) write_span("saves", "save in the background", span.began, span.end(), step);
  if (span.kind == kWait && std::ranges::none_of(rank_->events, is_same))
    write_wait(span.activity, span.began, span.end(),
               span.peer == kNoRank ? "" : fmt::format(R"("rank":{})", span.peer));
  if (span.kind != kNamed) return;
  const std::string quoted = Json(std::string(span.name.data())).dump();
  write_span("spans", std::string_view(quoted).substr(1, quoted.size() - 2), span.began, span.end(), arguments);
}

void TraceWriter::write_span(std::string_view track, std::string_view name, Time from, Time to,
                             std::string_view arguments) {
  const auto has_room = [&](const auto& each) { return each.first == track && each.second <= from; };
  const size_t lane = std::ranges::find_if(track_ends_, has_room) - track_ends_.begin();
  if (lane == track_ends_.size()) {
    track_ends_.emplace_back();
    write_label("thread_name", lane + 1, fmt::format(R"("name":"{}")", track));
  }
  track_ends_[lane] = {track, to};
  write_entry(name, lane + 1,
              fmt::format(R"("ph":"X","ts":{:.3f},"dur":{:.3f})", microseconds(from), in_seconds(to - from) * 1e6),
              arguments);
}

// Operations between two readings of the clock share a time, and are set a little apart to keep their order.
void TraceWriter::write_instant(std::string_view name, Time time, std::string_view arguments) {
  last_instant_ = std::max(time, last_instant_ + 10ns);
  write_entry(name, kOperationsTrack, fmt::format(R"("ph":"i","s":"t","ts":{:.3f})", microseconds(last_instant_)),
              arguments);
}

void TraceWriter::write_label(std::string_view kind, size_t track, std::string_view arguments) {
  write_entry(kind, track, R"("ph":"M")", arguments);
}

// Viewers treat process 0 as the kernel's idle task, and take a track's number to be unique in the whole trace.
void TraceWriter::write_entry(std::string_view name, size_t track, std::string_view fields,
                              std::string_view arguments) {
  const int64_t process = rank_->facts.rank + 1;
  fmt::print(file_, R"({}{{"name":"{}","pid":{},"tid":{},{},"args":{{{}}}}})", std::exchange(separator_, ",\n"), name,
             process, process + static_cast<int64_t>(track) * rank_->facts.ranks, fields, arguments);
}

}  // namespace

namespace {

std::FILE* open_trace(const std::string& path) try {
  const Fd file = open_by_own_links(path, O_WRONLY | O_CREAT | O_TRUNC);
  std::FILE* const stream = fdopen(require_success(fcntl(file.get(), F_DUPFD_CLOEXEC, 0)), "w");
  if (!stream) fail_errno("write " + path);
  return stream;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot write {}: {}", path, error.what());
}

}  // namespace

size_t write_trace(const std::string& path, std::span<const Snapshot> snapshots) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(open_trace(path), std::fclose);
  Duration origin = Duration::max();
  size_t operations = 0;
  for (const Snapshot& rank : snapshots) {
    origin = std::min(origin, rank.facts.started.time_since_epoch() + rank.to_unix_time);
    operations += rank.events.size();
  }
  fmt::print(file.get(), "{{\"displayTimeUnit\":\"ns\",\"traceEvents\":[\n");
  TraceWriter writer(file.get(), origin);
  for (const Snapshot& rank : snapshots) writer.write(rank);
  fmt::print(file.get(), "\n]}}\n");
  if (std::fflush(file.get()) != 0) fail_errno("write " + path);
  return operations;
}

}  // namespace halyard::inspect
