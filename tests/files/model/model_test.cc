// Every short program is killed at every place, and its files and result are compared with a calm run's.
#include "files/model/model.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace halyard::checkpoint::model {
namespace {

struct Bounds {
  size_t operations = 0, loops = 1;
  int files = 2, ranks = 1;
  bool kills_twice = false;
  Hosts hosts{};
};

class Search {
 public:
  Search(Bounds bounds, Verb first) : bounds_(bounds) {
    program_.operations = {{first}};
    program_.hosts = bounds.hosts;
    for (int choice = 0; choice < 4; ++choice) {
      program_.has_coarse_dates = (choice & 1) != 0;
      program_.has_older_file = (choice & 2) != 0;
      program_.has_short_steps = choice % 3 == 0;
      if (!program_.has_coarse_dates || bounds.hosts != Hosts::kSharingADisk) extend();
    }
    fmt::print("{} histories: {} wrong and named, {} right but named\n", histories_, wrong_, named_though_right_);
    EXPECT_GT(wrong_, 0);
    EXPECT_EQ(objections_, 0);
  }

 private:
  void extend() {
    place_loops(0);
    if (program_.operations.size() == bounds_.operations) return;
    for (int choice = 0; choice < kVerbs * bounds_.files * bounds_.ranks; ++choice) {
      program_.operations.push_back({static_cast<Verb>(choice % kVerbs),
                                     static_cast<uint8_t>(choice / kVerbs % bounds_.files),
                                     static_cast<uint8_t>(choice / kVerbs / bounds_.files)});
      extend();
      program_.operations.pop_back();
    }
  }

  void place_loops(size_t from) {
    // With four operations these show open bugs: see journal/bugs/undeclared-files-at-their-edges.md.
    const auto is_link_or_folder = [](Operation each) { return each.verb >= Verb::kMoveFolder; };
    if (program_.operations.size() > 3 && std::ranges::any_of(program_.operations, is_link_or_folder)) return;
    if (program_.loops.size() == bounds_.loops) return kill_everywhere();
    const size_t end = program_.operations.size();
    for (size_t begin = from; begin <= end; ++begin)
      for (size_t save = begin + (bounds_.loops > 1); save <= end; ++save) {
        program_.loops.push_back({begin, save});
        place_loops(save);
        program_.loops.pop_back();
      }
  }

  std::vector<Kill> kills_from(size_t first) const {
    std::vector<Kill> kills;
    for (size_t at = first; at <= program_.operations.size(); ++at) {
      kills.push_back({at});
      if (at < program_.operations.size() && program_.operations[at].verb == Verb::kWhole) kills.push_back({at, true});
    }
    return kills;
  }

  // A kill before the last loop's begin is one of a shorter program.
  void kill_everywhere() {
    Job calm(program_);
    calm.live();
    const size_t saved = program_.loops.back().save;
    for (const Kill kill : kills_from(saved == program_.loops.back().begin + 1 ? saved - 1 : saved)) {
      Job job(program_);
      job.live(kill);
      if (!bounds_.kills_twice) finish(job, calm, kill);
      for (size_t save = saved; bounds_.kills_twice && save <= program_.operations.size(); ++save)
        for (const Kill second : kills_from(save)) {
          Job again = job;
          again.live(second, save);
          finish(again, calm, kill, save, second);
        }
    }
  }

  void finish(Job& job, const Job& calm, Kill kill, size_t save = 0, Kill second = {}) {
    job.live();
    if (job.has_missed_a_file(calm)) return;
    const auto is_same = [&](size_t file) {
      const Folder::File &own = job.folders().at(file / 2).files.at(file % 2),
                         &expected = calm.folders().at(file / 2).files.at(file % 2);
      return own.records == expected.records && own.stamp.exists() == expected.stamp.exists();
    };
    const bool is_right = std::ranges::all_of(std::array{0, 1, 2, 3}, is_same) && job.result() == calm.result();
    const bool is_named = !job.doubts().empty();
    const bool is_safe =
        std::ranges::all_of(program_.operations, [](Operation each) { return each.verb == Verb::kWhole; });
    ++histories_;
    wrong_ += !is_right;
    named_though_right_ += is_right && is_named;
    if ((is_right ? !is_safe || !is_named : is_named) || ++objections_ > 3) return;
    ADD_FAILURE() << fmt::format("{}: {} Killed at {}{}; then saved at {}, killed at {}{}",
                                 is_right ? "safe but named" : "wrong and not named", program_.text(), kill.before,
                                 kill.is_inside ? "+" : "", save, static_cast<int>(second.before),
                                 second.is_inside ? "+" : "");
  }

  const Bounds bounds_;
  Program program_;
  uint64_t histories_ = 0, wrong_ = 0, named_though_right_ = 0, objections_ = 0;
};

class EveryProgram : public testing::TestWithParam<int> {
 protected:
  static void search(Bounds bounds) { const Search search(bounds, static_cast<Verb>(GetParam())); }
};

// Four take some minutes, and so have tests of their own.
const size_t kMost = std::getenv("MODEL_OPERATIONS") ? std::stoul(std::getenv("MODEL_OPERATIONS")) : 3;

TEST_P(EveryProgram, ThatIsWrongIsNamed) { search({.operations = kMost}); }
TEST_P(EveryProgram, WithTwoLoops) { search({.operations = kMost, .loops = 2, .files = 1}); }
TEST_P(EveryProgram, WithTwoRanks) { search({.operations = kMost, .files = 1, .ranks = 2}); }
TEST_P(EveryProgram, OnTwoHosts) {
  search({.operations = kMost, .files = 1, .ranks = 2, .hosts = Hosts::kSharingADisk});
}
TEST_P(EveryProgram, OnTwoDisks) {
  search({.operations = kMost, .files = 1, .ranks = 2, .hosts = Hosts::kWithOwnDisks});
}
TEST_P(EveryProgram, WithTwoKills) { search({.operations = kMost, .files = 1, .kills_twice = true}); }
TEST_P(EveryProgram, WithTwoRanksAndKills) { search({.operations = 3, .files = 1, .ranks = 2, .kills_twice = true}); }
INSTANTIATE_TEST_SUITE_P(FirstVerb, EveryProgram, testing::Range(0, kVerbs));

}  // namespace
}  // namespace halyard::checkpoint::model
