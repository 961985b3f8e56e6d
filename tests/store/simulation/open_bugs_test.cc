// Each disabled test shows an open bug, and the one after it is its control.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class OpenBug : public History {
 protected:
  void save_beside_a_stalled_disk(const Disks& spares) {
    Group first_hosts(1, {0}, 100);
    first_hosts.restore(start(on({0, 1}), spares));
    save(first_hosts, {30});
    job->hosts[1].store_is_deaf = job->hosts[1].store_lags = true;
    EXPECT_EQ(first_hosts.save(*job).status, HALYARD_OK) << "the healthy host cannot save";
  }

  void resume_after_a_notice(bool is_full) {
    run(on({0}), on({1}), {30});
    disks[1]->is_full = is_full;
    job->hosts[0].report.notice.emplace();
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }));
    job->run_for(10s);
    disks[1]->is_full = false;
    group.may_go_back = true;
    EXPECT_EQ(group.restore(start(on({1}))).found, StoreAnswer::Found::kPart) << "it asks for a machine that has left";
  }

  // Three of seven hosts have notice, and every shard is lost on its way until then, or for half of that time.
  static void restore_after_notices(bool is_too_short) {
    Job seven(1, {7, 7});
    Group all = Group::of_all(7, kMiB);
    all.save(seven);
    for (int spare = 0; spare < 3; ++spare) seven.add_spare();
    seven.run_for(1s);
    for (int host = 0; host < 3; ++host) {
      seven.hosts[host].report.notice.emplace();
      seven.hosts[host].store_is_deaf = true;
    }
    seven.run_for(5s);
    for (int host = 0; host < 3; ++host) seven.hosts[host].store_is_deaf = is_too_short;
    seven.run_for(5s);
    for (int host = 0; host < 3; ++host) seven.hosts[host].crash();
    seven.run_for(10s);
    EXPECT_EQ(all.restore(seven).found, StoreAnswer::Found::kPart) << "the notices have lost the checkpoint";
  }

  void resume_beside(record::ObjectId objects) {
    start(six);
    for (record::ObjectId object = 2; object <= objects; ++object) Group::of_all(6, 8, object).save(*job);
    save(group, {30});
    ASSERT_EQ(group.restore(start(six)).found, StoreAnswer::Found::kPart);
    const Host& leader = *std::ranges::max_element(job->hosts, {}, &Host::bytes_received);
    EXPECT_LT(leader.bytes_received / six.size(), 256 * kKiB) << "the leader is flooded";
  }
};

TEST_F(OpenBug, DISABLED_StalledDiskOfTwo) { save_beside_a_stalled_disk({}); }
TEST_F(OpenBug, StalledDiskBesideASpare) { save_beside_a_stalled_disk(on({2})); }

TEST_F(OpenBug, DISABLED_NoticeBesideAFullDisk) { resume_after_a_notice(true); }
TEST_F(OpenBug, NoticeBesideADiskWithRoom) { resume_after_a_notice(false); }

TEST_F(OpenBug, DISABLED_NoticesThatAreTooShort) { restore_after_notices(true); }
TEST_F(OpenBug, NoticesThatAreLongEnough) { restore_after_notices(false); }

TEST_F(OpenBug, DISABLED_HundredsOfObjects) { resume_beside(200); }
TEST_F(OpenBug, FewObjects) { resume_beside(2); }

}  // namespace
}  // namespace halyard::launcher::store
