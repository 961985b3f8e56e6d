// An open bug of a new job on used disks. The disabled test is expected to fail, and the one after it is its control.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class OpenResumption : public History {
 protected:
  // Nine tasks have saved on machine 0 alone, and most of them must wait in the next job.
  void lose_while_tasks_wait(int machine) {
    std::vector<Group> tasks(9, Group(1, {0}, 100));
    start(on({0}), {}, "solver", 9);
    for (record::WorldId id = 0; id < tasks.size(); ++id) {
      tasks[id].task = id;
      tasks[id].restore(*job), save(tasks[id], {20});
      job->end_task(id, false);
    }
    start(on({0, 1, 2}), {}, "solver", 9);
    for (record::WorldId id = 0; id < 6; ++id) tasks[id].restore(*job);
    job->run_for(15s);
    job->hosts[machine].crash();
    job->run_for(60s);
    for (int turn = 0; turn < 100 && !job->runs(8); ++turn) {
      if (job->runs(turn % 8)) job->end_task(turn % 8, true);
      job->run_for(1s);
    }
    tasks.back().restore(*job);  // which fails the test if it goes back in silence
  }
};

TEST_F(OpenResumption, DISABLED_OfATaskWhoseDiskIsLost) { lose_while_tasks_wait(0); }

TEST_F(OpenResumption, OfATaskWhoseDiskStays) { lose_while_tasks_wait(1); }

}  // namespace
}  // namespace halyard::launcher::store
