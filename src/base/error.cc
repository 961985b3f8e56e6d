#include "base/error.h"

#include <fmt/format.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace halyard {

const Error& out_of_memory_error() {
  // It is never destroyed, since the library's threads may outlive main.
  static const Error* const error = new Error(HALYARD_NO_RESOURCES, "this process is out of memory");
  return *error;
}

[[gnu::constructor]] static void prepare_out_of_memory_error() { out_of_memory_error(); }

std::string_view describe(halyard_cause cause) {
  switch (cause) {
    case HALYARD_CAUSE_EXITED:
      return "exited";
    case HALYARD_CAUSE_SILENT:
      return "went silent";
    case HALYARD_CAUSE_PAUSED:
      return "was paused for too long";
    case HALYARD_CAUSE_UNREACHABLE:
      return "was evicted because it is being moved, or another rank could not reach it";
    case HALYARD_CAUSE_NO_MAJORITY:
      return "is silent, and this process cannot reach a majority of the job";
    case HALYARD_CAUSE_LEFT:
      return "has left the job";
    case HALYARD_CAUSE_OWN_ERROR:
      return "has met an error of its own, which has broken the group";
    case HALYARD_CAUSE_UNCONFIRMED:
      return "went silent, or else the rank that reports this is cut off";
    case HALYARD_CAUSE_NONE:
      break;
  }
  return "failed";
}

Error::Error(const Verdict& verdict)
    : std::runtime_error(fmt::format("peer failed: rank {} (incarnation {}) {}", verdict.process.rank,
                                     world_incarnation.load(), describe(verdict.cause))),
      status_(HALYARD_PEER_FAILED),
      verdict_(verdict) {}

void throw_formatted(halyard_status status, fmt::string_view format, fmt::format_args arguments) {
  throw Error(status, fmt::vformat(format, arguments));
}

void fail_errno(std::string_view doing) {
  const int code = errno;
  const char* cure = code == EMFILE ? "; raise the limit with ulimit -n" : "";
  fail(HALYARD_NO_RESOURCES, "cannot {}: {}{}", doing, std::generic_category().message(code), cure);
}

void broken_invariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "halyard: bug: %s does not hold at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace halyard
