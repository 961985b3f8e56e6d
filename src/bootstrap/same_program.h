// Whether the ranks of a job run one program. In `./a; ./b`, a rank whose `a` is killed early would otherwise bring its
// `b` to the other ranks' `a`. Arguments are not compared, since they may hold the rank.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "base/ids.h"
#include "base/settings.h"

namespace halyard {

// It crosses the network with this layout. The first three are digests.
struct ProgramMark {
  static ProgramMark of_this_process(const Settings& settings);

  uint32_t path = 0;
  uint32_t contents = 0;    // of its file's size and start, or 0 if there is none
  uint32_t name = 0;        // by which another host's build is known
  uint32_t may_differ = 0;  // HALYARD_MIXED_PROGRAMS
};

struct PlacedProgram {
  ProgramMark mark;
  HostIndex host = 0;
  uint32_t application = 0;  // its place in a foreign launcher's list, as in `mpirun a : b`
};

// Whether a job might let in a rank that runs the one, beside ranks that run the other.
bool may_be_mixed(const ProgramMark& one, const ProgramMark& other);
// The error for every rank, if two differ without having said so. `programs` are in the order of the ranks.
std::optional<Error> find_other_program(std::span<const PlacedProgram> programs);
// No rank knows the name of another's program, so each adds its own.
[[noreturn]] void fail_for_other_program(const Error& error, const std::string& own_program);
std::string program_of(const Settings& settings);

}  // namespace halyard
