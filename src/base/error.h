// Inside the library a failure is an exception. The API turns it into a status, so none ever reaches a user.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>  // fmt::join, which fmt 9 also has in the other

#include <array>
#include <atomic>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/assert.h"
#include "base/ids.h"
#include "halyard/status.h"

namespace halyard {

// The job's decision that a process has failed or left. A verdict is never withdrawn.
struct Verdict {
  Identity process;
  halyard_cause cause = HALYARD_CAUSE_NONE;

  bool operator==(const Verdict&) const = default;
};

// How a process resolved a partial partition between itself and a peer. The verdict names only the rank that was
// evicted, so this goes to the launcher, which explains it to the user.
struct Eviction {
  Rank peer = kNoRank;
  Rank loser = kNoRank;  // the evicted rank: the peer, or the process itself
  bool heartbeats_passed = false;
  std::array<uint8_t, 3> unused{};  // so that no uninitialized padding is sent
};

class Error : public std::runtime_error {
 public:
  Error(halyard_status status, const std::string& message, Identity culprit = {})
      : std::runtime_error(message), status_(status), verdict_{culprit} {}
  explicit Error(const Verdict& verdict);  // with HALYARD_PEER_FAILED
  Error(const Verdict& verdict, const std::string& message, halyard_status status = HALYARD_PEER_FAILED)
      : std::runtime_error(message), status_(status), verdict_(verdict) {}

  halyard_status status() const { return status_; }
  const Verdict& verdict() const { return verdict_; }

 private:
  halyard_status status_;
  Verdict verdict_;
};

// What halyard_incarnation gives, and errors name. Inside the library each incarnation is a job of its own.
inline constinit std::atomic<Incarnation> world_incarnation{0};

// Made when the library is loaded. A copy shares its text, and so needs no memory.
const Error& out_of_memory_error();

// Words that complete "rank 3 ...", such as "exited".
std::string_view describe(halyard_cause cause);

[[noreturn, gnu::noinline]] void throw_formatted(halyard_status status, fmt::string_view format,
                                                 fmt::format_args arguments);

template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void fail(halyard_status status, fmt::format_string<const Arguments&...> format,
                                                 const Arguments&... arguments) {
#if FMT_VERSION >= 100000
  throw_formatted(status, format.get(), fmt::make_format_args(arguments...));
#else
  throw_formatted(status, format, fmt::make_format_args(arguments...));
#endif
}

// Reports errno after a failed system call. `doing` completes "cannot ...".
[[noreturn]] void fail_errno(std::string_view doing);

}  // namespace halyard
