#include "shmem/environment.h"

#include <cctype>
#include <charconv>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "shmem/define.h"

namespace halyard::shmem {

const char* variable(std::string_view name) {
  const char* value = std::getenv(std::string("SHMEM_").append(name).c_str());
  return value ? value : std::getenv(std::string("SMA_").append(name).c_str());
}

std::optional<size_t> parse_symmetric_size(std::string_view text) {
  double size = 0;
  const char* end = text.data() + text.size();
  const auto [suffix, error] = std::from_chars(text.data(), end, size);
  if (error != std::errc{}) return std::nullopt;
  if (suffix != end) {
    const auto letter = static_cast<char>(std::tolower(static_cast<unsigned char>(*suffix)));
    const size_t power = std::string_view("kmgt").find(letter);
    if (power == std::string_view::npos) return std::nullopt;
    size = std::ldexp(size, 10 * static_cast<int>(power + 1));
  }
  if (!(size >= 0 && size < 0x1p60)) return std::nullopt;
  return static_cast<size_t>(std::ceil(size));
}

void print_requested_information() {
  // SHMEM_VERSION and SHMEM_INFO show which library a program runs on, and its variables; that gain has no figure. Off,
  // as OpenSHMEM specifies, so that the output is the program's own. Set them to check an installation. No journal
  // entry covers them.
  if (variable("VERSION") || variable("INFO")) {
    std::printf("%s %s, OpenSHMEM %d.%d\n", SHMEM_VENDOR_STRING, halyard_version(), SHMEM_MAJOR_VERSION,
                SHMEM_MINOR_VERSION);
  }
  if (variable("INFO")) {
    std::puts(
        "SHMEM_VERSION         print the version at start-up\n"
        "SHMEM_INFO            print this text at start-up\n"
        "SHMEM_SYMMETRIC_SIZE  the least size of the symmetric heap, such as 512m or 1.5g; overrides "
        "HALYARD_HEAP_SIZE\n"
        "SHMEM_DEBUG           report each PE's start-up, and abort on an error so that a debugger stops there\n"
        "Each may also start with SMA_. `halyard info` lists the HALYARD_* settings, which all apply.");
  }
  std::fflush(stdout);
}

}  // namespace halyard::shmem
