#include <gmock/gmock.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <csignal>

#include "detector/datagram_socket.h"
#include "detector/detector_job.h"
#include "detector/launcher_notices.h"

namespace halyard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kSilenceIsFine = "HALYARD_FAILURE_TIMEOUT=off";

Verdict exited(Rank rank) { return {{rank}, HALYARD_CAUSE_EXITED}; }

constexpr auto nobody = [](Rank) { return false; };

// Runs one rank's failure detector in a child, which must be made before this process has any other thread.
class Child {
 public:
  enum class Manner { kStays, kExitsOnAVerdict };

  Child(DetectorJob& job, Rank rank, Manner manner = Manner::kStays) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    const Fd write_end(ends[1]);
    reasons_ = Fd(ends[0]);
    pid_ = fork();
    if (pid_ != 0) {
      job.endpoints[rank].pid = pid_;
      return;
    }
    setpgid(0, 0);  // as in tests/agent/forked_job.cc: a stopped member must not get the tests' own group hung up
    job.start(job[rank]).wait();
    eventfd_write(joined_.get(), 1);
    if (manner == Manner::kExitsOnAVerdict) job[rank].told.verdicts(1), _exit(1);
    const auto reason = job[rank].told.once([](const Told::Record& record) { return record.out.has_value(); }).out;
    if (write(write_end.get(), &*reason, sizeof(Verdict)) > 0) std::this_thread::sleep_for(kTestTimeout);
    _exit(1);
  }
  ~Child() {
    signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void signal(int number) const { kill(pid_, number); }
  void await_join() const {
    eventfd_t count = 0;
    EXPECT_EQ(eventfd_read(joined_.get(), &count), 0);
  }
  bool goes_out_within(std::chrono::milliseconds span) const {
    pollfd reason{reasons_.get(), POLLIN, 0};
    return poll(&reason, 1, static_cast<int>(span.count())) > 0;
  }
  Verdict reason_for_being_out() const {
    Verdict reason;
    EXPECT_EQ(read(reasons_.get(), &reason, sizeof reason), sizeof reason);
    return reason;
  }

 private:
  pid_t pid_;
  Fd reasons_;
  Fd joined_{eventfd(0, 0)};
};

TEST(FailureDetector, AJobOfOneJoinsAndLeaves) {
  DetectorJob job(1, 1);
  EXPECT_NO_THROW(job.start(job[0]).get());
  job[0].detector->leave();
}

TEST(FailureDetector, StartUpEndsAtItsDeadlineIfAnObserverNeverComes) {
  DetectorJob job(2, 1);
  EXPECT_THAT([&] { job.start(job[0], 300ms).get(); },
              testing::Throws<Error>(testing::Property(&Error::status, HALYARD_TIMED_OUT)));
}

TEST(FailureDetector, AnExitOnTheSameHostIsAVerdictEverywhereWithoutAnySilence) {
  DetectorJob job(12, 2, {kSilenceIsFine});
  const Child child(job, 5);
  job.start_all(5);
  child.signal(SIGKILL);
  for (const Rank rank : {0, 4, 11}) EXPECT_THAT(job[rank].told.verdicts(1), ElementsAre(exited(5)));
}

TEST(FailureDetector, AnImpairmentDelaysAVerdictOnItsWayToAnotherHost) {
  DetectorJob job(4, 2, {kSilenceIsFine, "HALYARD_IMPAIR=delay=200ms"});
  const Child child(job, 0);
  job.start_all(0);
  const Time killed = now();
  child.signal(SIGKILL);
  EXPECT_THAT(job[2].told.verdicts(1), ElementsAre(exited(0)));
  EXPECT_GE(now() - killed, 200ms);
}

TEST(FailureDetector, AWitnessThatExitsOnHearingAVerdictHasPassedItOnDespiteAnImpairment) {
  DetectorJob job(4, 2, {kSilenceIsFine, "HALYARD_IMPAIR=delay=200ms"});
  const Child child(job, 0);
  const Child observer(job, 1, Child::Manner::kExitsOnAVerdict);
  auto third = job.start(job[2]), fourth = job.start(job[3]);
  third.get(), fourth.get();
  child.signal(SIGKILL);
  EXPECT_THAT(job[2].told.verdicts(1), ElementsAre(exited(0)));
}

TEST(FailureDetector, AnExitDuringStartUpIsAnAnswer) {
  DetectorJob job(3, 3, {kSilenceIsFine});
  const pid_t gone = fork();
  if (gone == 0) _exit(0);
  waitpid(gone, nullptr, 0);
  job.endpoints[1].pid = gone;
  job.start_all(1);
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(exited(1)));
}

