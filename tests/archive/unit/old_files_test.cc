#include "archive/old_files.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace halyard::archive {
namespace {

TEST(OldFiles, AnInnerLoopDoesNotStartAfreshBesideItsFilesOfFormat1) {
  const std::filesystem::path old = OLD_FILES;
  EXPECT_THROW(refuse_old_files(old / "format-1/plain", "group-0.step-3", 0), Error);
  EXPECT_NO_THROW(refuse_old_files(old / "format-1/plain", "other.step-3", 0));
  EXPECT_NO_THROW(refuse_old_files(old / "format-2/plain", "group-0.step-3", 0));  // those are the outer loop's
  EXPECT_THROW(refuse_old_files(old / "format-2/plain", "group-0.step-3", 0, false), Error);
}

}  // namespace
}  // namespace halyard::archive
