// A simulated job for the placement protocol: real nodes on a simulated clock and network, and a model of the ranks.
//
// The model follows what membership promises. A rank fails 2.3 s after its machine stops or is cut off from the
// majority, and the launchers on the majority's side hear of it a little later. A replacement can join only from there.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <random>

#include "launcher/placement/node.h"

namespace halyard::launcher::placement {

class World {
 public:
  struct Conditions {
    double loss = 0;
    Duration longest_delay = 2ms;
    // The launchers accuse hosts at random and never wait, so that coordinators duel with different plans.
    bool chaotic = false;
  };

  struct Machine final : Node::Host {
    Machine(World& world, Token token);

    std::vector<FailedHost> failed_hosts(const Placement& placement) override;
    bool has_members() override;
    bool any_rank_missing() override { return !world.failed_.empty(); }
    Capacity capacity() override { return {.free_bytes = free_bytes, .largest_rank_bytes = 100, .most_guests = 1000}; }
    bool active() const { return up && !paused; }

    World& world;
    Token token;
    Node node;
    bool up = true;
    bool paused = false;
    bool cut_off = false;  // from every machine that is not
    bool leaving = false;
    uint64_t free_bytes = 100'000;
    Version version = kNoVersion;
    std::set<Rank> owned;
    std::map<Rank, Time> starting;  // when each will join
    bool confirming = false;
    std::vector<std::pair<Token, Envelope>> unread;  // while it is paused
  };

  World(HostIndex hosts, Rank ranks, uint64_t seed, const Conditions& conditions);

  Machine& add_spare(HostIndex preferred = kNoHost);
  void drain(Machine& machine);
  void run(Duration time);
  // Runs until every rank is running, and returns how long that took; or until `limit`, and returns nothing.
  std::optional<Duration> run_until_whole(Duration limit);

  std::deque<Machine>& machines() { return machines_; }
  Machine* holder_of(HostIndex host);
  const Placement& latest() const { return versions_.rbegin()->second; }
  size_t messages() const { return messages_; }
  uint64_t below(uint64_t limit) { return random_() % limit; }
  // The first broken promise, if any.
  const std::string& violation() const { return violation_; }

 private:
  struct Process {
    Token runner = 0;  // zero while the rank has failed
    Time joined_at{};
    Time unheard_since = kNever;
  };
  struct Failure {
    Time at;
    Token silent_runner;  // zero if it exited
  };
  struct InFlight {
    Token from;
    Token to;
    std::shared_ptr<const Envelope> envelope;
  };

  void step();
  void judge_ranks();
  void run_launcher(Machine& machine);
  void follow_placement(Machine& machine, const Placement& placement);
  void start_ranks(Machine& machine, const Placement& placement);
  void check_version(const Placement& placement);
  void stop(Machine& machine, Rank rank);
  void post(Token from, Token to, const std::shared_ptr<const Envelope>& envelope);
  bool whole();
  Machine& machine(Token token) { return machines_[token - kFirstToken]; }
  void violate(std::string what) { violation_ = violation_.empty() ? std::move(what) : violation_; }

  static constexpr Token kFirstToken = 100;
  JobOptions options_;
  Conditions conditions_;
  std::mt19937_64 random_;
  Time now_ = Time{} + 1h;
  std::deque<Machine> machines_;
  std::vector<Process> processes_;
  std::map<Rank, Failure> failed_;
  std::multimap<Time, InFlight> network_;
  std::map<Version, Placement> versions_;
  size_t messages_ = 0;
  std::string violation_;
};

}  // namespace halyard::launcher::placement
