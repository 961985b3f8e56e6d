// What passes between the *front*, which is the command that was given --hostfile, and each launcher that it starts.
// Orders go down ssh's standard input, each after its length. Bulletins come up as marked lines of the standard error,
// so whatever else ssh, a login script or the job prints is simply output.
#pragma once

#include <map>

#include "base/time.h"
#include "inspect/metrics.h"
#include "launcher/core/encoding.h"

namespace halyard::launcher::hostfile {

// The only argument on the command line that ssh is given.
constexpr std::string_view kAwaitOrders = "--await-orders";
// How much of rank 0's input may be on its way.
constexpr size_t kInputWindow = 2 * kMiB;
// A launcher whose front has gone is dead after this long, whatever it is doing.
constexpr std::chrono::seconds kAfterHangUp{4};

// The first order. The second is an InputFile, and the rest are of the type Order.
struct Commission {
  std::string directory;
  std::map<std::string, std::string> variables;
  std::vector<std::string> arguments;
  HALYARD_FIELDS(directory, variables, arguments)
};

// If rank 0's input is a file that is to be kept for restarts, its bytes follow this at once, and no InputPiece.
struct InputFile {
  uint64_t size = 0;
};

struct Heartbeat {
  HALYARD_FIELDS()
};
struct PassedSignal {
  int32_t number = 0;
};
struct InputPiece {
  std::string bytes;  // none at the end
  HALYARD_FIELDS(bytes)
};
// So much of the launcher's standard output has been through the front.
struct OutputReceipt {
  uint64_t bytes = 0;
  uint64_t secured = 0;  // the latest Running::output_to_secure that it has met
  int32_t error = 0;     // if some that the last receipt did not cover may have been lost there
  HALYARD_FIELDS(bytes, secured, error)
};
using Order = std::variant<Heartbeat, PassedSignal, InputPiece, OutputReceipt>;

template <typename Message>
std::string framed(const Message& message) {
  const Bytes bytes = encoding::encode(encoding::encode(message));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// It waits for its commission. This bulletin must stay the same in every version.
struct Ready {
  std::string version;
  HALYARD_FIELDS(version)
};
// Repeated for as long as the launcher runs.
struct Running {
  bool is_member = false;  // or has been
  uint64_t input_taken = 0;
  uint64_t output_to_secure = 0;  // the front is to write and sync so much of the standard output, whole lines or not
  std::array<std::byte, sizeof(inspect::Metrics)> metrics{};
  HALYARD_FIELDS(is_member, input_taken, output_to_secure, metrics)
};
// It follows all of the launcher's output.
struct Finished {
  bool is_of_job = false;  // the record has an ending, and the launcher had not left before
  int32_t exit_status = 1;
  std::string text;
  HALYARD_FIELDS(is_of_job, exit_status, text)
};
using Bulletin = std::variant<Ready, Running, Finished>;

std::string line_of(const Bulletin& bulletin);  // with no newline
std::optional<Bulletin> bulletin_in(std::string_view line);

}  // namespace halyard::launcher::hostfile
