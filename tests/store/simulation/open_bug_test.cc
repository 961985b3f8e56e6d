// The open bug of journal/bugs/whole-checkpoint-is-refused.md, and its control.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class OpenBug : public History {
 protected:
  void resume_after_a_drain(bool is_full) {
    run(on({0}), on({1}), {30});
    disks[1]->is_full = is_full;
    job->drain(job->hosts[0]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }));
    disks[1]->is_full = false;
    EXPECT_EQ(group.restore(start(on({1}))).found, StoreAnswer::Found::kPart) << "the new job is refused";
  }
};

TEST_F(OpenBug, DISABLED_ADrainOntoAFullDisk) { resume_after_a_drain(true); }
TEST_F(OpenBug, ADrainOntoADiskWithRoom) { resume_after_a_drain(false); }

}  // namespace
}  // namespace halyard::launcher::store
