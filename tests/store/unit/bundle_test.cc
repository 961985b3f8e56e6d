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

TEST(Bundles, APieceIsMadeInItsMessageAndKeepsIt) {
  Bytes part(9 * kBlockBytes + 5);
  for (size_t at = 0; at < part.size(); ++at) part[at] = static_cast<std::byte>(at % 251);
  const ByteView stripes = ByteView(part).subspan(4 * kBlockBytes);
  for (uint8_t index = 0; index < 6; ++index) {
    Context context{.config = {.self = 1}};
    const Piece piece{.label = {.shard = {4, index}, .part_bytes = part.size()}, .unchanged = 1, .changed = 2};
    for (const Token to : {1, 2, 2}) context.send(to, piece, stripes);
    std::vector<Body> bodies = unbundle(bundle(std::move(context.outbox)).at(0).message);
    bodies.push_back(context.to_self.at(0));
    context.to_self.clear();
    Bytes expected;
    encode_shard(piece.label.shard, stripes, expected);
    ASSERT_EQ(bodies.size(), 3U);
    for (const Body& body : bodies) {
      const auto& arrived = std::get<Piece>(body);
      ASSERT_NE(arrived.message, nullptr);
      EXPECT_TRUE(std::ranges::equal(arrived.bytes, expected));
    }
  }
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
