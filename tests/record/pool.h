// Machines on a simulated network, in simulated time.
#pragma once

#include <functional>
#include <unordered_map>

#include "record/judge.h"

namespace halyard::sim {

class Pool {
 public:
  struct Network {
    Duration latency = 1ms;  // at most
    double loss = 0;
    double lateness = 0;  // the odds that a message also comes up to 3 s late
    // Machines beyond the cut can reach each other.
    bool passes_outward = false;
    bool passes_inward = false;
    bool passes_ranks = false;
    bool starves_launchers = false;  // while the ranks still hear each other, as on a full link
    bool is_congested = false;       // and the ranks know it
  };

  // With `ranks` zero, each host has three or four.
  Pool(Dice& dice, int hosts, uint32_t restarts, const Tasks& tasks = {}, Rank ranks = 0, const HostRange& range = {});

  Machine& add_spare();
  void switch_off(Machine& machine);
  void pause(Machine& machine, Duration span);
  // Its ranks and its guard run on.
  void stop_launcher(Machine& machine, Duration span);
  // The machine goes off after it has sent that many more messages.
  void crash_after(Machine& machine, int messages) { fuses_[machine.token] = messages; }
  // Lets a launcher act on whatever has changed.
  void run_launcher(Machine& machine);

  void after(Duration delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }
  // Stops early once every launcher has gone.
  void run_for(Duration span);

  Time now() const { return now_; }
  const Record& record() const { return judge_.latest(); }
  std::span<const std::unique_ptr<Machine>> machines() const { return machines_; }
  Machine& machine(Token token) { return *by_token_.at(token); }
  Judge& judge() { return judge_; }
  bool all_step() const;

  Network network;
  Time work_ends_at = kNever;     // ranks that step after this finish
  Duration task_length{};         // or, if it is not zero, those that have stepped so long, give or take a half
  Duration save_interval{};       // if it is not zero, ranks save when they begin to step, and then so often
  bool has_faults = true;         // without, ranks that step need not be looked at
  bool has_lingerers = true;      // some ranks take all their grace
  bool judges_admissions = true;  // which takes time in proportion to the square of the hosts
  bool traces = false;
  bool sets_up_early = false;                                     // as in halyard_init_options
  std::function<void(Machine&)> add_to_report = [](Machine&) {};  // before its duties are reviewed
  Duration work_after_finalize = 500ms;                           // at most
  bool observers_differ =
      false;                  // in whom they accuse, of several silent hosts; else the first verdict is the only one
  bool could_differ = false;  // there has been such a choice
  WorldReport::Readiness readiness = WorldReport::Readiness::kStanding;  // of ranks that are asked to save for a move

 private:
  Machine& add_machine();
  void transmit(Machine& from, Outgoing outgoing);
  void deliver(Token from, Machine& to, const Bytes& message);
  void judge_record(Machine& machine);
  void do_duties(Machine& machine);
  Duties::Facts facts_of(Machine& machine, WorldId id, Part& part);
  void follow_orders(Machine& machine, WorldId id, Part& part);

  // In ranks.cc.
  bool has_ranks_cut_off(const Machine& host) const { return host.is_beyond_cut && !network.passes_ranks; }
  void tick_ranks();
  Time tick_incarnation(Life life);  // returns when it is next due, or kNever once no process is left
  Contacts contacts_of(const Machine& host, Life life);
  void detect_failures(Life life, bool beyond_cut);
  void advance_stage(Machine& machine, Life life, Processes::Stage least);
  void enforce_lease(Machine& host, Life life);
  void judge_admission(Life life);
  void report_save(Machine& machine, Life life) const;
  void fail(Part& part, Cause::Kind kind, Token culprit);

  Dice& dice_;
  Time now_ = Time() + 1h;
  std::multimap<Time, std::function<void()>> events_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::unordered_map<Token, Machine*> by_token_;
  std::map<Token, int> fuses_;
  std::map<std::pair<Life, Token>, std::array<Time, 2>> heard_;  // by the ranks on each side of the cut
  std::map<Life, World> worlds_;                                 // as they were placed
  std::map<Life, Time> living_;                                  // and when each is next to be looked at
  size_t machines_on_ = 0;
  Judge judge_;
};

}  // namespace halyard::sim
