// For tests that every rank of a job runs together. Their main has called halyard_init, and will call halyard_finalize.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "halyard.h"

namespace halyard::test {

int my_rank();
int job_size();
// For a test that has broken the world's group. Every handle and allocation goes.
void begin_another_job();

inline std::string last_message() { return halyard_last_error()->message; }

inline testing::AssertionResult has_status(halyard_status actual, halyard_status expected) {
  if (actual == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "expected '" << halyard_status_name(expected) << "', but got '"
                                     << halyard_status_name(actual) << "'; the last error is: " << last_message();
}

}  // namespace halyard::test

#define EXPECT_STATUS(call, status) EXPECT_TRUE(::halyard::test::has_status(call, status))
#define ASSERT_STATUS(call, status) ASSERT_TRUE(::halyard::test::has_status(call, status))
#define EXPECT_OK(call) EXPECT_STATUS(call, HALYARD_OK)
#define ASSERT_OK(call) ASSERT_STATUS(call, HALYARD_OK)
