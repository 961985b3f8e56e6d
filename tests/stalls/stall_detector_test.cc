// When pings make a stall, and when they are too few to tell. The sockets are real, but the test keeps the clock,
// chooses which pings connect, and loses every large packet.
#include "detector/stall_detector.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include "path/interfaces.h"
#include "path/sockets.h"

namespace {

halyard::Time present(std::chrono::hours(1));
bool queue_has_room = false;  // for one ping
int connects = 0;
constexpr uint16_t kUnluckyPort = 1;  // no ping to it finds room
int unlucky_connects = 0;

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int clock_gettime(clockid_t /*clock*/, timespec* time) noexcept {
  *time = halyard::to_timespec(present.time_since_epoch());
  return 0;
}

int connect(int socket, const sockaddr* address, socklen_t size) {
  ++connects;
  const bool unlucky = ntohs(reinterpret_cast<const sockaddr_in*>(address)->sin_port) == kUnluckyPort;
  unlucky_connects += unlucky;
  if (!unlucky && std::exchange(queue_has_room, false))
    return static_cast<int>(syscall(SYS_connect, socket, address, size));
  errno = ENETUNREACH;
  return -1;
}

ssize_t send(int /*socket*/, const void* /*data*/, size_t bytes, int /*flags*/) { return static_cast<ssize_t>(bytes); }
}
#pragma GCC visibility pop

namespace halyard {
namespace {

constexpr Duration kReviewPeriod = 100ms;
constexpr Duration kVerdict = 2500ms;

struct Conditions {
  Duration between_turns{};  // of the detector's loop, at least
  int room_every = 0;        // so many bursts of pings, for the first of the burst
};

class Pings : public testing::Test {
 protected:
  // Each owes an acknowledgement from the start.
  void add_peers(Rank count, HostIndex hosts = 1) {
    Endpoint endpoint = machine_.endpoint;
    for (Rank rank = 1; rank <= count; ++rank) {
      endpoint.host = 1 + rank % hosts;
      peers_.push_back({{rank, 0}, endpoint, start_});
    }
  }

  void make_a_peer_unlucky() {
    peers_.front().endpoint.stream_port = kUnluckyPort;
    unlucky_connects = 0;
    room_waits_ = true;
    queue_has_room = false;
  }

  bool stalls_within(Duration span, const Conditions& conditions = {}) {
    for (const Time end = present + span; present < end;) {
      present = std::max(present + conditions.between_turns, std::min(stalls_.due(), review_at_));
      if (present >= review_at_ && review()) return true;
      if (present >= stalls_.due()) ping(conditions.room_every != 0 && ++bursts_ % conditions.room_every == 0);
    }
    return false;
  }

  bool is_congested() const { return present < stalls_.congested_until(); }

  Stall latest_;
  bool may_have_paused_ = false;
  bool peers_data_comes_ = false;
  bool tcp_times_out_ = false;
  bool data_came_slowly_ = false;
  bool large_packets_come_ = false;

 private:
  bool review() {
    review_at_ = present + kReviewPeriod;
    return std::ranges::any_of(peers_, [&](Backlog& peer) {
      if (peers_data_comes_) peer.machine_last_heard = present;
      if (large_packets_come_) peer.large_packets_came = present;
      peer.timing_out = tcp_times_out_;
      peer.is_congested = data_came_slowly_;
      latest_ = stalls_.examine(peer, may_have_paused_, present);
      return latest_.since <= present - kVerdict;
    });
  }

  void ping(bool room) {
    room |= room_waits_ && queue_has_room;
    queue_has_room = room;
    stalls_.on_timer(present);
    Poller::Events storage;
    poller_.dispatch(poller_.collect(storage, room && !queue_has_room ? kNever : Time()));
  }

  Settings settings_ = Settings::parse();
  Listeners machine_{settings_, AddressList{loopback_address()}};
  Poller poller_;
  std::vector<Backlog> peers_;
  StallDetector stalls_{settings_, machine_.endpoint, poller_, 64};
  Time start_ = present;
  Time review_at_ = present;
  int bursts_ = 0;
  bool room_waits_ = false;  // for a peer that can take it
};

class PingsToSoManyPeers : public Pings, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, PingsToSoManyPeers, testing::Values(1, 7, 8, 15, 56, 200));

TEST_P(PingsToSoManyPeers, ThatAreAllLostMakeAStallInTime) {
  add_peers(GetParam());
  EXPECT_TRUE(stalls_within(2800ms));
}

TEST_P(PingsToSoManyPeers, OnAsManyMachinesMakeAStallInTimeToo) {
  add_peers(GetParam(), GetParam());
  EXPECT_TRUE(stalls_within(2800ms));
}

TEST_F(Pings, ToManyPeersOnOneMachineShareOneRateAndOneCountOfLosses) {
  add_peers(32);
  EXPECT_FALSE(stalls_within(5s, {.room_every = 45}));
  connects = 0;
  EXPECT_TRUE(stalls_within(2800ms));
  EXPECT_LT(connects, 1500);
}

TEST_F(Pings, BehindAFullLinkAreFewWhileNobodyHearsTheMachine) {
  add_peers(8);
  EXPECT_FALSE(stalls_within(5s, {.room_every = 45}));
  may_have_paused_ = true;
  connects = 0;
  EXPECT_FALSE(stalls_within(2s));
  EXPECT_LT(connects, 200);
  may_have_paused_ = false;
  EXPECT_TRUE(stalls_within(1500ms));
}

TEST_F(Pings, BehindAFullLinkMustBeTwiceAsManyWhileOtherPeersOfTheMachineConnect) {
  add_peers(8);
  make_a_peer_unlucky();
  EXPECT_TRUE(stalls_within(15s, {.room_every = 45}));
  EXPECT_GE(unlucky_connects, 640);
}

// The link may only just have filled.
TEST_F(Pings, OfAStarvedProcessAreTooFewToMakeAStall) {
  add_peers(8);
  EXPECT_FALSE(stalls_within(6s, {300ms}));
  EXPECT_TRUE(stalls_within(30s, {300ms}));
}

TEST_F(Pings, OfAStarvedProcessTakeTurnsAtTheHeadOfTheBurst) {
  add_peers(56);
  EXPECT_FALSE(stalls_within(29s, {100ms, 1}));
}

// From 30 s on they are full-size, so the series goes on although they connect.
TEST_F(Pings, BehindAFullLinkCountOnlySinceOneLastConnected) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(50s, {30ms, 10}));
  EXPECT_FALSE(stalls_within(4s, {30ms}));
  EXPECT_TRUE(stalls_within(2s, {30ms}));
}

