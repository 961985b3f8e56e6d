#include "bootstrap/same_program.h"

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/command.h"
#include "base/digest.h"

namespace halyard {
namespace {

// An executable's headers and build id lie within it, and every rank of a job reads it at once.
constexpr size_t kProgramBytesCompared = 256 * kKiB;
constexpr size_t kLongestProgramShown = 200;  // a script that is given with -c is known by its code

uint32_t short_digest(std::string_view text) { return static_cast<uint32_t>(digest(std::as_bytes(std::span(text)))); }

uint32_t digest_of_start(const std::string& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);  // of a regular file only
  if (error) return 0;
  std::string start(std::min<uintmax_t>(size, kProgramBytesCompared), 0);
  if (!std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start))) return 0;
  return short_digest(start + std::to_string(size)) | 1;
}

bool are_one_program(const PlacedProgram& one, const PlacedProgram& other) {
  const bool is_copy = one.mark.contents != 0 && one.mark.contents == other.mark.contents;
  const bool is_other_build = one.host != other.host && one.mark.name == other.mark.name;
  return one.mark.path == other.mark.path || is_copy || is_other_build;
}

}  // namespace

std::string program_of(const Settings& settings) {
  return settings.program.empty() ? own_executable() : settings.program;
}

// A script has no builds, and many are called main.py, so its last name shows nothing.
ProgramMark ProgramMark::of_this_process(const Settings& settings) {
  const bool is_named = !settings.program.empty();
  return {.path = short_digest(program_of(settings)),
          .contents = digest_of_start(is_named ? settings.program : "/proc/self/exe"),
          .name = short_digest(is_named ? settings.program : program_invocation_short_name),
          .may_differ = settings.mixed_programs};
}

bool may_be_mixed(const ProgramMark& one, const ProgramMark& other) {
  return (one.may_differ && other.may_differ) || are_one_program({one, 0}, {other, 1});
}

// Each rank is held against the first of its application that allows no mixture, and the first such on its host.
std::optional<Error> find_other_program(std::span<const PlacedProgram> programs) {
  constexpr HostIndex kAnywhere = -1;
  std::map<std::pair<uint32_t, HostIndex>, size_t> firsts;
  for (size_t rank = 0; rank < programs.size(); ++rank)
    for (const HostIndex host : {kAnywhere, programs[rank].host})
      if (!programs[rank].mark.may_differ) firsts.try_emplace({programs[rank].application, host}, rank);
  for (size_t rank = 0; rank < programs.size(); ++rank) {
    const PlacedProgram& own = programs[rank];
    for (const HostIndex host : {kAnywhere, own.host}) {
      const auto first = firsts.find({own.application, host});
      if (const size_t other = first == firsts.end() ? rank : first->second; !are_one_program(own, programs[other]))
        return Error(HALYARD_MISMATCH, fmt::format("ranks {} and {} run different programs; if that is meant, set "
                                                   "HALYARD_MIXED_PROGRAMS=on for every rank",
                                                   std::min(rank, other), std::max(rank, other)));
    }
  }
  return std::nullopt;
}

void fail_for_other_program(const Error& error, const std::string& own_program) {
  fail(error.status(), "{} (this rank runs {:?})", error.what(), own_program.substr(0, kLongestProgramShown));
}

}  // namespace halyard
