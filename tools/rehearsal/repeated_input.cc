#include "rehearsal/repeated_input.h"

#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "base/handles.h"
#include "launcher/process/thresholds.h"

namespace halyard::rehearsal {
namespace {

// A batch system may leave a pipe open for ever, with nothing in it.
constexpr std::chrono::milliseconds kLongestSilence = 1s;

// Returns whether the input has ended.
bool copy_input(const Fd& copy) {
  Bytes piece(64 * kKiB);
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  for (size_t total = 0; poll(&input, 1, kLongestSilence.count()) > 0;) {
    const ssize_t count = read(STDIN_FILENO, piece.data(), piece.size());
    if (count <= 0) return true;
    total += count;
    if (total > launcher::kMostInputCopied)
      fail(HALYARD_INVALID_ARGUMENT, "--rehearse cannot keep so long a standard input; give a file as the input");
    if (write(copy.get(), piece.data(), count) != count) fail_errno("copy the standard input");
  }
  return false;
}

}  // namespace

RepeatedInput::RepeatedInput() : start_(lseek(STDIN_FILENO, 0, SEEK_CUR)) {
  if (start_ >= 0) return;
  start_ = 0;
  reserve_standard_descriptors();
  const Fd copy = Fd::checked(memfd_create("halyard-input", MFD_CLOEXEC), "copy the standard input");
  is_cut_short_ = isatty(STDIN_FILENO) || !copy_input(copy);
  if (is_cut_short_ && lseek(copy.get(), 0, SEEK_CUR) > 0)
    fmt::print(stderr, "halyard: rehearsal: the standard input has paused, so each run gets only what came before\n");
  if (dup2(copy.get(), STDIN_FILENO) < 0) fail_errno("copy the standard input");
}

void RepeatedInput::rewind() const { lseek(STDIN_FILENO, start_, SEEK_SET); }

}  // namespace halyard::rehearsal
