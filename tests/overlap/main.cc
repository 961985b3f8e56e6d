// overlap_sim WEATHER FIRST-SEED SEEDS [HOSTS [TIMEOUT-MS]]. It fails if old ranks run when new ones may begin. A run
// of one seed is traced.
#include <fmt/format.h>

#include "overlap/site.h"

namespace halyard::sim {
namespace {

using Readiness = record::WorldReport::Readiness;

class Trial {
 public:
  Trial(Dice& dice, int hosts, Duration timeout, bool traces)
      : dice_(dice), timeout_(timeout), site_(dice, hosts, dice.between(hosts, 2 * hosts), timeout, traces) {
    site_.odds_of_exit = dice.one_of<double>({0, 0.5, 1, 1});
    if (dice.chance(0.3)) site_.conditions = {.loss = dice.between(0, 10) / 100.0, .jitter = dice.up_to(20ms)};
  }

  // Each returns how long after its last fault the next incarnation worked, if it did.

  // One host falls silent, in a job whose programs exit at their errors.
  std::optional<Duration> cut() { return cut_off(1); }
  std::optional<Duration> together() { return cut_off(std::max<size_t>(2, site_.hosts().size() / 9)); }

  // Drains leave the ranks on few hosts, and spares then take most of the votes.
  std::optional<Duration> guests() {
    settle(0);
    for (int drains = dice_.between(1, int(site_.hosts().size()) - 1); drains > 0; --drains) {
      Host& leaver = victim("drain");
      leaver.report.drains.push_back({dice_.word(), leaver.token});
      site_.run_until([&] { return !leaver.is_on && site_.all_work(); }, 20s);
    }
    site_.readiness = Readiness::kUnsaved;
    for (int spares = dice_.between(2, 6); spares > 0; --spares) site_.add_spare();
    site_.run_for(dice_.chance(0.5) ? dice_.up_to(300ms) : 2s);
    if (dice_.chance(0.4)) return strike_often();
    split(site_.world().hosts(), Site::kAll);
    return recover();
  }

  // A host is cut off, and returns for a moment, of which one observer hears nothing.
  std::optional<Duration> flicker() {
    settle(1);
    Host& lost = victim("cut off");
    site_.isolate(lost, Site::kAll);
    site_.run_for(share(60, 110));
    Host& deaf = victim("deafen");
    site_.isolate(lost, Site::kLaunchers);
    site_.isolate(deaf, Site::kAll);
    site_.run_for(share(5, 40));
    site_.isolate(lost, Site::kAll);
    site_.run_for(share(0, 10));
    if (dice_.chance(0.7)) site_.kill_a_rank(deaf);
    site_.run_for(share(0, 5));
    site_.isolate(deaf, Site::kNothing);
    site_.isolate(lost, Site::kAll);
    return recover();
  }

  // Ranks are cut off, and their launchers never hear that from them.
  std::optional<Duration> mute() {
    settle(dice_.between(1, 3));
    const std::vector<Token> hosts = site_.world().hosts();
    std::vector<Token> side;
    for (const int place : dice_.some(dice_.between(1, int(hosts.size())), int(hosts.size())))
      side.push_back(hosts[place]);
    split(side, Site::kAll);
    site_.run_for(share(0, 100));
    for (const Token token : side) site_.mute_ranks(site_.host(token), dice_.chance(0.5));
    return dice_.chance(0.5) ? strike_often() : recover();
  }

  std::optional<Duration> storm() {
    settle(dice_.between(0, int(site_.hosts().size())));
    if (dice_.chance(0.3)) site_.finalize_at = site_.now() + share(0, 200);
    return strike_often();
  }

 private:
  Duration share(int least, int most) { return dice_.between(timeout_ / 100 * least, timeout_ / 100 * most); }

  Host& victim(std::string_view what) {
    Host& chosen = site_.host(dice_.one_of(site_.world().hosts()));
    site_.trace(what, chosen);
    return chosen;
  }

  void settle(int spares) {
    for (int count = 0; count < spares; ++count) site_.add_spare();
    if (!site_.run_until([&] { return site_.all_work(); }, 20s)) throw std::logic_error("the job does not start");
    site_.run_for(dice_.up_to(2s));
  }

  std::optional<Duration> cut_off(size_t count) {
    site_.odds_of_exit = 1;
    site_.conditions = {};
    settle(1);
    site_.run_for(1s);
    for (const int number : dice_.some(int(count), int(site_.hosts().size()) - 1)) {
      site_.run_for(dice_.up_to(200ms / count));
      site_.isolate(site_.hosts()[number], Site::kAll);
    }
    return recover();
  }

