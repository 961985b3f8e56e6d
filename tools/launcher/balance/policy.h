// Decides whether some hosts should be moved to spares, or the ranks be given other blocks, and afterwards whether that
// helped. It has no I/O and no clock.
//
// In a lock-step job the others wait for a host that has more work just as they wait for one with a slow machine. So a
// host is moved only if it holds the job back and its machine also delivers less than the others' do, or if the job has
// slowed down since its traffic began to go through a relay. See journal/slow-hosts.md. Other blocks help with both,
// but may change a sum's last bits, so they are the second choice.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/ids.h"
#include "launcher/balance/host_load.h"
#include "launcher/balance/imbalance.h"
#include "launcher/balance/thresholds.h"

namespace halyard::launcher::balance {

// Of a sample of the hosts, which must not be empty.
TypicalLoad typical_load(const std::map<HostIndex, HostLoad>& loads);
// Whether the machine is slow enough to be replaced, if its host also holds the job back.
bool is_slow_machine(const HostLoad& load, const TypicalLoad& typical);

// Two hosts whose traffic goes through a relay.
using Cut = std::array<HostIndex, 2>;

struct Window {
  std::map<HostIndex, HostLoad> loads;  // these include all slow machines
  TypicalLoad typical;
  bool has_every_host = false;
  std::set<Cut> cuts;
  size_t spares = 0;
  Duration start_up{};  // what this incarnation took to make its first step
  Duration span = kWindow;
  std::map<HostIndex, HostWork> work;  // empty unless the job may be given other blocks
};

struct Move {
  std::vector<HostIndex> hosts;  // that yield to spares
  double gain = 0;               // the steps that it should add, as a share of those made now
  std::string reason;
  std::optional<record::Shape> shape;  // in place of hosts
  HALYARD_FIELDS(hosts, gain, reason, shape)
};

class Policy {
 public:
  // For each window in which the job ran throughout. Returns the gain of the last move, once that is known.
  std::optional<double> note_pace(double steps_per_second);
  std::optional<Move> review(const Window& window);
  // Why the latest review has given the job no other blocks.
  const Stay& stay() const { return stay_; }
  // Every keeper is told of a move, since the one that chose it may be moved itself.
  void expect(const Move& move) { expected_ = move; }
  // The index has passed to another machine.
  void note_new_machine(HostIndex host);
  // The job's first shape, and each later one, whoever has asked for it.
  void note_shape(const record::Shape& shape);
  // The shape of the expected move will not come, or has failed to start. A lack of hosts says nothing about it.
  void note_refusal(bool lacks_hosts);
  // What a move like the latest must now be expected to gain, if that one was in vain.
  std::optional<double> raised_bar() const { return raised_bar_; }

 private:
  struct History {
    std::bitset<kRecentWindows> wanted;  // whether a move included it; the latest window is bit 0
    Duration lost{};                     // for want of those moves
  };
  struct Trial {
    double pace_before = 0;
    double expected_gain = 0;
    std::optional<record::Shape> former;  // if the move was to another shape
  };

  double pace() const;
  std::optional<Move> move_to_spares(const Window& window);
  std::optional<Move> move_to_other_blocks(const Window& window);
  std::optional<double> judge_shape(Trial trial, double gain);
  std::optional<Move> move_of_slow_machines(const Window& window) const;
  std::optional<Move> move_of_cut_hosts(const Window& window) const;

  std::map<HostIndex, History> hosts_;
  std::deque<double> paces_;  // of the latest windows since a move
  double unrelayed_pace_ = 0;
  double least_gain_ = kLeastGain;
  std::optional<Move> expected_;
  std::optional<Trial> trial_;
  std::optional<double> raised_bar_;

  record::Shape shape_;
  Rank usual_ranks_ = 1;  // of a host, in the latest shape that was not chosen here
  Imbalance imbalance_;
  std::optional<Move> way_back_;
  std::optional<double> pace_given_up_;  // by going back, until it is known whether that was right
  Stay stay_;
};

}  // namespace halyard::launcher::balance
