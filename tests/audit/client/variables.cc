#include "variables.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

namespace audit {
namespace {

static_assert(sizeof(Variables) <= 64 << 20);

uint64_t drums(const Team& team) {
  uint64_t sum = 0;
  for (int member = 0; member < team.size(); ++member) sum += digest(team.areas[member].background_data);
  return sum;
}

// If its wiping reached the parent's peer areas, the parent's other checks would fail as well.
[[noreturn]] void be_child(const Team& team, uint64_t private_word) {
  const uint64_t heard = drums(team);
  sleep_for(0.02);
  const bool undisturbed = peek(variables.private_word) == private_word && drums(team) == heard;
  std::memset(&variables, 0, offsetof(Variables, areas) + team.size() * sizeof(PeerArea));
  _exit(undisturbed ? 0 : 1);
}

}  // namespace

Variables variables;

void try_fork(const Team& team, const Recorder& recorder) {
  static uint64_t forks = 0;
  const double began = now();
  const pid_t child = fork();
  if (child == 0) be_child(team, forks);
  __atomic_add_fetch(&variables.private_word, 1, __ATOMIC_ACQ_REL);
  int status = -1;
  if (child > 0) waitpid(child, &status, 0);
  recorder.note("forked", R"("began":%.4f,"child":%d,"kept":%d,"out":%d)", began, status,
                peek(variables.private_word) == ++forks, is_out());
}

}  // namespace audit
