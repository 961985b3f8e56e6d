#include "launcher/mesh/rendezvous.h"

#include <gmock/gmock.h>

#include "launcher/core/descriptors.h"
#include "mesh/loops.h"
#include "path/interfaces.h"
#include "path/secret.h"
#include "path/sockets.h"

namespace halyard::launcher::mesh {
namespace {

using testing::HasSubstr;

struct Launcher final : Rendezvous::Listener {
  Launcher(Settings its_settings, const Terms& terms, HostIndex index)
      : settings(std::move(its_settings)), rendezvous(loop, settings, mesh, terms, {{.token = token}, index}, *this) {}

  void on_met(const Meeting& meeting) override {
    met = meeting;
    if (!met.founders.empty())
      rendezvous.follow(std::span(met.founders).first(std::min<size_t>(met.founders.size(), 3)));
  }
  void on_failure(int exit_status, const std::string& text) override { status = exit_status, said = text; }
  void on_remark(const std::string& text) override { said = text; }

  Token token = random_word();
  Settings settings;
  Loop loop;
  Mesh mesh{loop, settings, token};
  Rendezvous rendezvous;
  bool paused = false;
  Meeting met;
  std::optional<int> status;
  std::string said;
};

class Meetings : public testing::Test {
 protected:
  // The port is bound but not listened on, so that no other test is given it.
  std::string reserve() {
    const SocketAddress any_port(loopback_address(), 0);
    const Fd& socket = reserved_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(bind(socket.get(), any_port.get(), any_port.size()), 0);
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    return "127.0.0.1:" + std::to_string(SocketAddress::local_end(socket).port());
  }
  Launcher& start(HostIndex index) {
    return *launchers_.emplace_back(std::make_unique<Launcher>(settings_, terms_, index));
  }
  void start_job() {
    for (HostIndex index = terms_.hosts; index-- > 0;) start(index);
    std::reverse(launchers_.end() - terms_.hosts, launchers_.end());
    ASSERT_TRUE(
        until([&] { return std::ranges::all_of(launchers_, [](auto& each) { return !each || each->met.job; }); }));
  }
  bool until(const std::function<bool()>& done, Duration limit = kHang) {
    return run_loops(running_loops(launchers_), done, limit);
  }
  void run_for(Duration span) {
    until([] { return false; }, span);
  }
  JobId job_of(const Launcher& launcher) {
    until([&] { return launcher.met.job != 0 || launcher.status; });
    return launcher.met.job;
  }
  std::string failure_of(const Launcher& launcher) {
    until([&] { return launcher.status.has_value(); });
    return launcher.said;
  }
  // Enough passes for a call to be made, proven and answered.
  void settle() {
    run_for(100ms);
    until([passes = 0]() mutable { return ++passes > 100; });
  }

