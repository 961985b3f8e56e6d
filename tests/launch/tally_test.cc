// Holds Tally to a model, for every order of the things that can befall a host's ranks.
#include "launcher/world/tally.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

namespace halyard::launcher {
namespace {

using Check = Tally::Check;
using Result = Tally::Result;
using enum RankFacts::Status;

// How one rank ends, with what a user would say of that.
struct Story {
  const char* name;
  RankFacts facts;
  bool is_success;           // with no notice, and no abort
  bool may_be_for_a_notice;  // that only its launcher is known to have had
  bool fits_abort_with_0;    // by itself or by another rank
  bool is_awaited_after_abort = false;
};

const std::vector<Story> kStories{
    {"a plain command", {}, true, false, true},
    {"finalizes", {.keeps_checkpoints = true, .has_finalized = true}, true, false, true},
    {"ends its loop, and does not finalize", {.keeps_checkpoints = true}, true, true, true},
    {"finalizes in its loop",
     {.keeps_checkpoints = true, .has_open_loop = true, .has_finalized = true},
     true,
     true,
     true},
    {"exits in its loop", {.keeps_checkpoints = true, .has_open_loop = true}, false, true, true},
    {"fails", {.status = kError}, false, false, true},
    {"is killed", {.status = kSignal}, false, false, true},
    {"dies behind tee", {.has_hidden_failure = true, .is_wrapped = true}, false, false, true},
    {"is evicted", {.is_out_of_job = true}, false, false, true},
    {"leaves MPI open", {.is_mpi_unfinished = true}, false, false, true},
    {"runs alone", {.ran_alone = true}, false, false, true},
    {"loses its compressor", {.was_cut_short = true, .has_finalized = true}, false, false, true},
    {"aborts in its loop", {.has_open_loop = true, .has_aborted_with_0 = true}, false, true, true, true},
    {"aborts, and returns 5", {.status = kError, .has_aborted_with_0 = true}, false, false, true, true},
    {"aborts, and is killed in an exit handler",
     {.status = kSignal, .has_aborted_with_0 = true},
     false,
     false,
     false,
     true},
    {"aborts, and is killed in MPI_Finalize",
     {.status = kSignal, .is_mpi_unfinished = true, .has_aborted_with_0 = true},
     false,
     false,
     true,
     true},
    {"aborts, and its script fails",
     {.status = kError, .has_aborted_with_0 = true, .is_wrapped = true},
     false,
     false,
     false,
     true},
    {"aborts, and loses its compressor",
     {.was_cut_short = true, .has_aborted_with_0 = true, .is_wrapped = true},
     false,
     false,
     false,
     true},
    {"its script stores the result", {.is_wrapped = true, .has_outlived_program = true}, true, false, true, true},
    {"its script is killed",
     {.status = kSignal, .is_wrapped = true, .has_outlived_program = true},
     false,
     false,
     false,
     true},
    {"its next program dies",
     {.has_hidden_failure = true, .is_wrapped = true, .has_outlived_program = true},
     false,
     false,
     false,
     true},
};

enum Event { kExitOfFirst, kExitOfSecond, kNotice, kNoticePassedOn, kClosingForFailure, kClosingForAbort };
using History = std::vector<Event>;
using Pair = std::array<const Story*, 2>;

// It looks at the whole history at once, where Tally is told one event at a time.
bool are_done_by_model(const History& history, const Pair& stories) {
  const auto place = [&](Event event) { return std::ranges::find(history, event) - history.begin(); };
  const auto end = std::ssize(history);
  if (place(kExitOfFirst) == end || place(kExitOfSecond) == end) return false;
  if (place(kClosingForFailure) < place(kClosingForAbort)) return false;
  return std::ranges::all_of(std::array{kExitOfFirst, kExitOfSecond}, [&](Event exit) {
    const Story& story = *stories.at(exit);
    const bool was_signalled = place(kNoticePassedOn) < place(exit);
    if (place(kClosingForAbort) < end)
      return story.fits_abort_with_0 && !(was_signalled && story.is_awaited_after_abort);
    return story.is_success && !was_signalled && !(story.may_be_for_a_notice && place(kNotice) < place(exit));
  });
}

void tell(Tally& tally, Event event, const Pair& stories) {
  if (event <= kExitOfSecond) tally.on_exit(event, stories.at(event)->facts);
  if (event == kNotice) tally.on_notice();
  if (event == kNoticePassedOn) tally.on_notice_passed_on();
  if (event >= kClosingForFailure) tally.on_closed(event == kClosingForAbort);
}

// Returns in how many of the histories that begin so the work is done.
size_t explore(const Tally& tally, History& history, const Pair& stories) {
  const bool has_processes = std::ranges::count_if(history, [](Event each) { return each <= kExitOfSecond; }) < 2;
  const bool are_done = are_done_by_model(history, stories);
  constexpr std::array kChecks{Check::kPending, Check::kPassed, Check::kFailed};
  for (const Check output : kChecks) {
    for (const Check inputs : kChecks) {
      const Result result = tally.result(has_processes, output, inputs);
      const bool are_answered = output != Check::kPending && inputs != Check::kPending;
      const bool is_right =
          (result == Result::kDone) == (are_done && output == Check::kPassed && inputs == Check::kPassed);
      const bool hangs = result == Result::kPending && !has_processes && are_answered;
      if (is_right && !hangs) continue;
      ADD_FAILURE() << stories[0]->name << "; " << stories[1]->name << "; " << testing::PrintToString(history);
      return 0;
    }
  }
  size_t successes = are_done;
  for (const Event next :
       {kExitOfFirst, kExitOfSecond, kNotice, kNoticePassedOn, kClosingForFailure, kClosingForAbort}) {
    if (std::ranges::count(history, next) > 0 || testing::Test::HasFailure()) continue;
    Tally later = tally;
    tell(later, next, stories);
    history.push_back(next);
    successes += explore(later, history, stories);
    history.pop_back();
  }
  return successes;
}

TEST(Tally, AgreesWithTheModelAfterEveryHistoryAndLeavesNoneUndecided) {
  size_t successes = 0;
  for (const Story& first : kStories) {
    for (const Story& second : kStories) {
      History history;
      successes += explore(Tally(2), history, {&first, &second});
    }
  }
  EXPECT_GT(successes, 100'000u);
}

TEST(Tally, TakesNoAbortForSuccessThatMayBeForANotice) {
  for (const Story& story : kStories) {
    Tally tally(1);
    EXPECT_FALSE(tally.may_yield_to_notice(story.facts)) << story.name;
    tally.on_notice();
    EXPECT_EQ(tally.may_yield_to_notice(story.facts), story.may_be_for_a_notice) << story.name;
    tally.on_notice_passed_on();
    EXPECT_TRUE(tally.may_yield_to_notice(story.facts)) << story.name;
  }
}

}  // namespace
}  // namespace halyard::launcher
