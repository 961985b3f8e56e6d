// Processes that run the production `Membership` on a simulated clock and network, and a record of what each was told.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <set>
#include <string>

#include "membership/membership.h"
#include "membership/sim/dice.h"
#include "membership/sim/one_side.h"

namespace halyard::sim {

struct Conditions {
  double loss = 0;
  double duplication = 0;
  Duration delay = 100us;
  Duration jitter = 100us;
  Duration cold_hold{};  // the first packet between two hosts, and those behind it, are held for up to this long
  Duration lag{};        // a process gets a core up to this long after it wants one
  Duration fencing{};    // acting on a verdict takes up to this long
};

struct Packet {
  Bytes datagram;
  bool urgent;
};

// The network, and so every cut, is between machines.
using Machine = HostIndex;

struct Process {
  struct Told {
    Verdict verdict;
    Time when;
  };

  Rank rank = kNoRank;
  Endpoint endpoint;
  std::unique_ptr<Membership> membership;

  bool dead = false;
  Time paused_until = kLongAgo;
  bool keeps_packets = true;  // while paused; a paused machine may not
  Duration clock_lag{};       // for which all of its clocks have stood still
  Time runs_at = kNever;
  Time last_ran = kNever;  // once it is ready
  std::vector<Packet> received;
  std::vector<Identity> exits_monitored;

  bool ready = false;
  std::map<Rank, std::vector<Told>> verdicts;
  Rank first_blamed = kNoRank;
  std::map<uint64_t, uint64_t> rounds;  // by topic
  std::optional<Told> out;
  bool gone = false;

  bool in_job() const { return !dead && ready && !out; }
  // Whether its waits would succeed, and its agent apply frames, if it ran now.
  bool acts(Time now) const { return in_job() && now - clock_lag < membership->may_act_until(); }
  Machine machine() const { return endpoint.host; }
  Identity identity() const { return {rank}; }
  // When it was first told that `process` had failed.
  Time told_of(Identity process) const;
};

struct Traffic {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t wakes = 0;
};

// Each rank's host, in a job of `hosts` with the same number on each.
inline std::vector<HostIndex> even_placement(HostIndex hosts, size_t ranks_each) {
  std::vector<HostIndex> placement;
  for (HostIndex host = 0; host < hosts; ++host) placement.insert(placement.end(), ranks_each, host);
  return placement;
}

class World {
 public:
  World(const std::vector<HostIndex>& placement, Duration failure_timeout, Dice& dice);

  Time now() const { return now_; }
  void run_for(Duration span) { run_until(now_ + span); }
  void run_until(Time end);
  void after(Duration span, std::function<void()> action);

  // By rank. A restart is a new world.
  std::deque<Process> processes;
  void start(Process& process);
  const std::vector<Endpoint>& endpoints() const { return endpoints_; }

  void kill(Process& process);
  // What a launcher does on seeing an exit.
  void announce_exit(const Process& process);
  void pause(Process& process, Duration span, bool keeps_packets = true);
  // A pause that none of its clocks counts. The process must have no flows of data.
  void freeze(Process& process, Duration span) { pause(process, span, false), process.clock_lag += span; }
  void leave(Process& process);
  void broadcast_epoch(Process& process, const EpochBroadcast& broadcast);
  // Keeps data flowing between two processes, as their agents would report it. A set-up call leaves their route warm.
  enum class Route { kWarm, kMayBeCold };
  void start_flow(Process& one, Process& other, Route route = Route::kWarm);

  Conditions conditions;
  size_t most_voters = thresholds::kMostVoters;  // with fewer, a small job has a sample too
  bool suspended = false;                        // the launcher says that it has stopped the whole job
  std::function<bool(Machine from, Machine to)> is_cut = [](HostIndex, HostIndex) { return false; };
  std::function<Duration(Machine from, Machine to)> queueing = [](HostIndex, HostIndex) { return Duration(); };
  std::set<std::pair<Rank, Rank>> black_holes;  // these carry datagrams but no data
  std::set<std::pair<Rank, Rank>> backed_off;   // TCP sends these no data for now, but their pings are as any packet
  std::function<bool(Machine from, Machine to)> loses_heartbeats = [](HostIndex, HostIndex) { return false; };
  std::function<bool(HostIndex)> finds_congestion = [](HostIndex) { return false; };  // by its processes' pings

  std::function<void(const Process&, HostIndex with, Time when)> on_contact;  // as for its ContactLog

  Traffic traffic;
  std::unordered_map<Machine, uint64_t> wire_bytes;  // sent to other machines, with all headers
  size_t host_pairs_used() const { return warm_from_.size(); }
  std::vector<std::string> violations;
  bool tracing = false;
  Duration exit_within{};  // if it is not zero, a program exits so soon after its first error

 private:
  struct DataFlow {
    Process* one;
    Process* other;
    Time flowed_at;
    Time opens_at;
    Time answered_at = kLongAgo;  // a ping
    bool monitored = false;
  };
  struct Event {
    Process* process;  // gets `packet`, or runs if that is empty
    Packet packet;
    std::function<void()> action;
  };
  using Scheduled = std::pair<Time, size_t>;  // the second is an index into `events_`

  void schedule(Time when, Event event);
  void wake(Process& process, Time when);
  void run(Process& process);
  void transmit(const Endpoint& source, const Membership::Outgoing& outgoing);
  Time route_opens(Machine one, Machine other);
  void deliver(Process& process, Packet packet);
  void record(Process& process, const Membership::Event& event, Time when);
  void ping(size_t index);
  void report_flows();
  bool has_exited(const Endpoint& endpoint) const { return processes[endpoint.pid].dead; }

  Dice& dice_;
  Duration failure_timeout_;
  std::vector<Endpoint> endpoints_;
  OneSideJudge one_side_{processes, violations, failure_timeout_};
  Time now_{1h};
  std::priority_queue<Scheduled, std::vector<Scheduled>, std::greater<>> queue_;
  std::vector<Event> events_;
  std::vector<size_t> spare_;  // places there
  std::unordered_map<uint64_t, Time> warm_from_;
  std::vector<DataFlow> flows_;
};

}  // namespace halyard::sim
