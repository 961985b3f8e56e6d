#include "calls.h"

#include <unistd.h>

#include <algorithm>

#include "habits.h"
#include "script.h"

namespace audit {

halyard_status note_error(const Ledger& ledger, const char* event) {
  const halyard_error& error = *halyard_last_error();
  std::string message = error.message;
  std::ranges::replace_if(
      message, [](char c) { return c == '"' || c == '\\' || c == '\n'; }, '\'');
  ledger.note(event, R"("status":%d,"cause":%d,"rank":%d,"incarnation":%u,"since":%.4f,"returned":%.4f,"message":"%s")",
              error.status, error.cause, error.rank, error.incarnation, last_success, last_failure, message.c_str());
  return error.status;
}

void give_up(const Ledger& ledger) {
  note_error(ledger, "gave up");
  _exit(1);
}

void dawdle(const Ledger& ledger, const char* call) {
  if (!habits.despite) return;
  ledger.note("setting up", R"("call":"%s")", call);
  sleep_for(static_cast<double>(mix(static_cast<uint64_t>(now() * 1e6)) % 50) / 1000);
}

}  // namespace audit
