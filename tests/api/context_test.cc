#include "support/calls.h"

namespace halyard::test {
namespace {

TEST(Context, ThatHasBeenDestroyedIsRefusedThoughAnotherHasTakenItsPlace) {
  halyard_context destroyed = nullptr, later = nullptr;
  ASSERT_OK(halyard_context_create(&destroyed));
  ASSERT_OK(halyard_context_destroy(destroyed));
  EXPECT_STATUS(halyard_context_destroy(destroyed), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(halyard_context_create(&later));
  EXPECT_STATUS(halyard_context_destroy(destroyed), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_quiet(destroyed), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_put(destroyed, nullptr, nullptr, 0, 0), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_context_destroy(later));
}

}  // namespace
}  // namespace halyard::test
