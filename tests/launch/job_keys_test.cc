#include "launcher/job_keys.h"

#include <gtest/gtest.h>

namespace halyard::launcher {
namespace {

JobKey key(uint32_t program_build, uint32_t program_place, uint32_t libraries_build, uint32_t libraries_place) {
  return {.parts = {1, program_build, program_place, libraries_build, libraries_place}};
}

JobKeys after(std::initializer_list<std::vector<JobKey>> jobs) {
  JobKeys keys;
  for (const std::vector<JobKey>& job : jobs) keys.begin_job(job, true);
  return keys;
}

TEST(JobKeys, OfAProgramOrALibraryThatWasBuiltAnewBetweenTwoJobsDoNotTellThemApart) {
  EXPECT_FALSE(after({{key(1, 1, 1, 1)}, {key(2, 2, 1, 1)}}).are_distinct());
  EXPECT_FALSE(after({{key(1, 1, 1, 1)}, {key(1, 1, 2, 2)}}).are_distinct());
  EXPECT_FALSE(after({{key(1, 1, 1, 1)}, {key(2, 3, 1, 1)}, {key(2, 2, 1, 1)}}).are_distinct());
}

TEST(JobKeys, OfHostsWithBuildsOfTheirOwnDo) {
  const JobKeys keys = after({{key(1, 1, 1, 1), key(2, 1, 2, 2)}, {key(1, 2, 1, 1), key(2, 3, 2, 2)}});
  EXPECT_TRUE(keys.is_for_present_job(key(2, 3, 2, 2)));
  EXPECT_FALSE(keys.is_for_present_job(key(2, 1, 2, 2)));
}

TEST(JobKeys, CountLibrariesOnlyIfTheProgramDoesNotTellTheJobsApart) {
  EXPECT_TRUE(after({{key(1, 1, 1, 1)}, {key(1, 2, 1, 1)}}).is_for_present_job(key(1, 2, 7, 7)));
  const JobKeys keys = after({{key(1, 1, 1, 1)}, {key(1, 1, 1, 2)}});
  EXPECT_TRUE(keys.is_for_present_job(key(1, 1, 1, 2)));
  EXPECT_FALSE(keys.is_for_present_job(key(1, 1, 1, 1)));
  EXPECT_FALSE(keys.is_for_present_job(key(1, 1, 7, 2)));
}

}  // namespace
}  // namespace halyard::launcher