TEST_F(Pings, BehindALinkThatHasLostDozensInARowMustBeMoreStill) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(3s, {20ms, 45}));
  EXPECT_FALSE(stalls_within(20s, {20ms, 200}));
  EXPECT_TRUE(stalls_within(8s, {20ms}));
}

TEST_F(Pings, SayFromWhenEnoughOfThemWereLost) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(2s, {30ms}));
  EXPECT_EQ(latest_.proven_from, kNever);
  ASSERT_TRUE(stalls_within(2s, {30ms}));
  const Time first_proven = present;
  while (present < first_proven + 5s) ASSERT_TRUE(stalls_within(1s, {30ms}));
  EXPECT_GT(latest_.proven_from, first_proven);
  EXPECT_LE(latest_.proven_from, present - 80 * 30ms);
}

TEST_F(Pings, BehindSuchALinkStillMakeAStallInTime) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(5s, {.room_every = 45}));
  EXPECT_TRUE(stalls_within(2800ms));
}

TEST_F(Pings, BehindAFullLinkMustHaveOfferedManyLargePacketsBeforeTheExcuseRunsOut) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(70s, {300ms, 5}));
  EXPECT_TRUE(stalls_within(300s, {300ms, 5}));
}

TEST_F(Pings, BehindAFullLinkThatPassesNoLargePacketAreNoExcuseAfterTheStartUpTimeout) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(59s, {.room_every = 12}));
  EXPECT_TRUE(stalls_within(2s, {.room_every = 12}));
}

TEST_F(Pings, ThatLoseTheirLargePacketsMakeAStallInTimeButAreNotSentWhileOthersCome) {
  add_peers(1);
  tcp_times_out_ = large_packets_come_ = true;
  connects = 0;
  EXPECT_FALSE(stalls_within(5s, {.room_every = 1}));
  EXPECT_EQ(connects, 0);
  large_packets_come_ = false;
  EXPECT_TRUE(stalls_within(2700ms, {.room_every = 1}));
}

TEST_F(Pings, ThatLoseTheirLargePacketsAreFewAndProveNothingJustAfterDataCameSlowly) {
  add_peers(1);
  tcp_times_out_ = data_came_slowly_ = true;
  connects = 0;
  EXPECT_FALSE(stalls_within(10s, {.room_every = 1}));
  EXPECT_LT(connects, 80);
}

// The queue is full in one direction only, and TCP's few packets that pass it are acknowledged.
TEST_F(Pings, BehindAFullLinkMakeNoStallWhileThePeersMachineIsHeard) {
  add_peers(1);
  ASSERT_FALSE(stalls_within(5s, {.room_every = 45}));
  peers_data_comes_ = true;
  EXPECT_FALSE(stalls_within(20s, {.room_every = 1000}));
}

struct FreshlyBooted {
  Time before = std::exchange(present, Time(1s));
  ~FreshlyBooted() { present = before; }
};
class PingsOfAMachineThatHasJustBooted : FreshlyBooted, public Pings {};

TEST_F(PingsOfAMachineThatHasJustBooted, FindNoCongestionInACut) {
  add_peers(1);
  EXPECT_TRUE(stalls_within(2800ms));
  EXPECT_FALSE(is_congested());
}

TEST_F(Pings, OfAProcessThatRunsMakeAStallInTime) {
  add_peers(8);
  EXPECT_TRUE(stalls_within(2800ms));
}

TEST_F(Pings, BehindALinkThatPassesOneInFortyFiveMakeNoStall) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(10s, {.room_every = 45}));
}

// These are open bugs: journal/bugs/pings-behind-a-full-link.md.
TEST_F(Pings, DISABLED_OfAStarvedProcessMakeAStallInTime) {
  add_peers(8);
  EXPECT_TRUE(stalls_within(2800ms, {300ms})) << "the answer is late";
}

TEST_F(Pings, DISABLED_BehindAFullLinkShowACutOfOneDirectionInTime) {
  add_peers(1);
  ASSERT_FALSE(stalls_within(5s, {.room_every = 45}));
  peers_data_comes_ = true;
  EXPECT_TRUE(stalls_within(2800ms)) << "the answer is late";
}

TEST_F(Pings, DISABLED_BehindALinkThatPassesOneInAThousandMakeNoStall) {
  add_peers(1);
  EXPECT_FALSE(stalls_within(10s, {.room_every = 1000})) << "a full link acts as a cut";
}

}  // namespace
}  // namespace halyard
