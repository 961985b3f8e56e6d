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
  for (const auto& [to, channel, message] : bundles) {
    for (const Body& body : unbundle(message))
      EXPECT_EQ(channel == Channel::kShards ? std::get<Piece>(body).first : std::get<Acknowledgement>(body).blocks,
                (counts[{to, channel}]++));
    EXPECT_THROW(unbundle(ByteView(message).first(message.size() - 1)), Error);
  }
  for (const auto& [way, count] : counts) EXPECT_EQ(count, 8U);
}

}  // namespace
}  // namespace halyard::launcher::store
