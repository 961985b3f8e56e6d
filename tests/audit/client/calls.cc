#include "calls.h"

#include <unistd.h>

#include <algorithm>

#include "message_plan.h"
#include "variants.h"

namespace audit {

halyard_status note_error(const Recorder& recorder, const char* event) {
  const halyard_error& error = *halyard_last_error();
  std::string message = error.message;
  std::ranges::replace_if(
      message, [](char c) { return c == '"' || c == '\\' || c == '\n'; }, '\'');
  recorder.note(event,
                R"("status":%d,"cause":%d,"rank":%d,"incarnation":%u,"since":%.4f,"returned":%.4f,"message":"%s")",
                error.status, error.cause, error.rank, error.incarnation, last_success, last_failure, message.c_str());
  return error.status;
}

void give_up(const Recorder& recorder) {
  note_error(recorder, "gave up");
  _exit(1);
}

halyard_status note_failure(const Recorder& recorder) {
  if (halyard_last_error()->status != HALYARD_PEER_FAILED) give_up(recorder);
  return note_error(recorder, "told");
}

bool one_in(uint64_t times) { return mix(static_cast<uint64_t>(now() * 1e6)) % times == 0; }

void stagger(const Recorder& recorder, const char* call) {
  if (!variants.slow_set_up) return;
  recorder.note("setting up", R"("call":"%s")", call);
  sleep_for(static_cast<double>(mix(static_cast<uint64_t>(now() * 1e6)) % 50) / 1000);
}

}  // namespace audit
