// What whole programs meet only by chance, or cannot see. Each rank is a thread, with an agent of its own.
#include <gmock/gmock.h>

#include <barrier>
#include <cstring>
#include <thread>

#include "collective/finalize_barrier.h"
#include "collective/operations.h"

namespace halyard {
namespace {

class ThreadJob {
 public:
  struct Process {
    explicit Process(ThreadJob& job, Rank rank) : agent(job.join(rank)) {}

    Agent agent;
    Groups groups{agent};
  };

  explicit ThreadJob(Rank size, Duration startup_timeout = 60s)
      : size_(size), startup_timeout_(startup_timeout), barrier_(size) {}

  void run(const std::function<void(Process&, Rank)>& body) {
    std::vector<std::jthread> threads;
    for (Rank rank = 0; rank < size_; ++rank) {
      threads.emplace_back([&, rank] {
        const auto process = std::make_unique<Process>(*this, rank);
        meet();
        body(*process, rank);
        meet();
      });
    }
  }
  void meet() { barrier_.arrive_and_wait(); }

 private:
  static inline thread_local Rank own_rank;

  Agent join(Rank rank) {
    own_rank = rank;
    Settings settings = Settings::from_environment();
    settings.use_shm = false;
    settings.failure_timeout = {};
    settings.startup_timeout = startup_timeout_;
    settings.heap_bytes = settings.arena_bytes = 16 * kMiB;
    const halyard_init_options options{sizeof options, 0, allgather, this, rank, size_};
    Fd file = Segment::make_file({0, settings.arena_bytes, settings.heap_bytes});
    const SharedData shared_data = Segment::make_shared_data({}, file);
    std::unique_ptr<Bootstrap> bootstrap = Bootstrap::open(settings, &options);
    return {std::move(settings), std::move(file), shared_data, std::move(bootstrap)};
  }

  static int allgather(const void* mine, void* all, size_t bytes, void* self) {
    ThreadJob& job = *static_cast<ThreadJob*>(self);
    if (own_rank == 0) job.gathered_.resize(bytes * job.size_);
    job.meet();
    std::memcpy(&job.gathered_[own_rank * bytes], mine, bytes);
    job.meet();
    std::memcpy(all, job.gathered_.data(), job.gathered_.size());
    job.meet();
    return 0;
  }

  const Rank size_;
  const Duration startup_timeout_;
  std::barrier<> barrier_;
  Bytes gathered_;
};

TEST(NewGroup, ThatTimesOutGivesItsAddressesBack) {
  ThreadJob(2, 5s).run([](ThreadJob::Process& self, Rank rank) {
    Arena& arena = self.groups.world().arena();
    const size_t before = arena.free_bytes();
    const auto create = [&] { self.groups.create({0, 1}, rank); };
    EXPECT_THAT(create, testing::Throws<Error>(testing::Property(&Error::status, HALYARD_TIMED_OUT)));
    EXPECT_EQ(arena.free_bytes(), before);
  });
}

// Another member may have passed the round in which this one's call failed, and be writing to its ring.
TEST(Ring, IsNotUsedAgainAfterALongCallHasFailedInItsOpeningRound) {
  ThreadJob job(2);
  job.run([&](ThreadJob::Process& self, Rank rank) {
    Arena& arena = self.groups.world().arena();
    Group& group = self.groups.create({0, 1}, 1);
    const size_t without_ring = arena.free_bytes();
    Bytes data(kMiB);
    broadcast(group, data, 0);
    EXPECT_LT(arena.free_bytes(), without_ring);
    job.meet();
    if (rank == 0) return;
    const uint64_t rounds = group.channels().rounds();
    std::jthread breaker([&] {
      while (group.channels().rounds() == rounds) std::this_thread::yield();
      group.state().break_after_own_error();
    });
    EXPECT_THROW(broadcast(group, data, 0), Error);
    breaker.join();
    self.groups.destroy(&group);
    EXPECT_LT(arena.free_bytes(), without_ring);
  });
}

// Rank 1's mailbox fills up, so it acknowledges nothing more, like a rank that has gone.
TEST(Finalize, StopsWaitingForAcknowledgementsWhenARankHasLeft) {
  ThreadJob job(3);
  job.run([&](ThreadJob::Process& self, Rank rank) {
    const Bytes message(Messages::kMaxBytes);
    for (size_t sent = 0; rank == 0 && sent <= thresholds::kMaxMailboxBytes; sent += message.size())
      self.agent.messages().send({1, 0}, 0, message);
    job.meet();
    if (rank == 2) self.agent.leave();
    if (rank == 0) finalize_barrier(self.groups);
  });
}

// The test stands in for rank 0's failure detector, which has nothing of its own to report while rank 1 lives.
TEST(Error, GivesTheTrueCauseOnceAVerdictIsConfirmed) {
  ThreadJob(2).run([](ThreadJob::Process& self, Rank rank) {
    if (rank != 0) return;
    FailureDetector::Listener& listener = self.agent.fencing();
    for (const halyard_cause cause : {HALYARD_CAUSE_UNCONFIRMED, HALYARD_CAUSE_UNREACHABLE}) {
      const Verdict verdict{{1, 0}, cause};
      listener.on_verdict(verdict);
      listener.after_verdicts();
      const auto gives_it = testing::Throws<Error>(testing::Property(&Error::verdict, verdict));
      EXPECT_THAT([&] { self.agent.view().check_rank(1); }, gives_it);
      EXPECT_THAT([&] { self.groups.world().check(); }, gives_it);
    }
  });
}

}  // namespace
}  // namespace halyard
