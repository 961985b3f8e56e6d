#include <gtest/gtest.h>

#include "launcher/store/context.h"

namespace halyard::launcher::store {
namespace {

TEST(Bundles, JoinWhatGoesTheSameWayInOrderAndStayShort) {
  Context context;
  for (uint64_t first = 0; first < 8; ++first) {
    for (const Token to : {1, 2}) context.send(to, Piece{.first = first, .bytes = Bytes(100 * kKiB)});
    context.send(1, Acknowledgement{.blocks = first});
  }
  const std::vector<Outgoing> bundles = bundle(context.outbox);
  EXPECT_EQ(bundles.size(), 5U);
  std::map<std::pair<Token, Channel>, uint64_t> counts;
  for (const auto& [to, channel, message, goes_alone] : bundles) {
    for (const Body& body : unbundle(message))
      EXPECT_EQ(channel == Channel::kShards ? std::get<Piece>(body).first : std::get<Acknowledgement>(body).blocks,
                (counts[{to, channel}]++));
    EXPECT_THROW(unbundle(Bytes(message.begin(), message.end() - 1)), Error);
  }
  for (const auto& [way, count] : counts) EXPECT_EQ(count, 8U);
}

TEST(Bundles, JoinNothingForALinkThatHasJustDamagedSomething) {
  Context context;
  context.damage.note(1, context.now);
  for (const Token to : {1, 1, 2, 2}) context.send(to, Piece{});
  EXPECT_EQ(bundle(std::exchange(context.outbox, {})).size(), 3U);
  context.now += 1min;
  for (const Token to : {1, 1, 2, 2}) context.send(to, Piece{});
  EXPECT_EQ(bundle(context.outbox).size(), 2U);
}

}  // namespace
}  // namespace halyard::launcher::store
