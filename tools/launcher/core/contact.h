// Who a launcher is, and how to reach it.
#pragma once

#include <limits>
#include <string>

#include "base/ids.h"
#include "base/ip_address.h"
#include "launcher/core/encoding.h"

namespace halyard::launcher {

// Random, and names one launcher process. A machine that starts again has a new one, and so no vote and no shards.
using Token = uint64_t;
constexpr Token kNoToken = 0;
constexpr HostIndex kNoHost = std::numeric_limits<HostIndex>::max();

// A job may be founded with these in place of hosts that have not turned up. They are then lost as any silent host is.
// No launcher has one, since the highest bit of theirs is set.
constexpr Token absent_host(HostIndex index) { return Token{0x61627365} << 32 | index; }
constexpr bool is_absent(Token token) { return token == absent_host(static_cast<HostIndex>(token)); }

// The short form of a token that a rank's endpoint carries.
inline uint32_t launcher_id_of(Token token) { return static_cast<uint32_t>(token) | 1; }

struct Contact {
  Token token = kNoToken;
  AddressList addresses;
  uint16_t port = 0;
  HALYARD_FIELDS(token, addresses, port)
};

// Of a launcher's standard input. A program can tell a file from a stream without reading it.
enum class InputKind : uint8_t { kStream, kFile, kEmpty };

// Which saved work the user has told a job to leave.
struct UsersChoice {
  uint64_t date = 0;         // the job's, as from archive::date_of_choice
  std::string resume_steps;  // as in HALYARD_RESUME_STEP
  HALYARD_FIELDS(date, resume_steps)
};

// What a launcher says of itself when it asks to be part of a job. It never changes.
struct Applicant {
  Contact contact;
  HostIndex asked_index = kNoHost;  // its --host-index
  uint32_t restarts = 0;            // its --restarts
  uint64_t command = 0;             // with --mixed, a digest of its own program and arguments
  InputKind input = InputKind::kStream;
  UsersChoice choice{};
  uint64_t input_file = 0;  // with --allow-missing, a digest of that, if it is a file which can be copied
  HALYARD_FIELDS(contact, asked_index, restarts, command, input, choice, input_file)
};

}  // namespace halyard::launcher
