#include "check/call_recorder.h"

#include <fmt/core.h>

namespace halyard::check {
namespace {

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
    case HALYARD_CAUSE_RECOVERING:
      return kRecoveringCause;
    case HALYARD_CAUSE_UNCONFIRMED:
      return "unconfirmed";
    case HALYARD_CAUSE_NONE:
      break;
  }
  return "";
}

}  // namespace

CallRecorder::CallRecorder(const std::filesystem::path& records, int rank)
    : CallRecorder(records / fmt::format("{}-{:.0f}", rank, unix_now() * 1e6), WorkerPage::path_of(records, rank)) {}

CallRecorder::CallRecorder(const std::filesystem::path& stem, const std::filesystem::path& page)
    : events_(stem.string() + ".events"), traffic_(stem.string() + ".traffic"), page_(page) {
  page_->pid = 0;
  page_->order = Order::kNone;
}

void CallRecorder::note(Event event) {
  if (event.time == 0) event.time = unix_now();
  events_.append(event);
}

void CallRecorder::note(Entry entry) {
  entry.time = unix_now();
  traffic_.append(entry);
}

void CallRecorder::report(ApiCall call) {
  const UnixTime time = unix_now();
  const halyard_error error = *halyard_last_error();
  const std::string message = error.message;
  if (error.status != HALYARD_PEER_FAILED) throw std::runtime_error(fmt::format("{}: {}", name_of(call), message));

  Process named{error.rank, error.incarnation};
  halyard_host_of(named.rank, &named.host);  // fails only if start-up did
  note({.kind = Event::Kind::kTold,
        .time = time,
        .process = named,
        .call = std::string(name_of(call)),
        .cause = std::string(name_of(error.cause)),
        .message = message});
  throw PeerFailed{named, error.cause};
}

}  // namespace halyard::check