TEST(FailureDetector, ALauncherSpeaksForARankThatWasAloneOnItsHost) {
  DetectorJob job(4, 1, {kSilenceIsFine});
  const Child child(job, 2);
  job.start_all(2);
  child.signal(SIGKILL);
  announce_verdict(job.secret, DetectorJob::kId, job.endpoints, {{2, 0}, HALYARD_CAUSE_EXITED}, nobody);
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(exited(2)));
}

TEST(FailureDetector, APausedProcessIsJudgedSilentAndKnowsItWhenItWakes) {
  DetectorJob job(2, 2);
  const Child child(job, 1);
  job.start_all(1);
  std::this_thread::sleep_for(500ms);  // two heartbeats, so that the pause comes in steady state
  child.signal(SIGSTOP);
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(Verdict{{1, 0}, HALYARD_CAUSE_SILENT}));
  child.signal(SIGCONT);
  EXPECT_EQ(child.reason_for_being_out().process, (Identity{1, 0}));
  EXPECT_FALSE(job[0].told.record().out);
}

// Each run costs the listener a wait for the loop's lock. A run also ends if the detector is preempted for long, so one
// of the three survivors is enough.
TEST(FailureDetector, TheVerdictsOnOneHostAreAppliedTogether) {
  DetectorJob job(5, 3);
  const Child first(job, 3);
  const Child second(job, 4);
  for (auto& join : std::array{job.start(job[0]), job.start(job[1]), job.start(job[2])}) join.wait();
  first.await_join(), second.await_join();
  first.signal(SIGSTOP), second.signal(SIGSTOP);
  size_t fewest_runs = 2;
  for (const Rank rank : {0, 1, 2}) {
    ASSERT_EQ(job[rank].told.verdicts(2).size(), 2);
    fewest_runs = std::min(fewest_runs, job[rank].told.record().verdict_runs.size());
  }
  EXPECT_EQ(fewest_runs, 1);
}

// With no peer to wake it, and less than a heartbeat between the pauses.
TEST(FailureDetector, ShortPausesInARowAreNotTakenForOneLongOne) {
  DetectorJob job(1, 1);
  const Child child(job, 0);
  child.await_join();
  for (int pause = 0; pause < 3; ++pause) {
    child.signal(SIGSTOP);
    std::this_thread::sleep_for(1200ms);
    child.signal(SIGCONT);
    std::this_thread::sleep_for(90ms);
  }
  EXPECT_FALSE(child.goes_out_within(500ms));
}

TEST(FailureDetector, WithoutAMajorityAProcessIsOutAndNamesTheSilentRank) {
  DetectorJob job(2, 1);
  const Child child(job, 1);
  job.start_all(1);
  child.signal(SIGSTOP);
  const Told::Record record = job[0].told.once([](const Told::Record& told) { return told.out.has_value(); });
  EXPECT_EQ(record.out, (Verdict{{1, 0}, HALYARD_CAUSE_NO_MAJORITY}));
  EXPECT_THAT(record.verdicts, IsEmpty());
}

TEST(FailureDetector, AStallEvictsOneEndThoughHeartbeatsPass) {
  DetectorJob job(3, 1);
  job.start_all();
  const Time since = now();
  while (job[0].told.record().verdicts.empty() && now() < since + kTestTimeout) {
    job[1].detector->report_backlogs({{{2, 0}, job.endpoints[2], since}});  // no stream port, so every ping is refused
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_GE(now() - since, 2500ms);
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(Verdict{{2, 0}, HALYARD_CAUSE_UNREACHABLE}));
}

TEST(FailureDetector, AnExitAndABroadcastReachEveryoneDespiteLoss) {
  DetectorJob job(20, 2, {kSilenceIsFine, "HALYARD_IMPAIR=drop=0.1,dup=0.1,jitter=5ms"});
  job.start_all();
  job[3].detector->broadcast_epoch({.topic = 7, .round = 2, .author = {3, 0}});
  job[3].told.once([](const Told::Record& record) { return !record.broadcasts.empty(); });
  job[19].told.once([](const Told::Record& record) { return !record.broadcasts.empty(); });
  job[19].told.fencing_takes = 1500ms;
  job[0].detector.reset();

  for (Rank rank = 1; rank < 20; ++rank) {
    EXPECT_THAT(job[rank].told.verdicts(1), ElementsAre(exited(0)));
    EXPECT_THAT(job[rank].told.once([](const Told::Record& record) { return !record.broadcasts.empty(); }).broadcasts,
                ElementsAre(testing::Field(&EpochBroadcast::round, 2)));
  }
}

