#include "link/source_copies.h"

#include <gtest/gtest.h>

#include "link/contract_checker.h"

namespace halyard::sim {
namespace {

TEST(SourceCopies, OfOneSourceAreSharedHoweverMuchOfItEachPeerHasBeenSent) {
  const ByteView source = noise().first(3 * SourceCopies::kSlice + 5);
  SourceCopies copies;
  const auto copy = [&](size_t unsent) {
    std::shared_ptr<const std::byte> made;
    while (!made) made = copies.advance(source, unsent);
    EXPECT_TRUE(std::ranges::equal(ByteView(made.get(), unsent), source.last(unsent)));
    return made.get() + unsent;
  };
  const std::byte* end = copy(SourceCopies::kSlice + 1);
  EXPECT_EQ(copy(source.size()), end);
  EXPECT_EQ(copy(7), end);
}

TEST(SourceCopies, OfOnePayloadAreSharedByItsFragmentsUntilTheLastIsGone) {
  const ByteView payload = noise().first(64 * kKiB);
  PooledBuffer last;
  {
    SourceCopies copies;
    const PooledBuffer first = copies.share(payload);
    last = copies.share(payload);
    EXPECT_EQ(first.get(), last.get());
  }
  EXPECT_NE(last.get(), payload.data());
  EXPECT_TRUE(std::ranges::equal(ByteView(last.get(), payload.size()), payload));
}

}  // namespace
}  // namespace halyard::sim
