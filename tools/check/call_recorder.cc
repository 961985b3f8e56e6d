#include "check/call_recorder.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/proc.h"

namespace halyard::check {
namespace {

// A verdict usually comes more than this before its answer is due, so a shorter wait for the disk needs no excuse.
constexpr double kLongWaitSeconds = 0.5;
// The time spent running is read this often, at most, and so a wait may be recorded as this much too short.
constexpr double kReadingSeconds = 0.1;

// For how long this thread has been running, or waiting for a core.
double runnable_seconds() {
  const ThreadTimes times = times_of(gettid()).value_or(ThreadTimes{});
  return in_seconds(times.ran + times.waited);
}

std::filesystem::path path_of(const Workload& workload, int rank, UnixTime began, std::string_view extension) {
  return workload.records / fmt::format("{}-{:.0f}.{}", rank, began * 1e6, extension);
}

std::string_view name_of(halyard_cause cause) {
  switch (cause) {
    case HALYARD_CAUSE_EXITED:
      return "exited";
    case HALYARD_CAUSE_SILENT:
      return "silent";
    case HALYARD_CAUSE_PAUSED:
      return "paused";
    case HALYARD_CAUSE_UNREACHABLE:
      return "unreachable";
    case HALYARD_CAUSE_NO_MAJORITY:
      return "no majority";
    case HALYARD_CAUSE_LEFT:
      return "left";
    case HALYARD_CAUSE_UNCONFIRMED:
      return "unconfirmed";
    default:
      return "";
  }
}

}  // namespace

CallRecorder::CallRecorder(const Workload& workload, int rank) : CallRecorder(workload, rank, unix_now()) {}

CallRecorder::CallRecorder(const Workload& workload, int rank, UnixTime began)
    : stop_file_(workload.stop_file()),
      events_(path_of(workload, rank, began, "events")),
      traffic_(path_of(workload, rank, began, "traffic")),
      waits_(path_of(workload, rank, began, "waits")),
      page_(workload.pages, rank) {
  page_->pid = 0;
  page_->order = Order::kNone;
  note_if_long(began);
}

void CallRecorder::note(Event event) {
  if (event.time == 0) event.time = unix_now();
  use_disk([&] { events_.append(event); });
}

void CallRecorder::note(Entry entry) {
  entry.time = unix_now();
  use_disk([&] { traffic_.append(entry); });
}

bool CallRecorder::finds_stop_file() {
  bool found = false;
  use_disk([&] { found = std::filesystem::exists(stop_file_); });
  return found;
}

void CallRecorder::use_disk(FunctionRef<void()> use) {
  page_->on_disk = true;
  const UnixTime began = unix_now();
  if (began - runnable_read_at_ > kReadingSeconds) {
    runnable_ = runnable_seconds();
    runnable_read_at_ = began;
  }
  if (const std::optional<DiskWait> earlier = std::exchange(unrecorded_wait_, std::nullopt)) waits_.append(*earlier);
  use();
  note_if_long(began);
  page_->on_disk = false;
}

void CallRecorder::note_if_long(UnixTime began) {
  const UnixTime ended = unix_now();
  if (ended - began <= kLongWaitSeconds) return;
  if (const std::optional<DiskWait> wait = long_wait_since(began)) waits_.append(*wait);
  unrecorded_wait_ = long_wait_since(ended);
}

// A process that is starved of processor time has no excuse.
std::optional<DiskWait> CallRecorder::long_wait_since(UnixTime began) {
  const double before = std::exchange(runnable_, runnable_seconds());
  const UnixTime ended = unix_now() - (runnable_ - before);
  if (ended - began <= kLongWaitSeconds) return std::nullopt;
  return DiskWait{began, ended};
}

void CallRecorder::report(ApiCall call) {
  const UnixTime time = unix_now();
  const halyard_error error = *halyard_last_error();
  const std::string message = error.message;
  if (error.status != HALYARD_PEER_FAILED) throw std::runtime_error(fmt::format("{}: {}", name_of(call), message));

  Process named{error.rank, error.incarnation};
  halyard_current_host_of(named.rank, &named.host);  // fails only if start-up did
  note({.kind = Event::Kind::kTold,
        .time = time,
        .process = named,
        .call = std::string(name_of(call)),
        .cause = std::string(name_of(error.cause)),
        .message = message});
  throw PeerFailed{named, error.cause};
}

}  // namespace halyard::check
