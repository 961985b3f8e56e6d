// What a launcher decides when its ranks have been cut off from the job.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "launcher/delta_code.h"
#include "launcher/drains.h"
#include "launcher/missing_ranks.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

// Host 1 of a running job with a rank on each host. Its rank has no process, and the rendezvous is silent.
class SilencedHost final : rendezvous::Rendezvous::Listener,
                           PmiServer::Listener,
                           LocalRanks::Listener,
                           placement::Node::Host {
 public:
  static constexpr Rank kRank = 1;

  explicit SilencedHost(HostIndex hosts)
      : options{.ranks = static_cast<Rank>(hosts),
                .hosts = hosts,
                .host_index = 1,
                .rendezvous = fmt::format("127.0.0.1:{}", hub.port),
                .restarts = 1} {
    listen(hub.socket.get(), 8);
    settings.startup_timeout = 100ms;
    settings.rejoin_timeout = 1000s;
    placement::Snapshot snapshot;
    for (HostIndex host = 0; host < hosts; ++host) snapshot.holders.push_back({Token{100} + host});
    self.placement = &known.emplace(options, placement::kFirstVersion, snapshot);
    const std::vector<Endpoint> endpoints(hosts);
    EXPECT_TRUE(admissions.enter({.job = 7, .endpoints = delta_encode(std::span(endpoints))}));
    admissions.add(kRank);
  }

  bool has_begun_to_move() {
    const Mapping flags(admissions.flags().file(), Mapping::Access::kRead);
    return (std::to_integer<uint8_t>(flags.data()[kRankFlagsOffset + kRank]) & kListedToMove) != 0;
  }

  const BoundSocket hub = bind_socket(SOCK_STREAM, loopback_address(), {});
  const JobOptions options;
  Settings settings;
  LaunchHooks hooks;
  Self self{options, settings, 101, 1};
  std::optional<placement::Placement> known;
  std::string remarks;
  Spawner spawner{options, settings, {"true"}};
  OrphanKiller orphan_killer{1};
  Loop loop;
  Output output{loop, hooks, options, [] {}};
  Input input{loop, options, {}};
  PmiServer pmi{loop, options, *this};
  Admissions admissions{self};
  rendezvous::Rendezvous rendezvous{loop, self, *this};
  PlacementService service{loop, self, rendezvous, *this, [] {}};
  LocalRanks ranks{loop, {spawner, orphan_killer, input, output, pmi, hooks}, settings, *this};
  Shutdown shutdown{loop, self, ranks, output, rendezvous, [](const Ending&) {}};
  Restarts restarts{loop, self, {ranks, output, admissions, service, rendezvous, shutdown, {}}};
  MissingRanks missing_ranks{loop, self, {ranks, output, admissions, restarts, shutdown, rendezvous}};
  FileService files{loop, self, rendezvous};
  Drains drains{loop, self, {ranks, output, pmi, admissions, rendezvous, service, shutdown, restarts, files}};

 private:
  void on_remark(std::string_view text) override { remarks += text; }

  void on_begin(const IpAddress&, bool) override {}
  void on_gathered(rendezvous::Topic, ByteView) override {}
  void on_absence() override {}
  void on_relayed(JobId, const Verdict&, Identity) override {}
  void on_founder(const rendezvous::Founder&) override {}
  void on_given_up(std::span<const Rank>) override {}
  void on_finalized(JobId) override {}
  void on_ending(const Ending&) override {}
  void on_all_heard() override {}
  void on_hosts_lost() override {}
  void on_barrier_entered() override {}
  void on_barrier_full(Bytes) override {}
  void on_abort(Rank, int) override {}
  void on_report(RankProcess&, const Report&, const Fd&) override {}
  void on_member_exit(RankProcess&) override {}
  void on_lingering_wrapper(RankProcess&) override {}
  void on_long_stop(RankProcess&) override {}
  void on_core_dump(RankProcess&, pid_t, int) override {}
  void on_exit(RankProcess&, int, PmiServer::Use) override {}
  void on_start_failed(Rank, std::string) override {}
  std::vector<placement::FailedHost> failed_hosts(const placement::Placement&) override { return {}; }
  bool has_members() override { return false; }
  bool any_rank_missing() override { return true; }
  placement::Capacity capacity() override { return {}; }
};

// It is waiting for no confirmation of its index, as when the voters have given one.
bool waits_for_network(HostIndex hosts) {
  SilencedHost host(hosts);
  host.missing_ranks.review();
  const auto says_so = [&] { return host.remarks.find("is cut off from the job") != std::string::npos; };
  while (!says_so() && !host.shutdown.ending()) host.loop.run_once();
  return !host.shutdown.ending();
}

TEST(HostWhoseVotersHaveAnswered, WaitsForTheNetworkIfTheyAreASampleAndSoMayBeCutOffWithIt) {
  EXPECT_TRUE(waits_for_network(kMostVoters + 1));
}

TEST(HostWhoseVotersHaveAnswered, GivesItsRankUpIfEveryHostVotes) { EXPECT_FALSE(waits_for_network(kMostVoters)); }

int status_of_child(FunctionRef<int()> body) {
  const pid_t child = fork();
  if (child == 0) _exit(body());
  int status = 0;
  waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

constexpr int kNoNamespace = 77;

// Only the children of the process that makes a time namespace are in it.
int status_after_boot(FunctionRef<int()> body) {
  return status_of_child([&] {
    const auto lead = std::chrono::floor<std::chrono::seconds>(5s - now().time_since_epoch());
    if (unshare(CLONE_NEWTIME) != 0) return kNoNamespace;
    if (!(std::ofstream("/proc/self/timens_offsets") << fmt::format("monotonic {} 0\n", lead.count()) << std::flush))
      return kNoNamespace;
    return status_of_child(body);
  });
}

TEST(HostThatHasJustBooted, YieldsToASpareAtItsSecondEvictionAndNotAtItsFirst) {
  const int evictions = status_after_boot([] {
    SilencedHost host(3);
    int count = 0;
    for (; count < 3 && !host.has_begun_to_move(); ++count) {
      std::this_thread::sleep_for(count * (kSameEviction + 10ms));
      host.drains.note_cut_off();
    }
    return count;
  });
  if (evictions == kNoNamespace) GTEST_SKIP() << "it needs a time namespace";
  EXPECT_EQ(evictions, 2);
}

}  // namespace
}  // namespace halyard::launcher
