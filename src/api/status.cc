#include <pthread.h>

#include <array>
#include <cstdlib>
#include <new>
#include <span>

#include "api/boundary.h"
#include "api/process.h"

namespace halyard {
namespace {

struct LastError {
  halyard_error error{HALYARD_OK, HALYARD_CAUSE_NONE, kNoRank, 0, "no error"};
  std::array<char, 512> text{};  // with much more storage for each thread, Python could not load the library
};

thread_local LastError last;

// A key owns it, since exit destroys a thread_local object before the exit handlers run. Without memory for it, the
// message is cut short.
std::span<char> room_for_a_long_message() {
  constexpr size_t kBytes = 2048;
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, std::free) == 0;
  if (!has_key) return last.text;
  if (!pthread_getspecific(key)) pthread_setspecific(key, std::calloc(kBytes, 1));
  char* const room = static_cast<char*>(pthread_getspecific(key));
  return room ? std::span(room, kBytes) : std::span<char>(last.text);
}

halyard_status record(halyard_status status, std::string_view message, const Verdict& verdict = {}) {
  const std::span<char> text = message.size() < last.text.size() ? last.text : room_for_a_long_message();
  text[message.copy(text.data(), text.size() - 1)] = '\0';
  const Rank rank = verdict.process.rank;
  last.error = {status, verdict.cause, rank, rank == kNoRank ? 0 : world_incarnation.load(), text.data()};
  note_failed_call();
  return status;
}

}  // namespace

halyard_status record_current_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    return record(error.status(), error.what(), error.verdict());
  } catch (const std::bad_alloc&) {
    // The call has stopped at some allocation, and other ranks may be waiting for the rest of it. Code that knows that
    // the job can go on throws an Error instead.
    if (Process* const running = running_process.load()) running->agent().fencing().on_out_of_memory();
    return record(HALYARD_NO_RESOURCES, out_of_memory_error().what());
  } catch (const std::system_error& error) {
    return record(HALYARD_NO_RESOURCES, error.what());
  } catch (const std::exception& error) {
    return record(HALYARD_INTERNAL_ERROR, error.what());
  }
}

}  // namespace halyard

const halyard_error* halyard_last_error() { return &halyard::last.error; }

const char* halyard_status_name(halyard_status status) {
  static constexpr std::array kNames{"ok",          "peer failed",   "timed out",      "invalid argument",
                                     "heap full",   "no resources",  "ranks disagree", "bad setting",
                                     "not started", "launch failed", "internal error", "no checkpoint"};
  return static_cast<size_t>(status) < kNames.size() ? kNames[status] : "unknown status";
}

const char* halyard_version() { return HALYARD_VERSION; }