TEST(FailureDetector, ThatCarriesOnInsideAVerdictTellsItOnce) {
  DetectorJob job(3, 1, {kSilenceIsFine});
  job.start_all();
  job[2].told.fencing_takes = 1s;
  job[2].told.carries_on = true;
  job[0].detector.reset();
  EXPECT_THAT(job[2].told.verdicts(1), ElementsAre(exited(0)));
}

TEST(FailureDetector, OneVerdictTellsEveryoneThatTheJobIsOver) {
  DetectorJob job(12, 3, {kSilenceIsFine});
  job.start_all();
  for (const Rank rank : {4, 9}) {
    job[rank].detector->leave();
    job[rank].detector.reset();
  }
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(testing::Field(&Verdict::cause, HALYARD_CAUSE_LEFT)));
}

TEST(FailureDetector, AnotherJobOrAnotherSecretCannotCauseAVerdict) {
  DetectorJob job(3, 1, {kSilenceIsFine});
  job.start_all();
  announce_verdict(Secret("a guess"), DetectorJob::kId, job.endpoints, {{1, 0}, HALYARD_CAUSE_EXITED}, nobody);
  announce_verdict(job.secret, DetectorJob::kId + 1, job.endpoints, {{1, 0}, HALYARD_CAUSE_EXITED}, nobody);
  announce_verdict(job.secret, DetectorJob::kId, job.endpoints, {{2, 0}, HALYARD_CAUSE_EXITED}, nobody);
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(exited(2)));
}

TEST(FailureDetector, OneDeadAddressOfTwoIsNoFailure) {
  DetectorJob job(3, 1);
  for (Endpoint& endpoint : job.endpoints)
    endpoint.addresses = {*parse_address("127.0.0.2"), loopback_address()};  // bound to the last
  job.start_all();
  std::this_thread::sleep_for(3s);
  EXPECT_THAT(job[0].told.record().verdicts, IsEmpty());
  EXPECT_FALSE(job[0].told.record().out);
}

TEST(FailureDetector, AStrangersFloodNeverReachesMembership) {
  DetectorJob job(2, 1, {kSilenceIsFine});
  job.start_all();
  const Fd stranger(socket(AF_INET, SOCK_DGRAM, 0));
  const SocketAddress target(loopback_address(), job.endpoints[0].datagram_port);
  std::array<std::byte, 200> garbage{};
  for (size_t count = 0; count < 20000; ++count) {
    fill_random(garbage);
    garbage[8] = std::byte(count % 2);  // to each of the two sockets
    sendto(stranger.get(), garbage.data(), count % garbage.size(), 0, target.get(), target.size());
  }
  job[1].detector.reset();
  EXPECT_THAT(job[0].told.verdicts(1), ElementsAre(exited(1)));
  EXPECT_EQ(job[0].counters.rejected.get(), 0);
}

TEST(DatagramSocket, RefusesADatagramWithAnyByteChanged) {
  DetectorJob job(3, 1);
  const Fd& tap = job[2].socket;
  DatagramSocket sender(std::move(job[0].socket), job.secret, DetectorJob::kId, 0, {});
  DatagramSocket receiver(std::move(job[1].socket), job.secret, DetectorJob::kId, 1, {});
  sender.send(job.endpoints[2], bytes_of(uint64_t{7}), true, now());
  Bytes wire(100);
  pollfd readable{tap.get(), POLLIN, 0};
  ASSERT_EQ(poll(&readable, 1, 30000), 1);
  wire.resize(recv(tap.get(), wire.data(), wire.size(), 0));

  const SocketAddress target(loopback_address(), job.endpoints[1].datagram_port);
  const auto pass_on = [&](const Bytes& bytes) {
    sendto(tap.get(), bytes.data(), bytes.size(), 0, target.get(), target.size());
  };
  for (size_t index = 0; index < wire.size(); ++index) {
    Bytes changed = wire;
    changed[index] ^= std::byte{1};
    if (index != 8) pass_on(changed);  // that one only picks the socket
  }
  pass_on(wire);
  int accepted = 0;
  for (const Time limit = now() + kTestTimeout; accepted == 0 && now() < limit;)
    receiver.receive([&](ByteView, uint8_t) { ++accepted; });
  EXPECT_EQ(accepted, 1);
}

}  // namespace
}  // namespace halyard
