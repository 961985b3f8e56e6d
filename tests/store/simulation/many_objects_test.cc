// A new job on disks that hold hundreds or thousands of objects.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class ManyObjects : public testing::Test {
 protected:
  // One object is saved, and its receipts are then copied for the others.
  Job& start_beside(size_t objects, HostIndex hosts) {
    const Job::Shape shape{hosts, static_cast<Rank>(hosts), empty_disks(hosts)};
    group = Group::of_all(shape.ranks, 8);
    group.save(job_.emplace(1, shape));
    job_->run_for(1s);
    group.note_end_of_job();
    for (const auto& disk : shape.disks) {
      const auto file =
          std::ranges::find_if(disk->files, [](const auto& each) { return each.second->receipt.has_value(); })->second;
      for (Checkpoint other = file->label.checkpoint; other.id.object++ < objects;) {
        FakeDisk scratch;  // each write adds up all of a disk's files
        scratch.write_receipt(other, file->receipt.value(), nullptr, file->writer);
        disk->files.merge(scratch.files);
      }
    }
    return job_.emplace(2, shape);
  }

  Group group = Group::of_all(1);

 private:
  std::optional<Job> job_;
};

TEST_F(ManyObjects, AReportDoesNotRepeatTheHoldersForEach) {
  Job& job = start_beside(100, 48);
  EXPECT_LT(encoding::encode(job.hosts[1].store->report()).size(), 100 * 800U);
  EXPECT_EQ(group.restore(job).found, StoreAnswer::Found::kPart);
}

TEST_F(ManyObjects, LongReportsGoInSeveralBatches) {
  record::Courier courier;
  for (Token host = 1; host <= 20; ++host) {
    record::Call call{.applicant = {{host}}, .sequence = 1};
    call.report.store.findings.resize(6000);
    courier.take(std::move(call), 0, {}, {});
  }
  size_t calls = 0;
  do {
    const record::Batch batch = courier.pack({}, {});
    EXPECT_LT(encoding::encode(batch).size(), Transport::kLongestMessage);
    calls += batch.calls.size();
  } while (courier.has_more());
  EXPECT_EQ(calls, 20U);
}

TEST_F(ManyObjects, TooManyForOneReportEndTheJobWithTheReasonAndStay) {
  Job& job = start_beside(60'000, 2);
  ASSERT_TRUE(job.run_until([&] { return job.record().ending.has_value(); }, 2s));
  EXPECT_THAT(job.record().ending->text, testing::HasSubstr("more checkpoint objects"));
  EXPECT_NE(job.record().ending->exit_status, 0);
  EXPECT_GT(job.hosts[0].disk->files.size(), 60'000U);
}

}  // namespace
}  // namespace halyard::launcher::store
