#include "launcher/mesh/gather.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "mesh/loops.h"

namespace halyard::launcher::mesh {
namespace {

using testing::ElementsAre;

// Hosts on one loop, and a transport that may lose, repeat and reorder.
class Gatherings : public testing::Test {
 protected:
  struct Letter {
    Token from, to;
    Bytes bytes;
  };
  struct Host final : Transport {
    Host(Gatherings& its_test, Token its_token) : test(its_test), token(its_token) {}
    void send(Token to, Channel /*channel*/, Bytes message) override {
      sent_bytes += message.size();
      test.letters_.push_back({token, to, std::move(message)});
    }
    void subscribe(Channel /*channel*/, Handler its_handler) override { handler = std::move(its_handler); }

    Gatherings& test;
    Token token;
    Handler handler;
    Gathers gathers{test.loop_, *this, token};
    std::map<JobId, Gather> jobs;
    std::map<JobId, Round> rounds;
    size_t sent_bytes = 0;
    int absences = 0;
  };

  void make(size_t count) {
    hosts_.clear();
    letters_.clear();
    tokens_.resize(count);
    std::iota(tokens_.begin(), tokens_.end(), 1);
    for (const Token token : tokens_) hosts_.emplace_back(*this, token);
  }
  static Bytes part_of(JobId job, Token host, Round round) {
    Bytes part = encoding::encode(std::array<uint64_t, 3>{job, host, round});
    part.resize(host == 2 ? 0 : 256);
    return part;
  }
  void contribute(Host& host, JobId job = 1) {
    host.jobs.at(job).contribute(Topic::kPmi, part_of(job, host.token, host.rounds[job]));
  }
  // It goes on by itself until it has `rounds`.
  void begin(Host& host, JobId job = 1, Round rounds = 1) {
    const auto on_gathered = [=, this, &host](Topic topic, const std::vector<Bytes>& parts) {
      EXPECT_EQ(topic, Topic::kPmi);
      ASSERT_EQ(parts.size(), tokens_.size());
      for (const Token token : tokens_) ASSERT_TRUE(parts[token - 1] == part_of(job, token, host.rounds[job]));
      if (++host.rounds[job] < rounds) contribute(host, job);
    };
    host.jobs.try_emplace(job, host.gathers, job, tokens_, Gather::Handlers{on_gathered, [&] { ++host.absences; }});
  }
  bool until(const std::function<bool()>& done, Duration limit = kHang) {
    const auto carry = [&] {
      std::vector<Letter> letters = std::exchange(letters_, {});
      if (trouble_.p() > 0) std::ranges::shuffle(letters, random_);
      for (const Letter& letter : letters) {
        if (trouble_(random_)) letters_.push_back(letter);
        if (!trouble_(random_)) hosts_[letter.to - 1].handler(letter.from, letter.bytes);
      }
      return done();
    };
    return run_loops({&loop_}, carry, limit);
  }
  bool until_all(const std::function<bool(Host&)>& holds) {
    return until([&] { return std::ranges::all_of(hosts_, holds); });
  }

  Loop loop_;
  std::vector<Token> tokens_;
  std::vector<Letter> letters_;
  std::deque<Host> hosts_;
  std::mt19937 random_{1};
  std::bernoulli_distribution trouble_{0};
};

TEST_F(Gatherings, GiveEveryHostEveryPartInOrderWhateverTheirNumber) {
  for (size_t count = 1; count < 40; ++count) {
    make(count);
    for (Host& host : hosts_) begin(host, 1, 2), contribute(host);
    ASSERT_TRUE(until_all([](Host& host) { return host.rounds[1] == 2; })) << count;
  }
}

TEST_F(Gatherings, MakeNoHostSendMoreThanAFewCopiesOfTheWhole) {
  make(200);
  for (Host& host : hosts_) begin(host), contribute(host);
  ASSERT_TRUE(until_all([](Host& host) { return host.rounds[1] == 1; }));
  for (const Host& host : hosts_) EXPECT_LT(host.sent_bytes, 10 * 200 * 256);
}

TEST_F(Gatherings, OfSeveralWorldsCompleteThoughMessagesAreLostRepeatedAndOvertaken) {
  trouble_ = std::bernoulli_distribution(0.15);
  make(23);
  for (const JobId job : {1, 2})
    for (Host& host : hosts_) begin(host, job, 3), contribute(host, job);
  EXPECT_TRUE(until_all([](Host& host) { return host.rounds[1] == 3 && host.rounds[2] == 3; }));
}

TEST_F(Gatherings, KeepPartsThatComeBeforeTheHostHasBegun) {
  make(3);
  for (const size_t index : {1, 2}) begin(hosts_[index]), contribute(hosts_[index]);
  ASSERT_TRUE(until([&] { return letters_.empty(); }));
  for (const size_t index : {1, 2}) hosts_[index].jobs.clear();  // so they repeat nothing
  begin(hosts_[0]);
  contribute(hosts_[0]);
  EXPECT_TRUE(until([&] { return hosts_[0].rounds[1] == 1; }));
}

TEST_F(Gatherings, AskAgainForEarlyPartsThatWereTooManyToKeep) {
  make(2);
  for (JobId job = 1; job <= 300; ++job) begin(hosts_[1], job), contribute(hosts_[1], job);
  ASSERT_TRUE(until([&] { return letters_.empty(); }));
  begin(hosts_[0]);
  contribute(hosts_[0]);
  EXPECT_THAT(hosts_[0].jobs.at(1).missing(Topic::kPmi), ElementsAre(2));
  EXPECT_TRUE(until_all([](Host& host) { return host.rounds[1] == 1; }));
}

TEST_F(Gatherings, TellEveryHostOfARankThatWillNeverComeButOnlyAfterTheRoundThatItCameTo) {
  trouble_ = std::bernoulli_distribution(0.15);
  make(23);
  for (Host& host : hosts_) begin(host), contribute(host);
  hosts_[17].jobs.at(1).excuse(70);
  EXPECT_TRUE(until_all([](Host& host) {
    EXPECT_TRUE(host.rounds[1] == 1 || !host.jobs.at(1).absent(Topic::kPmi));
    return host.absences > 0 && host.jobs.at(1).absent(Topic::kPmi) == 70 &&
           host.jobs.at(1).absent(Topic::kEndpoints) == 70;
  }));
}

TEST_F(Gatherings, NameTheHostThatIsMissingAndFallSilentWhenAbandoned) {
  make(23);
  for (Host& host : hosts_) begin(host);
  for (Host& host : hosts_)
    if (host.token != 18) contribute(host);
  EXPECT_TRUE(until_all([](Host& host) { return host.jobs.at(1).missing(Topic::kPmi) == std::vector<Token>{18}; }));
  hosts_[0].jobs.clear();
  EXPECT_TRUE(until([&] { return hosts_[2].jobs.at(1).missing(Topic::kPmi) == std::vector<Token>{1}; }));
  for (Host& host : hosts_) host.jobs.clear(), host.sent_bytes = 0;
  until([] { return false; }, 600ms);
  for (const Host& host : hosts_) EXPECT_EQ(host.sent_bytes, 0);
}

}  // namespace
}  // namespace halyard::launcher::mesh
