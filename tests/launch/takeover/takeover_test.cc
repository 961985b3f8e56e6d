// A real launcher stands by as a spare. The test plays the job's two hosts, so it decides what the spare is told.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/wait.h>

#include "launcher/delta_code.h"
#include "launcher/rendezvous/rendezvous.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr const char* kPassphrase = "a secret that is long enough";
constexpr JobId kJob = 5;

struct PlayedHost final : Rendezvous::Listener {
  PlayedHost(Loop& loop, const JobOptions& options, const Settings& settings, HostIndex host)
      : self{options, settings, Token{100} + host, host}, rendezvous(loop, self, *this) {}

  void on_begin(const IpAddress& /*address*/, bool /*founder*/) override {}
  void on_gathered(Topic /*topic*/, ByteView /*bytes*/) override {}
  void on_absence() override {}
  void on_relayed(JobId /*job*/, const Verdict& /*verdict*/, Identity /*witness*/) override {}
  void on_founder(const Founder& /*founder*/) override {}
  void on_given_up(std::span<const Rank> /*ranks*/) override {}
  void on_finalized(JobId /*job*/) override {}
  void on_ending(const Ending& ending) override { heard = ending; }
  void on_all_heard() override {}
  void on_hosts_lost() override {}
  void on_remark(std::string_view /*text*/) override {}

  Self self;
  Rendezvous rendezvous;
  std::optional<Ending> heard;
};