  void split(const std::vector<Token>& side, Site::Loss loss) {
    const int ways = dice_.one_of<int>({1, 2, 3, 3, 3, 3});
    for (const Token token : side) {
      site_.trace(fmt::format("split off, losing {} in ways {}", int(loss), ways), site_.host(token));
      for (const Host& other : site_.hosts()) {
        if (std::ranges::count(side, other.token) > 0) continue;
        if (ways & 1) site_.cut(site_.host(token), other, loss);
        if (ways & 2) site_.cut(other, site_.host(token), loss);
      }
    }
  }

  std::optional<Duration> strike_often() {
    for (int faults = dice_.between(1, 10); faults > 0; --faults) {
      site_.run_for(dice_.chance(0.3) ? share(0, 10) : share(0, 130));
      strike();
    }
    return recover();
  }

  void strike() {
    const auto loss = dice_.one_of<Site::Loss>({Site::kAll, Site::kAll, Site::kLaunchers, Site::kHeartbeats});
    const std::vector<Token> hosts = site_.world().hosts();
    switch (dice_.between(0, 11)) {
      case 0:
        return site_.switch_off(victim("switch off"));
      case 1:
        return site_.pause(victim("pause"), share(0, 300));
      case 2:
        return site_.stop_launcher(victim("stop the launcher"), share(0, 1000));
      case 3:
      case 4:
        return site_.kill_a_rank(victim("kill a rank"));
      case 5:
        return site_.isolate(victim("bring back"), dice_.chance(0.7) ? Site::kLaunchers : Site::kNothing);
      case 6:
        for (int pairs = dice_.between(1, int(hosts.size())); pairs > 0; --pairs) {
          const Host& from = victim("cut from");
          site_.cut(from, victim("to"), loss);
        }
        return;
      case 7:
      case 8: {
        std::vector<Token> side;
        for (const int place : dice_.some(dice_.between(1, int(hosts.size())), int(hosts.size())))
          side.push_back(hosts[place]);
        return split(side, loss);
      }
      default:
        return split({victim("cut off").token}, loss);
    }
  }

  // The faults stay for as long as any wait lasts. If the job has not gone on by then, they heal.
  std::optional<Duration> recover() {
    const Time start = site_.now();
    const auto has_gone_on = [&, before = site_.world().incarnation] {
      return site_.record().ending || (site_.world().incarnation > before && site_.all_work());
    };
    if (site_.run_until(has_gone_on, 20s + 6 * timeout_)) return site_.now() - start;
    site_.heal();
    site_.run_until(has_gone_on, 3s + 2 * timeout_);
    return std::nullopt;
  }

  Dice& dice_;
  const Duration timeout_;
  Site site_;
};

const std::map<std::string, std::optional<Duration> (Trial::*)()> kWeathers{
    {"cut", &Trial::cut},         {"together", &Trial::together}, {"guests", &Trial::guests},
    {"flicker", &Trial::flicker}, {"mute", &Trial::mute},         {"storm", &Trial::storm}};

std::optional<Duration> run_trial(const std::string& weather, uint64_t seed, int hosts, Duration timeout, bool traces) {
  Dice dice(seed);
  if (hosts == 0) hosts = dice.chance(0.1) ? dice.between(9, 20) : dice.between(2, 6);
  if (timeout == 0s)
    timeout = dice.chance(0.7) ? 2s : dice.chance(0.7) ? dice.between(500ms, 6s) : dice.up_to(34s) + 6s;
  Trial trial(dice, hosts, timeout, traces);
  if (traces) fmt::print("{} hosts, a timeout of {:.3f} s\n", hosts, in_seconds(timeout));
  return (trial.*kWeathers.at(weather))();
}

}  // namespace
}  // namespace halyard::sim

int main(int count, char** words) {
  using namespace halyard;
  if (count < 4 || count > 6 || !sim::kWeathers.contains(words[1])) {
    fmt::print(stderr,
               "usage: overlap_sim cut|together|guests|flicker|mute|storm FIRST-SEED SEEDS [HOSTS [TIMEOUT-MS]]\n");
    return 2;
  }
  const uint64_t first = std::stoull(words[2]);
  const uint64_t seeds = std::stoull(words[3]);
  const int hosts = count > 4 ? std::stoi(words[4]) : 0;
  const Duration timeout = std::chrono::milliseconds(count > 5 ? std::stoi(words[5]) : 0);
  std::vector<double> waits;
  uint64_t violations = 0;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    try {
      if (const auto wait = sim::run_trial(words[1], seed, hosts, timeout, seeds == 1))
        waits.push_back(in_seconds(*wait));
    } catch (const std::exception& broken) {
      fmt::print("seed {}: {}\n", seed, broken.what());
      violations += 1;
    }
  }
  std::ranges::sort(waits);
  fmt::print("{} seeds, {} violations; {} went on", seeds, violations, waits.size());
  if (!waits.empty())
    fmt::print(", after {:.2f} s at the median and {:.2f} s at most", waits[waits.size() / 2], waits.back());
  fmt::print("\n");
  return violations == 0 && !waits.empty() ? 0 : 1;
}
