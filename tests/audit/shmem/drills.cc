// Follows a script of OpenSHMEM drills, as scripted_client.cc does. The status of a word is 1 once a PE has failed.
#include <shmem.h>
#include <shmemx.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>
#include <thread>

#include "../drills/drill.h"

namespace audit {
namespace {

long global = 0, flag = 0, lock = 0;
long table[1 << 17];

int right() { return (shmem_my_pe() + 1) % shmem_n_pes(); }

// Globals, statics, and fetches that follow writes with no fence.
void ordering(Drill& drill) {
  static long local = 0;
  for (long round = 1; round <= 50; ++round) {
    const auto count = static_cast<long>(1 + drill.draw(std::size(table)));
    const std::vector<long> source(count, round);
    shmem_long_put_nbi(table, source.data(), count, right());
    drill.expect(shmem_long_atomic_fetch(&table[count - 1], right()) == round, "a fetch passed a put");
    shmem_long_atomic_add(&local, 1, right());
    drill.expect(shmem_long_atomic_fetch_add(&local, 0, right()) == round, "a fetch passed an add");
    shmem_fence();
    shmem_long_p(&flag, round, right());
    shmem_long_wait_until(&flag, SHMEM_CMP_EQ, round);
    drill.expect(std::count(table, table + count, round) == count, "a flag passed a fence");
    shmem_barrier_all();
  }
}

// The value is how many milliseconds the wait took to see it.
void plain_store(Drill& drill) {
  static long word = 0;
  double stored = 0;
  std::jthread other([&] { sleep_for(0.5), stored = now(), std::atomic_ref(word).store(1); });
  shmem_long_wait_until(&word, SHMEM_CMP_EQ, 1);
  drill.value = static_cast<uint64_t>((now() - stored) * 1000);
}

void locks(Drill& drill) {
  static long count = 0;
  shmem_barrier_all();
  const long before = shmem_long_g(&count, 0);
  shmem_barrier_all();
  for (int round = 0; round < 20; ++round) {
    shmem_set_lock(&lock);
    shmem_long_p(&count, shmem_long_g(&count, 0) + 1, 0);
    shmem_clear_lock(&lock);
  }
  shmem_barrier_all();
  drill.expect(shmem_long_g(&count, 0) == before + 20L * shmem_n_pes(), "the lock's count");
}

shmem_team_t evens = SHMEM_TEAM_INVALID;

void teams(Drill& drill) {
  static double mine[2], all[2];
  for (const shmem_team_t team : {SHMEM_TEAM_WORLD, SHMEM_TEAM_SHARED, evens}) {
    const int size = team == SHMEM_TEAM_INVALID ? 0 : shmem_team_n_pes(team);
    for (const auto reduce : {shmem_double_sum_reduce, shmem_double_min_reduce, shmem_double_max_reduce}) {
      shmem_barrier_all();
      if (size == 0) continue;
      mine[0] = size, mine[1] = shmem_team_my_pe(team) == static_cast<int>(drill.number) % size ? NAN : 1;
      shmem_team_sync(team);
      reduce(team, all, mine, 2);
      drill.expect(all[0] == (reduce == shmem_double_sum_reduce ? size * size : size) && std::isnan(all[1]),
                   "a reduction");
    }
  }
}

void hold(Drill&) {
  sigset_t cue;
  sigemptyset(&cue), sigaddset(&cue, SIGUSR1);
  sigwaitinfo(&cue, nullptr);
}

const bool added = add_drills({
    {"mode", [](Drill& drill) { shmemx_set_failure_mode(static_cast<int>(drill.number)); }},
    {"init", [](Drill&) { shmem_init(); }},
    {"split", [](Drill&) { shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 2, shmem_n_pes() / 2, nullptr, 0, &evens); }},
    {"finalize", [](Drill&) { shmem_finalize(); }},
    {"barrier", [](Drill&) { shmem_barrier_all(); }},
    {"wait", [](Drill&) { shmem_long_wait_until(&global, SHMEM_CMP_EQ, -1); }},
    {"lock", [](Drill&) { shmem_set_lock(&lock); }},
    {"failed", [](Drill& drill) { drill.value = shmemx_failed_pe(); }},
    {"bad_address", [](Drill& drill) { shmem_uint64_p(&drill.value, 1, right()); }},
    {"bad_pe", [](Drill&) { shmem_long_p(&global, 1, shmem_n_pes()); }},
    {"bad_handle", [](Drill&) { shmem_ctx_long_p(SHMEM_CTX_INVALID, &global, 1, right()); }},
    {"ordering", ordering},
    {"plain_store", plain_store},
    {"locks", locks},
    {"teams", teams},
    {"hold", hold},
});

}  // namespace
}  // namespace audit

int main(int, char** arguments) {
  using namespace audit;
  sigset_t cue;
  sigemptyset(&cue), sigaddset(&cue, SIGUSR1), sigprocmask(SIG_BLOCK, &cue, nullptr);
  const std::string rank = getenv("HALYARD_RANK");
  std::ifstream script(std::string(arguments[1]) + "/" + rank + ".script");
  const Recorder recorder(arguments[1], std::stoi(rank));
  for (std::string word; script >> word;) {
    const size_t end = std::min(word.find_first_of("=#"), word.size());
    Drill drill(recorder, std::stoi(rank), word[end] == '=' ? std::stoull(word.substr(end + 1)) : 0);
    recorder.note("calling", R"("word":"%s")", word.c_str());
    const double began = now();
    drills().at(word.substr(0, end))(drill);
    recorder.note("called", R"("word":"%s","began":%.4f,"status":%d,"value":%s)", word.c_str(), began,
                  shmemx_failed_pe() >= 0, std::to_string(drill.value).c_str());
  }
}
