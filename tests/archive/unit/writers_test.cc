// Earlier incarnations that wake late, and second submissions.
#include <future>
#include <latch>
#include <list>

#include "threaded_job.h"

namespace halyard::archive {
namespace {

const auto kIsInUse = Fails(HALYARD_NO_RESOURCES, "another job or group is using the checkpoints");
const auto kIsSuperseded = Fails(HALYARD_NO_RESOURCES, "has taken it over");

// Runs `work` until one member is about to make its disk call number `at`, and holds it there.
class Paused {
 public:
  Paused(ThreadedJob& job, int member, int at, const std::function<void()>& work) {
    job.hook = [=, this](const DiskCall& call) {
      if (call.member == member && call.name != "readdir" && ++calls_ == at)
        is_held_ = true, settled_.count_down(), woken_.wait();
      return 0;
    };
    done_ = std::async(std::launch::async, [=, this] {
      work();
      if (!is_held_) settled_.count_down();
    });
    settled_.wait();
  }

  // Returns whether it had been held.
  bool wake() { return woken_.count_down(), done_.get(), is_held_; }

 private:
  int calls_ = 0;
  bool is_held_ = false;
  std::latch settled_{1}, woken_{1};
  std::future<void> done_;
};

class Writers : public DirectoryTest {
 protected:
  // The old incarnation would save steps 3 to 5. Its successor saves `later` before that wakes.
  void pause_at_every_call(int member, std::optional<uint64_t> later) {
    int at = 1;
    for (bool was_held = true; was_held && !HasFailure(); ++at) {
      SCOPED_TRACE(at);
      fs::remove_all(directory_);
      save_steps({1, 2}, 2);
      ThreadedJob old(directory_, 1, 0, 2), successor(directory_, 1, 1, 2);
      std::atomic<uint64_t> reported = 2;
      Paused paused(old, member, at, [&] {
        old.restore();
        for (const uint64_t step : {3, 4, 5})
          if (old.save(step).empty()) reported = step;
      });
      std::string chosen = successor.restore();
      const std::string first = chosen;
      if (later) chosen = successor.save(*later) + fmt::format("step {}", *later);
      was_held = paused.wake();
      EXPECT_THAT(first,
                  testing::AllOf(testing::StartsWith("step"), testing::Ge(fmt::format("step {}", reported.load()))));
      EXPECT_EQ(files(fmt::format("step-{}.part", first.back())).size(), 2);
      EXPECT_EQ(successor.restore(), chosen);
      if (later) chosen = successor.save(9) + "step 9";
      successor.release();
      testing::internal::CaptureStderr();
      EXPECT_EQ(ThreadedJob(directory_, 1, 2, 2).restore(), chosen);
      EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
    }
    EXPECT_GT(at, 50);
  }
};

TEST_F(Writers, AFirstMemberThatWakesAtAnyCallNeitherRemovesNorHidesWhatItsSuccessorRestored) {
  pause_at_every_call(0, {});
}
TEST_F(Writers, NorWhatItSaved) { pause_at_every_call(0, 8); }
TEST_F(Writers, NorDoesAnotherMember) {
  pause_at_every_call(1, {});
  pause_at_every_call(1, 8);
}

TEST_F(Writers, ASupersededIncarnationChangesNothingEvenOnceItsSuccessorHasFinished) {
  ThreadedJob old(directory_, 1, 0), successor(directory_, 1, 1);
  ASSERT_EQ(old.save(1), "");
  ASSERT_EQ(successor.save(2), "");
  for (int times = 0; times < 2; ++times, successor.release()) {
    const std::set<fs::path> before = files("");
    EXPECT_THAT(old.save(9), kIsSuperseded);
    EXPECT_THAT(ThreadedJob(directory_, 1, 0).open(), kIsSuperseded);  // it was paused before its first use
    EXPECT_EQ(files(""), before);
  }
}

TEST_F(Writers, LeaveFewClaimsHoweverOftenTheyRestartAndNoneOnceTheyFinish) {
  for (Incarnation incarnation = 0; incarnation < 5; ++incarnation)
    ASSERT_EQ(ThreadedJob(directory_, 1, incarnation).open(), "");
  const auto entries = [&] { return std::distance(fs::directory_iterator(directory_ / "name.checkpoints"), {}); };
  EXPECT_EQ(entries(), 3 + 2);  // beside the lock, the gate and the members' folders
  ThreadedJob last(directory_, 1, 5);
  ASSERT_EQ(last.open(), "");
  last.release();
  EXPECT_EQ(entries(), 3);
}

// The parameter ends the names of the calls that fail.
class Submissions : public DirectoryTest, public testing::WithParamInterface<const char*> {
 protected:
  std::unique_ptr<ThreadedJob> job(uint64_t id, Incarnation incarnation = 0) const {
    auto made = std::make_unique<ThreadedJob>(directory_, id, incarnation);
    made->hook = [](const DiskCall& call) { return call.name.ends_with(GetParam()) ? ENOLCK : 0; };
    return made;
  }
};
INSTANTIATE_TEST_SUITE_P(WithLocks, Submissions, testing::Values("nothing"));
INSTANTIATE_TEST_SUITE_P(WithoutLocks, Submissions, testing::Values("lock"));

TEST_P(Submissions, AnotherJobOrGroupIsRefusedUntilTheFirstHasDied) {
  auto first = job(1);
  ASSERT_EQ(first->save(1), "");
  const std::set<fs::path> before = files("");
  EXPECT_THAT(job(2)->open(), kIsInUse);
  EXPECT_THAT(job(2, 5)->open(), kIsInUse);
  const auto other_group = job(1);
  other_group->options.owner.ranks = {3, 4, 5};
  EXPECT_THAT(other_group->open(), kIsInUse);
  EXPECT_EQ(files(""), before);
  EXPECT_EQ(first->save(2), "");
  first.reset();
  EXPECT_EQ(job(2)->restore(), "step 2");
}

TEST_P(Submissions, TheNextIncarnationGetsInThoughTheOldOneStillHoldsItsClaim) {
  const auto old = job(1);
  ASSERT_EQ(old->save(1), "");
  EXPECT_EQ(job(1, 1)->restore(), "step 1");
}

TEST_P(Submissions, OneThatGetsInBetweenTwoIncarnationsIsPutOutAgain) {
  ASSERT_EQ(job(1)->save(1), "");
  const auto second = job(2), first = job(1, 1);
  ASSERT_EQ(second->save(2), "");
  first->options.has_own_state = true;
  EXPECT_EQ(first->open(), "");
  EXPECT_THAT(first->restore(), Fails(HALYARD_NO_RESOURCES, "another job has saved"));
  EXPECT_THAT(second->save(3), kIsSuperseded);
  EXPECT_THAT(job(2, 1)->open(), kIsInUse);
  EXPECT_EQ(first->save(3), "");
}

TEST_P(Submissions, ButGoesOnIfTheFirstHasNoStateOfItsOwn) {
  ASSERT_EQ(job(1)->save(1), "");
  const auto second = job(2);
  ASSERT_EQ(second->save(2), "");
  EXPECT_THAT(job(1, 1)->open(), Fails(HALYARD_NO_RESOURCES, "another job has saved"));
  EXPECT_EQ(second->save(3), "");
}

// As with NFS's nolock and Lustre's localflock. The claim's name is changed to that of another machine's.
TEST_F(Writers, AnotherJobIsRefusedWhereEachMachineSeesOnlyItsOwnLocks) {
  ThreadedJob first(directory_, 1), second(directory_, 2);
  ASSERT_EQ(first.save(1), "");
  for (const fs::path& path : files(""))
    if (path.filename().native().starts_with("claim-"))
      fs::rename(path, path.native().substr(0, path.native().rfind('-')) + "-1");
  second.hook = [](const DiskCall& call) { return call.name == "test lock" ? ENOLCK : 0; };
  EXPECT_THAT(second.open(), kIsInUse);
  EXPECT_EQ(first.save(2), "");
}

class Twins : public DirectoryTest {
 protected:
  ThreadedJob& start(uint64_t job, const std::string& name, Incarnation incarnation = 0,
                     uint64_t launch = ~uint64_t{7}) {
    ThreadedJob& started = jobs_of_test_.emplace_back(directory_, job, incarnation);
    started.options.name = name, started.options.launch = launch;
    return started;
  }
  void TearDown() override { jobs_of_test_.clear(); }