  std::vector<Fd> reserved_;
  Settings settings_{.failure_timeout = 2s, .startup_timeout = 1000s, .secret = random_passphrase()};
  Terms terms_{.rendezvous = reserve(), .ranks = 100, .hosts = 3};
  std::vector<std::unique_ptr<Launcher>> launchers_;
};

TEST_F(Meetings, OfOneHostNeedNoAddress) {
  terms_ = {.ranks = 2};
  const Launcher& only = start(0);
  EXPECT_NE(job_of(only), 0);
  EXPECT_EQ(only.met.founders.size(), 1);
  EXPECT_EQ(only.met.self.contact.port, 0);
}

TEST_F(Meetings, GiveEveryFounderOneRosterAndAMeshThatWorks) {
  terms_.hosts = 40;
  terms_.rendezvous += "," + reserve();
  start_job();
  size_t heard = 0;
  launchers_[7]->mesh.subscribe(Channel::kRecord, [&](Token, ByteView) { ++heard; });
  for (HostIndex index = 0; index < terms_.hosts; ++index) {
    Launcher& each = *launchers_[index];
    EXPECT_EQ(each.met.job, launchers_[0]->met.job);
    EXPECT_EQ(launchers_[0]->met.founders.at(index).contact.token, each.token);
    each.mesh.send(each.met.founders.at(7).contact.token, Channel::kRecord, {});
  }
  EXPECT_TRUE(until([&] { return heard == terms_.hosts; }));
}

// The hub's first burst has room for about 70 rosters.
class LargeMeetings : public Meetings {
 protected:
  void start_until_a_head_has_met() {
    terms_.hosts = 256, terms_.most_without_heads = 100;
    raise_descriptor_limit(12 * terms_.hosts, "play every host");
    for (HostIndex index = 0; index < terms_.hosts; ++index) {
      start(index);
      if (index == 0) settle();  // so that it serves the hub
    }
    ASSERT_TRUE(until([&] { return launchers_.back()->met.job != 0; }));
  }
  bool have_all_met() const {
    return std::ranges::all_of(launchers_, [](auto& each) { return !each || each->paused || each->met.job; });
  }
};

TEST_F(LargeMeetings, NeedTheHubOnlyForTheHeads) {
  start_until_a_head_has_met();
  launchers_[0]->paused = true;
  ASSERT_TRUE(until([&] { return have_all_met(); }));
  for (const auto& each : std::span(launchers_).subspan(1)) ASSERT_EQ(each->met.founders.size(), terms_.hosts);
}

TEST_F(LargeMeetings, NeedNoHead) {
  start_until_a_head_has_met();
  for (size_t head = launchers_.size() - 16; head < launchers_.size(); ++head) launchers_[head]->paused = true;
  ASSERT_TRUE(until([&] { return have_all_met(); }));
  for (const auto& each : std::span(launchers_).first(240)) ASSERT_EQ(each->met.founders.size(), terms_.hosts);
}

TEST_F(Meetings, NeedOnlyOneEntryOfAList) {
  const BoundSocket mute = bind_socket(SOCK_STREAM, loopback_address(), {});
  terms_.rendezvous = "127.0.0.1:" + std::to_string(mute.port) + "," + terms_.rendezvous;
  start_job();
  EXPECT_EQ(launchers_[2]->met.founders.size(), 3);
}

TEST_F(Meetings, AtTwoHubsWithDifferentLaunchersForOneIndexFoundOneJobAtMost) {
  const std::string first = terms_.rendezvous, second = reserve();
  const Launcher& one = start(0);
  terms_.rendezvous = second;
  const Launcher& other = start(0);
  terms_.rendezvous = first + "," + second;
  const Launcher& a = start(1);
  terms_.rendezvous = second + "," + first;
  const Launcher& b = start(2);
  settle();
  EXPECT_TRUE(one.met.founders.empty() || other.met.founders.empty());
  EXPECT_EQ(a.met.job, b.met.job);
}

TEST_F(Meetings, RefuseLaunchersThatDoNotFitAndThoseDoNoHarm) {
  terms_.hosts = 2;
  const Launcher& first = start(0);
  const auto refusal_after = [&, terms = terms_, settings = settings_](auto change) {
    change();
    const Launcher& misfit = start(1);
    terms_ = terms, settings_ = settings;
    return failure_of(misfit);
  };
  EXPECT_THAT(refusal_after([&] { terms_.ranks = 3; }), HasSubstr("-n 100 --hosts 2, and this one with -n 3"));
  EXPECT_THAT(refusal_after([&] { terms_.work = "x"; }), HasSubstr("host 0 and host 1 were started with different"));
  EXPECT_THAT(refusal_after([&] { settings_.failure_timeout = 10s; }), HasSubstr("TIMEOUT=10s, and host 0 has 2s"));
  EXPECT_THAT(refusal_after([&] { settings_.secret += "x"; }), HasSubstr("does not have this host's HALYARD_SECRET"));
  start(1);
  EXPECT_NE(job_of(first), 0);
}

TEST_F(Meetings, ThatTimeOutNameTheMissingHostsToEveryoneWhoWaits) {
  terms_.hosts = 5;
  const Launcher &first = start(0), &spare = start(kNoHost);
  start(3);
  settle();
  settings_.startup_timeout = 2s;
  start(2);
  EXPECT_THAT(failure_of(first), HasSubstr("(HALYARD_STARTUP_TIMEOUT): hosts 1 and 4 did not turn up"));
  EXPECT_EQ(failure_of(spare), first.said);
}

TEST_F(Meetings, AreEndedByCtrlCAtAHostThoughItServesTheHubButNotAtASpare) {
  Launcher &first = start(0), &second = start(1), &spare = start(kNoHost);
  settle();
  spare.rendezvous.announce_failure(130, "the spare");
  settle();
  first.rendezvous.announce_failure(130, "host 0");
  EXPECT_EQ(failure_of(second), "host 0");
  EXPECT_EQ(second.status, 130);
}

TEST_F(Meetings, ShowSparesAndAFullSetOfLatecomersTheJobThatRuns) {
  const Launcher& early_spare = start(kNoHost);
  start_job();
  EXPECT_FALSE(early_spare.met.members.empty());
  start_job();
  for (const auto& each : std::span(launchers_).last(3)) {
    EXPECT_EQ(each->met.job, early_spare.met.job);
    EXPECT_EQ(each->met.members.size(), 3);
  }
}

TEST_F(Meetings, SoDoesAHubWhoseMachineHasComeBack) {
  start_job();
  launchers_[0].reset();
  launchers_[1]->paused = launchers_[2]->paused = true;  // or they would take the address
  const Launcher& returned = start(0);
  settle();
  launchers_[1]->paused = launchers_[2]->paused = false;
  EXPECT_EQ(job_of(returned), launchers_[1]->met.job);
  EXPECT_TRUE(returned.met.founders.empty());
}

TEST_F(Meetings, MoveToABackupHubWhenNothingServesTheRendezvous) {
  start_job();
  launchers_[0].reset();
  ASSERT_EQ(listen(reserved_[0].get(), 100), 0);
  const Launcher& keeper = *launchers_[1];
  ASSERT_TRUE(until([&] { return keeper.said.find("a new spare can join") != std::string::npos; }));
  terms_.rendezvous = keeper.said.substr(keeper.said.rfind(' ') + 1);
  EXPECT_EQ(job_of(start(kNoHost)), keeper.met.job);
}

TEST_F(Meetings, OfTheNextJobTakeALauncherThatWasShownTheLastWhoseOwnSpareGetsItsStatus) {
  const Launcher& spare = start(kNoHost);
  start(0);
  settle();
  start(1);
  ASSERT_NE(job_of(start(2)), 0);
  const Launcher& next = start(1);
  const JobId last = job_of(next);
  for (const size_t index : {1, 2, 3}) launchers_[index]->rendezvous.end_job(42, "aborted");
  const Launcher& first = start(0);
  start(2);
  ASSERT_TRUE(until([&] { return !next.met.founders.empty() || next.status; }));
  EXPECT_NE(next.met.job, last);
  EXPECT_EQ(job_of(first), next.met.job);
  EXPECT_EQ(failure_of(spare), "aborted");
  EXPECT_EQ(spare.status, 42);
}

}  // namespace
}  // namespace halyard::launcher::mesh
