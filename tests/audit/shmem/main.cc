// The audit's OpenSHMEM client. Given only a folder, it knows nothing of failure, and works until the library ends it:
// openshmem.py runs it so. Given the other client's arguments, it has failures returned, and records them for the same
// judge.
#include <unistd.h>

#include <cstdlib>
#include <numeric>

#include "../client/variants.h"
#include "rounds.h"

namespace audit {
namespace {

volatile std::sig_atomic_t stop = 0;

void work(Recorder& recorder) {
  shmem_init();
  trust();
  static Rounds rounds(recorder);  // a failure must not free the source of a put
  trust();
  std::vector<int> everyone(shmem_n_pes());
  std::iota(everyone.begin(), everyone.end(), 0);
  recorder.note("joined", R"("incarnation":%d,"ranks":%s,"direct":0)", shmemx_incarnation(), listed(everyone).c_str());
  rounds.run(stop);
  shmem_finalize();
  recorder.note("finished", R"("retransmits":0)");
}

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  const char* rank = std::getenv("HALYARD_RANK");
  if (count < 2 || rank == nullptr) return 2;
  for (int i = 5; i < count; ++i) audit::variants.enable(arguments[i]);
  if (count > 2) shmemx_set_failure_mode(SHMEMX_FAILURE_RETURNS);
  // Every third PE keeps its variables private, so that its neighbours mix direct stores with frames.
  if (std::atoi(rank) % 3 == 2) setenv("HALYARD_SHARE_VARIABLES", "off", 1);
  std::signal(SIGUSR1, [](int) { audit::stop = 1; });
  audit::Recorder recorder(arguments[1], std::atoi(rank));
  try {
    audit::work(recorder);
  } catch (const audit::CallFailed&) {
    audit::note_failure(recorder);
    if (audit::is_out()) recorder.note("out", R"("team":0)");
    _exit(1);
  }
}