class SpareTakesIndex : public testing::Test {
 protected:
  SpareTakesIndex() {
    // It is bound and does not listen, which keeps other tests off the port.
    const int yes = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    setsockopt(port_.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    EXPECT_EQ(bind(port_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    getsockname(port_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    options_.rendezvous = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
    settings_.secret = kPassphrase;
  }
  ~SpareTakesIndex() override {
    if (spare_ == 0 || status_) return;
    kill(spare_, SIGKILL);
    waitpid(spare_, nullptr, 0);
  }

  // The spare is given index 1. Its rank runs on `host_of_rank_1`.
  void start(const std::string& timeout, HostIndex host_of_rank_1) {
    PlayedHost& first = host_.emplace(loop_, options_, settings_, 0);
    {
      const PlayedHost lost(loop_, options_, settings_, 1);
      ASSERT_TRUE(run_until([&] { return first.rendezvous.session() != 0; }));
    }
    first.rendezvous.subscribe<placement::Envelope>([=, this](Token from, placement::Envelope& envelope) {
      token_ = from;
      asks_for_news_ |= std::holds_alternative<placement::Status>(envelope.body);
      is_confirming_ |= std::holds_alternative<placement::Attention>(envelope.body);
      if (envelope.version == placement::kNoVersion) place(since_, host_of_rank_1);
    });
    first.rendezvous.subscribe<WantJob>([this, &first](Token from, WantJob& /*request*/) {
      ++requests_;
      if (answer_) first.rendezvous.reply(from, *answer_);
    });
    spawn_spare(timeout);
    ASSERT_TRUE(run_until([&] { return requests_ > 0; }));
  }

  void spawn_spare(const std::string& timeout) {
    std::string script = fmt::format(
        "HALYARD_SECRET='{}' HALYARD_GRACE=0 HALYARD_STARTUP_TIMEOUT={} HALYARD_REJOIN_TIMEOUT={} exec '{}' run -n 2 "
        "--hosts 2 --spare --rendezvous {} --restarts 1 --mixed -- {}",
        kPassphrase, timeout, timeout, HALYARD_COMMAND, options_.rendezvous, program_);
    std::string shell = "sh", option = "-c";
    char* arguments[] = {shell.data(), option.data(), script.data(), nullptr};
    ASSERT_EQ(posix_spawnp(&spare_, "sh", nullptr, nullptr, arguments, environ), 0);
  }

  Rendezvous& rendezvous() { return host_.value().rendezvous; }
  void place(placement::Version version, HostIndex host_of_rank_1) {
    const placement::Snapshot snapshot{{{100}, {token_, since_}}, {{1, host_of_rank_1}}};
    rendezvous().send_to(token_, placement::Envelope{version, snapshot});
  }

  bool run_until(const std::function<bool()>& condition, Duration longest = 60s) {
    for (const Time limit = now() + longest; !condition() && now() < limit;) loop_.run_once(now() + 5ms);
    return condition();
  }
  // Until the spare has had its answer, and has stopped asking.
  void settle() {
    for (int before = -1; std::exchange(before, requests_) != requests_;) run_until([] { return false; }, 1s);
  }
  std::optional<int> exit_status() {
    run_until([&] {
      if (int status = 0; !status_ && waitpid(spare_, &status, WNOHANG) > 0)
        status_ = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
      return status_.has_value();
    });
    return status_;
  }
  std::string last_line_of_host_0() {
    run_until([&] { return host_.value().heard.has_value(); });
    return host_.value().heard.value_or(Ending{}).text;
  }

  const Fd port_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  JobOptions options_{.ranks = 2, .hosts = 2};
  Settings settings_ = Settings::from_environment();
  Loop loop_;
  std::optional<PlayedHost> host_;
  std::optional<RunningJob> answer_ =
      RunningJob{.job = kJob, .endpoints = delta_encode<Endpoint>(std::vector<Endpoint>(2))};
  std::string program_ = "sleep 1000";
  placement::Version since_ = 2;  // in which the spare gets its index
  bool is_confirming_ = false;
  bool asks_for_news_ = false;
  pid_t spare_ = 0;
  Token token_ = 0;
  int requests_ = 0;
  std::optional<int> status_;
};

TEST_F(SpareTakesIndex, AndGivesUpIfNobodyCanTellItOfTheJob) {
  answer_.reset();
  start("5s", 1);
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(SpareTakesIndex, AndEndsAJobThatHasFinalizedWithoutItsRanks) {
  answer_.value().over = 1;
  start("1000s", 1);
  EXPECT_EQ(exit_status(), 1);
  EXPECT_TRUE(last_line_of_host_0().starts_with("lost host 1 as the job finalized"));
}

TEST_F(SpareTakesIndex, AndEndsAJobThatFinalizesBeforeItsRankHasJoined) {
  start("1000s", 1);
  settle();
  rendezvous().announce(Finalized{kJob});
  EXPECT_EQ(exit_status(), 1);
  EXPECT_TRUE(last_line_of_host_0().ends_with("too late to be replaced"));
}

// Its rank fails, and nobody answers whether it still holds its index. The job goes on without it.
class ReplacedHost : public SpareTakesIndex {
 protected:
  void SetUp() override {
    program_ = "false";
    start("1000s", 1);
    ASSERT_TRUE(run_until([&] { return is_confirming_; }));
    host_.value().self.placement = &without_it_;
    rendezvous().announce(Finalized{kJob});
  }
  void TearDown() override { host_.reset(); }

  const placement::Snapshot snapshot_{{{100}, {0, 3}}, {{1, 0}}};
  const placement::Placement without_it_{options_, 3, snapshot_};
};

TEST_F(ReplacedHost, HasTheJobsStatusThoughItHearsOfTheEndBeforeTheTakeover) {
  rendezvous().send_to(token_, placement::Envelope{3, snapshot_});
  rendezvous().report_done({});
  EXPECT_EQ(exit_status(), 0);
}

TEST_F(ReplacedHost, HasTheJobsStatusThoughItNeverHearsOfTheTakeover) {
  rendezvous().report_done({});
  EXPECT_EQ(exit_status(), 0);
}

TEST_F(ReplacedHost, FailsIfTheJobDoes) {
  rendezvous().report_done({"a rank did not run to the end"});
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(SpareTakesIndex, AndAsksWhetherItStillHasItIfTheJobFinalizesWhileItsRankIsJoining) {
  start("1000s", 1);
  settle();
  asks_for_news_ = false;
  rendezvous().announce(Finalized{kJob});
  ASSERT_TRUE(run_until([&] { return asks_for_news_ || host_.value().heard; }));
  const placement::Snapshot snapshot{{{100}, {0, 3}}, {{1, 0}}};
  const placement::Placement without_it(options_, 3, snapshot);
  host_.value().self.placement = &without_it;
  rendezvous().send_to(token_, placement::Envelope{3, snapshot});
  rendezvous().report_done({});
  EXPECT_EQ(exit_status(), 0);
  host_.reset();
}

// The questions arrive while its rank is being killed. It has never heard of a placement that takes its index away.
TEST_F(SpareTakesIndex, AndCanStillReportOnItsHostWhenTheJobHasEndedWithoutIt) {
  start("1000s", 1);
  settle();
  const placement::Placement without_it(options_, 3, {{{100}, {0, 3}}, {{1, 0}}});
  host_.value().self.placement = &without_it;
  rendezvous().report_done({});
  for (int count = 0; count < 5000; ++count) rendezvous().send_to(token_, placement::Envelope{2, placement::Prepare{}});
  EXPECT_EQ(exit_status(), 0);
  host_.reset();
}

TEST_F(SpareTakesIndex, AndEndsAJobThatFinalizesWhileNobodySaysWhetherItStillHasIt) {
  program_ = "false";
  start("1000s", 1);
  ASSERT_TRUE(run_until([&] { return is_confirming_; }));
  rendezvous().announce(Finalized{kJob});
  EXPECT_TRUE(last_line_of_host_0().starts_with("rank 1 exited with status 1"));
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(SpareTakesIndex, AndAsksForTheTableAgainWhenItsGuestComesHome) {
  start("1000s", 0);
  settle();
  requests_ = 0;
  place(3, 1);
  EXPECT_TRUE(run_until([&] { return requests_ > 0; }));
}

TEST_F(SpareTakesIndex, BeforeTheRanksHaveMetAndFetchesATableThatNoHubGivesIt) {
  const std::optional<RunningJob> table = std::exchange(answer_, RunningJob{});
  start("1000s", 1);
  answer_ = table;
  EXPECT_TRUE(run_until([&] { return requests_ > 1; }));
  settle();
  rendezvous().announce(Finalized{kJob});
  EXPECT_TRUE(last_line_of_host_0().ends_with("too late to be replaced"));
}

// A host that was cut off as the job began comes to it as a spare does, and yet is among the first holders.
TEST_F(SpareTakesIndex, AndStartsItsRankThoughThePlacementIsTheFirst) {
  since_ = placement::kFirstVersion;
  program_ = "false";
  start("1000s", 1);
  EXPECT_TRUE(run_until([&] { return is_confirming_; }));
}

TEST_F(SpareTakesIndex, AndSucceedsIfEveryHostIsDoneThoughItHearsOfASignalFirst) {
  start("1000s", 0);
  placement::Placement known(options_, 2, {{{100}, {token_, 2}}, {{1, 0}}});
  host_.value().self.placement = &known;
  rendezvous().announce(Ending{.exit_status = 128 + SIGTERM});
  rendezvous().report_done({});
  EXPECT_EQ(exit_status(), 0);
  host_.reset();
}

TEST_F(SpareTakesIndex, AndGivesUpIfTheJobGoesBeforeItsGuestComesHome) {
  start("5s", 0);
  host_.reset();
  EXPECT_EQ(exit_status(), 1);
}

TEST_F(SpareTakesIndex, OfTheFirstPlacementThoughNoHostAnswersItsRequestForThat) {
  Rendezvous& first = host_.emplace(loop_, options_, settings_, 0).rendezvous;
  PlayedHost second(loop_, options_, settings_, 1);
  ASSERT_TRUE(run_until([&] { return first.session() != 0 && second.rendezvous.session() != 0; }));
  std::optional<placement::Version> its_version;
  for (Rendezvous* each : {&first, &second.rendezvous})
    each->subscribe<placement::Envelope>([&](Token, placement::Envelope& envelope) { its_version = envelope.version; });
  spawn_spare("1000s");
  ASSERT_TRUE(run_until([&] { return its_version.has_value(); }));
  first.contribute(Topic::kLaunchers, launchers_part({100}, InputCopy{}));
  second.rendezvous.contribute(Topic::kLaunchers, launchers_part({101}, std::nullopt));
  EXPECT_TRUE(run_until([&] { return its_version == placement::kFirstVersion; }));
}

}  // namespace
}  // namespace halyard::launcher::rendezvous
