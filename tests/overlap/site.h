// Machines in simulated time, each with a real Node, Duties, RunTimes and Vigil, whose ranks run the real Membership.
// Only the programs, the guard and the network are models. It throws if two incarnations ever overlap.
#pragma once

#include "launcher/paxos/node.h"
#include "launcher/record/duties.h"
#include "launcher/record/old_ranks.h"
#include "launcher/world/run_times.h"
#include "membership/sim/world.h"

namespace halyard::sim {

namespace record = launcher::record;
using launcher::Token;

// One host's ranks of one incarnation. A program outlives its part in the job, and may write files for that long.
struct Run {
  enum class Stage { kStarted, kMet, kWorking, kFinalizing, kFinalized };
  struct Program {
    Process* member = nullptr;
    Time ends_at = kNever;
    bool is_alive = true;
    size_t errors_read = 0;  // by its launcher
    bool is_mute = false;    // it reports nothing, and never exits
    Time vouched_until = kLongAgo;
    bool has_error() const { return member->out || !member->verdicts.empty(); }
  };

  record::World world;
  launcher::RunTimes times;
  World* job = nullptr;
  std::vector<Program> programs{};
  Stage stage = Stage::kStarted;
  Time finalized_at = kLongAgo;
  bool is_calm = true;
  launcher::KillDeadline guards_deadline{};
  record::Contacts contacts{};

  bool has_programs() const { return std::ranges::any_of(programs, &Program::is_alive); }
};

struct Host {
  Host(Token its_token, size_t its_number) : token(its_token), number(its_number) {}

  bool runs(Time now) const { return is_on && now >= paused_until; }
  bool runs_launcher(Time now) const { return runs(now) && now >= stopped_until; }

  Token token;
  size_t number;
  std::unique_ptr<record::Node> node;
  record::Duties duties{token, 0};
  std::optional<record::Vigil> vigil;
  std::optional<Run> run;
  record::HostReport report{.most_guests = 1000};
  record::Version acted_on = 0;
  Time wake_at = kNever;
  bool is_on = true;
  Time paused_until = kLongAgo;
  Time stopped_until = kLongAgo;  // its launcher alone
};

class Site {
 public:
  // What the network loses from one host to another.
  enum Loss : uint8_t { kNothing = 0, kLaunchers = 1, kHeartbeats = 2, kAll = 3 };

  Site(Dice& dice, int hosts, Rank ranks, Duration failure_timeout, bool traces);

  Host& add_spare();
  void cut(const Host& from, const Host& to, Loss loss) { losses_[{from.number, to.number}] = loss; }
  void isolate(const Host& host, Loss loss);
  void heal() { losses_.clear(); }
  void switch_off(Host& host);
  void pause(Host& host, Duration span);
  void stop_launcher(Host& host, Duration span) { host.stopped_until = std::max(host.stopped_until, now_ + span); }
  void kill_a_rank(Host& host);
  // As by a lock that is blocked. If they lose their detectors too, it is as by exec.
  void mute_ranks(Host& host, bool ends_detectors);

  void after(Duration delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }
  void run_for(Duration span);
  // Returns false if it has not come true in that time.
  bool run_until(FunctionRef<bool()> is_done, Duration limit);
  void trace(std::string_view what, const Host& host) const;

  Time now() const { return now_; }
  const record::Record& record() const { return latest_; }
  const record::World& world() const { return latest_.worlds.at(0); }
  std::deque<Host>& hosts() { return hosts_; }
  Host& host(Token token) { return *std::ranges::find(hosts_, token, &Host::token); }
  bool all_work();

  Conditions conditions;      // for the heartbeats
  double odds_of_exit = 0.5;  // at an error; the other programs go on until they are killed
  Time finalize_at = kNever;
  record::WorldReport::Readiness readiness = record::WorldReport::Readiness::kStanding;

 private:
  struct Job {
    record::World world;
    std::unique_ptr<World> members;
  };

  Host& add_host();
  bool loses(const Host& from, const Host& to, Loss loss) const;
  void run_launcher(Host& host);
  void transmit(Host& from, record::Outgoing outgoing);
  void deliver(Token from, Host& to, const Bytes& message);
  void do_duties(Host& host);
  launcher::RunTimes::Ranks state_of_ranks(const Host& host) const;
  void judge_admission(const Host& admitted);

  // In programs.cc.
  void tick();
  void start_ranks(Host& host);
  World& job_of(const record::World& world);
  bool advance_stage(Host& host);
  bool have_all_reached(const Run& run, Run::Stage stage);
  bool read_reports(Host& host);
  void guard(Host& host);
  void end_program(Host& host, Run::Program& program);

  Dice& dice_;
  const Duration failure_timeout_;
  const bool traces_;
  Time now_{1h};
  std::multimap<Time, std::function<void()>> events_;
  std::deque<Host> hosts_;
  std::map<std::pair<size_t, size_t>, Loss> losses_;
  std::map<Incarnation, Job> jobs_;
  record::Record latest_;
};

}  // namespace halyard::sim
