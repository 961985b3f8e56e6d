// Starting and running under ulimit -v and ulimit -f, and what goes into a core file.
#include <sys/resource.h>

#include <fstream>
#include <regex>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr rlim_t kKiB = 1024;

void set_limit(int resource, rlim_t bytes) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(resource, &limit), 0);
  limit.rlim_cur = bytes;
  ASSERT_EQ(setrlimit(resource, &limit), 0);
}

uint64_t number_in_message(const char* pattern) {
  const std::string message = last_message();
  std::smatch found;
  EXPECT_TRUE(std::regex_search(message, found, std::regex(pattern))) << message;
  return std::stoull(found[1]);
}

// Every rank puts to every other, with a signal. Returns how many of their heaps this rank has mapped.
int exchange_with_everyone(int rank, int ranks) {
  auto* values = allocate<uint64_t>(ranks);
  auto* word = allocate<uint64_t>(1);
  const uint64_t own = 100 + rank;
  int mapped = 0;
  for (int peer = 0; peer < ranks; ++peer) {
    EXPECT_OK(halyard_put_signal(kDefault, &values[rank], &own, 8, word, 1, HALYARD_SIGNAL_ADD, peer));
    void* pointer = nullptr;
    EXPECT_OK(halyard_pointer_to(word, peer, &pointer));
    mapped += peer != rank && pointer != nullptr;
  }
  await(word, ranks);
  for (int peer = 0; peer < ranks; ++peer) EXPECT_EQ(values[peer], 100U + peer);
  return mapped;
}

TEST(Limits, AJobStartsWithItsDefaultsUnderLimitsOfAFewGigabytes) {
  ForkedJob job(4, "");
  job.run([](int rank) { EXPECT_EQ(exchange_with_everyone(rank, 4), 3); },
          [](int) {
            set_limit(RLIMIT_AS, 4'000'000 * kKiB);
            set_limit(RLIMIT_FSIZE, 1'000'000 * kKiB);
          });
}

TEST(Limits, PeersWhoseHeapsDoNotFitInTheAddressSpaceAreReachedByFrames) {
  ForkedJob job(5, "HALYARD_HEAP_SIZE=1GiB");
  job.run(
      [](int rank) {
        EXPECT_LT(exchange_with_everyone(rank, 5), 4);
        const std::vector<char> still_has_room(size_t{64} << 20);
      },
      [](int) { set_limit(RLIMIT_AS, 4'000'000 * kKiB); });
}

TEST(Limits, AHeapThatPassesOneIsRefusedWithTheValueThatWouldDo) {
  for (const auto& limit : {std::pair{RLIMIT_FSIZE, "ulimit -f to (\\d+) KiB"},
                            std::pair{RLIMIT_AS, "ulimit -v to more than (\\d+) KiB"}}) {
    in_a_fresh_process("HALYARD_HEAP_SIZE=8GiB HALYARD_ARENA_SIZE=1GiB", [&] {
      set_limit(limit.first, 4'000'000 * kKiB);
      ASSERT_STATUS(halyard_init(nullptr), HALYARD_NO_RESOURCES);
      EXPECT_THAT(last_message(), testing::HasSubstr("HALYARD_HEAP_SIZE (8192 MiB)"));
      set_limit(limit.first, (number_in_message(limit.second) + (limit.first == RLIMIT_AS ? 1024 : 0)) * kKiB);
      ASSERT_OK(halyard_init(nullptr));
      ASSERT_OK(halyard_finalize());
    });
  }
}

TEST(Limits, AFullArenaIsAnErrorThatNamesItsSetting) {
  in_a_fresh_process("HALYARD_ARENA_SIZE=4KiB", [] {
    ASSERT_STATUS(halyard_init(nullptr), HALYARD_NO_RESOURCES);
    setenv("HALYARD_ARENA_SIZE", (std::to_string(number_in_message("HALYARD_ARENA_SIZE to (\\d+)MiB")) + "MiB").c_str(),
           1);
    ASSERT_OK(halyard_init(nullptr));
    ASSERT_OK(halyard_finalize());
  });
}

// The kernel shows "dd" among the flags of a mapping that it leaves out of core files.
bool is_dumped(const void* memory) {
  const auto address = reinterpret_cast<uintptr_t>(memory);
  std::ifstream smaps("/proc/self/smaps");
  bool inside = false;
  for (std::string line; std::getline(smaps, line);) {
    if (uintptr_t begin = 0, end = 0; std::sscanf(line.c_str(), "%lx-%lx ", &begin, &end) == 2)
      inside = begin <= address && address < end;
    if (inside && line.starts_with("VmFlags:")) return line.find(" dd") == std::string::npos;
  }
  ADD_FAILURE() << "no mapping holds the address";
  return false;
}

TEST(Limits, OnlyTheAllocatedPartOfTheHeapIsDumpedAndOnlyOnRequest) {
  for (const bool dump : {false, true}) {
    in_a_fresh_process(dump ? "HALYARD_DUMP_HEAP=on" : "", [&] {
      ASSERT_OK(halyard_init(nullptr));
      constexpr size_t kBytes = 100'001;
      const char* block = allocate<char>(kBytes);
      EXPECT_EQ(is_dumped(block), dump);
      EXPECT_EQ(is_dumped(block + kBytes - 1), dump);
      EXPECT_FALSE(is_dumped(block + 2 * kBytes));
      ASSERT_OK(halyard_finalize());
    });
  }
}

}  // namespace
}  // namespace halyard::test
