#include "launcher/store/chunk_pool.h"

#include <gtest/gtest.h>

namespace halyard::launcher::store {
namespace {

std::vector<Chunk> take_chunks(ChunkPool& pool, size_t count) {
  std::vector<Chunk> chunks(count);
  for (Chunk& chunk : chunks) chunk = pool.take();
  return chunks;
}

TEST(ChunkPool, GivesTheNextSaveWhatACommitHasFreedAndKeepsNothingAfterTheLast) {
  ChunkPool pool([] { return UINT64_MAX; });
  std::vector<Chunk> older = take_chunks(pool, 3), latest = take_chunks(pool, 3);
  for (const Chunk& chunk : older) chunk.get()[kChunkBytes - 1] = std::byte{7};
  older.clear();
  EXPECT_EQ(pool.spares(), 3U);
  older = std::exchange(latest, take_chunks(pool, 3));
  for (const Chunk& chunk : latest) EXPECT_EQ(chunk.get()[kChunkBytes - 1], std::byte{7});
  older.clear();
  latest.resize(1);
  EXPECT_EQ(pool.spares(), 1U);
  latest.clear();
  EXPECT_EQ(pool.spares(), 0U);
}

TEST(ChunkPool, KeepsNoSparesOnAHostWithLittleRoom) {
  ChunkPool pool([] { return 5 * kChunkBytes; });
  std::vector<Chunk> chunks = take_chunks(pool, 6);
  chunks.resize(3);
  EXPECT_EQ(pool.spares(), 0U);
}

TEST(ChunkPool, GivesUpItsSparesWhenAsked) {
  ChunkPool pool([] { return UINT64_MAX; });
  std::vector<Chunk> chunks = take_chunks(pool, 4);
  chunks.resize(2);
  EXPECT_TRUE(pool.drop_spares());
  EXPECT_FALSE(pool.drop_spares());
}

}  // namespace
}  // namespace halyard::launcher::store
