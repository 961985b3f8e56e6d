#include "checkpoint/files/saved_history.h"

#include <gtest/gtest.h>

#include <vector>

namespace halyard::checkpoint {
namespace {

std::string text_of(const std::vector<uint64_t>& words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint64_t)};
}

// A file that a life has appended to, word by word as 04cf411e saved it.
std::string history_of_first_layout() {
  std::vector<uint64_t> deeds(24);
  deeds.front() = 1 << 14;
  deeds.back() = 40;
  const std::string head = text_of({50, 0, 1, 7, 8, /* inputs */ 1, 11, 12, /* files */ 1, 3});
  return head + "u-1" + text_of({1, 100, 200, 300, 400, 0, 30, 40, 0, /* eras */ 1, 9, 1}) + text_of(deeds);
}

TEST(SavedHistory, OfTheFirstLayoutIsRead) {
  const SavedHistory saved = SavedHistory::decode(history_of_first_layout()).value();
  EXPECT_EQ(saved.tick, 50);
  EXPECT_EQ(saved.start.time, 8);
  EXPECT_EQ(saved.inputs.at(11), 12);
  EXPECT_TRUE(saved.thinned.contains(form_of_name("u-2")));
  const auto& [note, story] = saved.files.at("u-1");
  EXPECT_EQ(note.stamp.length, 200);
  EXPECT_EQ(story.at({9, 1}).marks, Deeds::kAppended);
  EXPECT_EQ(story.at({9, 1}).as_saved_tick, 40);
  EXPECT_EQ(SavedHistory::decode(saved.encode()).value().encode(), saved.encode());
}

TEST(SavedHistory, ThatIsCutShortIsNotRead) {
  std::string bytes = history_of_first_layout();
  bytes.pop_back();
  EXPECT_FALSE(SavedHistory::decode(bytes));
}

}  // namespace
}  // namespace halyard::checkpoint