  const testing::Matcher<std::string> has_twin_ = Fails(HALYARD_NO_RESOURCES, "this command and rendezvous is using");
  std::list<ThreadedJob> jobs_of_test_;
};

TEST_F(Twins, AreRefusedAtAnyObjectWhileTheFirstJobUsesOne) {
  ThreadedJob& first = start(1, "task-7");
  EXPECT_EQ(first.restore(), "");
  for (const Incarnation incarnation : {0, 1}) EXPECT_THAT(start(2, "task-0", incarnation).open(), has_twin_);
  EXPECT_EQ(first.save(1), "");
  first.release();
  EXPECT_EQ(start(2, "task-0", 2).open(), "");
}

TEST_F(Twins, AreNeitherTheJobsOwnOtherObjectsNorOtherLaunches) {
  for (ThreadedJob* job : {&start(1, "one"), &start(1, "other"), &start(2, "third", 0, uint64_t{1} << 40)})
    EXPECT_EQ(job->restore(), "");
  for (ThreadedJob& job : jobs_of_test_) EXPECT_EQ(job.save(1), "");
}

TEST_F(Twins, ThatGetInBetweenTwoIncarnationsSaveNoMoreAndRemoveNothing) {
  EXPECT_EQ(start(1, "later").restore(), "");
  jobs_of_test_.clear();
  ThreadedJob& twin = start(2, "earlier");
  EXPECT_EQ(twin.restore(), "");
  for (const uint64_t step : {1, 2}) EXPECT_EQ(twin.save(step), "");
  const std::set<fs::path> before = files(".part");
  ThreadedJob& first = start(1, "later", 1);
  EXPECT_EQ(first.restore(), "");
  EXPECT_THAT(twin.save(3), has_twin_);
  EXPECT_EQ(files(".part"), before);
  EXPECT_EQ(first.save(1), "");
}

}  // namespace
}  // namespace halyard::archive
