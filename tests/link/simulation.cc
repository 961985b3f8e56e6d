#include "link/simulation.h"

#include "link/program.h"

namespace halyard::sim {
namespace {

constexpr Duration kConnectPeriod = 20ms;
constexpr Duration kTimeToFinish = 120s;

class Simulation {
 public:
  Simulation(uint64_t seed, Variation variation)
      : world_(seed, first_sequence(seed)),
        programs_{{{world_, 0}, {world_, 1}}},
        tcp_(variation.tcp),
        relays_(variation.relays),
        congestion_(variation.congestion) {
    world_.closes_superseded_paths = variation.congestion;
    if (variation.congestion) world_.bytes_between_breaks = dice_.one_of<size_t>({30 * kKiB, 300 * kKiB, SIZE_MAX});
    world_.quiets_fail = variation.quiets_fail;
    world_.puts_are_strips = variation.strips;
    for (const int side : {0, 1}) world_.side(side).link().set_packet_bytes(variation.packet_bytes);
    world_.longest_read = dice_.one_of<size_t>({7, 100, 3000, 70'000, SIZE_MAX});
    world_.direct_chance = dice_.one_of({0.0, 0.5, 1.0});
    for (size_t paths = dice_.below(4); paths > 0; --paths) open_path();
  }

  void run(Totals& totals) {
    const Duration between_faults = dice_.one_of<Duration>({100us, 2ms, 30ms});
    for (size_t faults = dice_.one_of({0, 3, 20, 100}); faults > 0 && !finished(); --faults) {
      run_until(world_.now + dice_.up_to(between_faults));
      inject_fault();
    }
    stop_faults();
    run_until(world_.now + kTimeToFinish);
    if (!finished()) throw Violation("Progress: the programs did not finish, although the faults had stopped");

    // Whatever is still held up in a path now arrives, long after its buffer was last used.
    for_each_pipe([](Pipe& pipe) { pipe.stalled_until = {}; });
    world_.run_for(2s);
    world_.checker.check_untouched();
    for (const int side : {0, 1}) add_to(totals, world_.side(side).counters());
    totals.resumed += world_.side(0).resumed + world_.side(1).resumed;
  }

 private:
  // Most runs cross the point where sequence numbers wrap, or change sign.
  static Sequence first_sequence(uint64_t seed) {
    Dice dice(~seed);
    const auto edge = dice.one_of<Sequence>({0, 0, Sequence{1} << 63, Sequence{1} << 32});
    return edge - dice.below(dice.one_of({1, 10, 200}));
  }

  static void add_to(Totals& totals, const Counters& counters) {
    totals.fragments += counters.fragments_received.get();
    totals.retransmits += counters.retransmits.get();
    totals.hedges += counters.hedges.get();
    totals.duplicates += counters.duplicates.get();
    totals.held_fragments += counters.held_fragments.get();
  }

  template <typename Visit>
  void for_each_pipe(const Visit& visit) {
    for (PathId path = 0; path < kMaxPaths; ++path)
      for (const int from : {0, 1})
        if (world_.exists(path)) visit(world_.pipe(path, from));
  }

  bool finished() { return programs_[0].finished() && programs_[1].finished(); }

  void run_until(Time end) {
    Time wake = kNever;
    const auto next_wake = [&] { return std::min(programs_[0].due(), programs_[1].due()); };
    const auto advance = [&] {
      for (Program& program : programs_) program.advance();
      return finished() || next_wake() < wake;
    };
    while (advance(), !finished() && world_.now < end) {
      if (connect_at_ <= world_.now) {
        if (wants_path(0) || wants_path(1)) open_path();
        connect_at_ = world_.now + kConnectPeriod;
      }
      wake = std::min({end, connect_at_, next_wake()});
      world_.run(advance, wake);
    }
  }

  // The agent's rule: it opens a path only when its link has something in flight, and no path that works.
  bool wants_path(int side) {
    const Link& link = world_.side(side).link();
    return link.in_flight() && (link.paths().up().count() == 0 || link.recovery().needs_new_path());
  }

  void open_path() {
    PathModel model{.latency = dice_.one_of<Duration>({2us, 50us, 2ms}),
                    .capacity = dice_.one_of<size_t>({2 * kKiB, 100 * kKiB, 8 * kMiB})};
    if (tcp_) {
      model.tcp = {.mtu = dice_.one_of<size_t>({1500, 9000, 60'000}),
                   .loss = faults_stopped_ ? 0 : dice_.one_of({0.0, 0.01, 0.1}),
                   .bytes_per_second = dice_.one_of({0.0, 125e6})};
    } else if (impaired_) {
      model.jitter = dice_.one_of<Duration>({1ns, 100us, 5ms});
      model.drop = faults_stopped_ ? 0 : dice_.one_of({0.0, 0.01, 0.1, 0.5});
      model.duplicate = dice_.one_of({0.0, 0.01, 0.3});
    }
    model.relayed = relays_ && dice_.chance(0.75);
    world_.open(model, dice_.below(100));
  }

  void inject_fault() {
    const int side = static_cast<int>(dice_.below(2));
    const Duration span = dice_.up_to(dice_.one_of<Duration>({200us, 20ms, 500ms}));
    if (congestion_ && dice_.chance(0.2)) return congest(world_.side(side), span);
    if (dice_.chance(0.15)) return open_path();
    if (dice_.chance(0.1)) return void(world_.side(side).paused_until = world_.now + span);
    if (dice_.chance(0.1)) return void(world_.side(side).mailbox_full ^= true);

    PathId path = dice_.below(kMaxPaths);
    for (int tries = 0; tries < 8 && !world_.exists(path); ++tries) path = dice_.below(kMaxPaths);
    if (!world_.exists(path)) return;
    if (world_.pipe(path, side).model.relayed && dice_.chance(0.5)) return harm_relay(path, span);
    if (dice_.chance(0.3)) return world_.reset(path, side, span);
    const Time until = dice_.chance(0.25) ? kNever : world_.now + span;
    cut(path, side, until);
    if (dice_.chance(0.5)) cut(path, 1 - side, until);
  }

  // The evidence may be false, and a process may stay crowded for good.
  void congest(Process& process, Duration round_trip) {
    if (dice_.chance(0.5)) return process.link().congestion().on_slow_path(round_trip, world_.now);
    process.shared().crowded ^= true;
  }

  // It pauses for seconds, or stops for good. In that case its machine may close the connections, and lose what it
  // holds.
  void harm_relay(PathId path, Duration unnoticed_for) {
    const Time until = dice_.chance(0.5) ? kNever : world_.now + dice_.up_to(4s);
    for (const int from : {0, 1}) cut(path, from, until);
    if (until == kNever && dice_.chance(0.5)) world_.reset(path, static_cast<int>(dice_.below(2)), unnoticed_for);
  }

  void cut(PathId path, int from, Time until) {
    (tcp_ ? world_.tcp(path).lose_until[from] : world_.pipe(path, from).stalled_until) = until;
  }

  // Black holes stay: the links must find their way round them.
  void stop_faults() {
    faults_stopped_ = true;
    for_each_pipe([](Pipe& pipe) { pipe.model.drop = 0; });
    for (const int side : {0, 1}) world_.side(side).mailbox_full = false;
  }

  World world_;
  Dice& dice_ = world_.dice;
  std::array<Program, 2> programs_;
  bool tcp_;
  bool relays_;
  bool congestion_;
  bool impaired_ = dice_.chance(0.6);
  bool faults_stopped_ = false;
  Time connect_at_{};
};

}  // namespace

void simulate(uint64_t seed, Totals& totals, Variation variation) { Simulation(seed, variation).run(totals); }

}  // namespace halyard::sim
