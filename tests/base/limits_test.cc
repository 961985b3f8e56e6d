#include "base/limits.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace halyard {
namespace {

class CpuQuota : public testing::Test {
 protected:
  CpuQuota() { EXPECT_NE(mkdtemp(root.data()), nullptr); }
  ~CpuQuota() override { std::filesystem::remove_all(root); }

  void write(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories(std::filesystem::path(root + path).parent_path());
    std::ofstream(root + path) << text << "\n";
  }

  std::string root = testing::TempDir() + "halyard-quota-XXXXXX";
};

TEST_F(CpuQuota, IsAbsentWithoutControlGroupsOrWithoutALimit) {
  EXPECT_EQ(cpu_quota(root), std::nullopt);
  write("/proc/self/cgroup", "1:cpu:/\n0::/");
  write("/sys/fs/cgroup/cpu.max", "max 100000");
  write("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  write("/sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(cpu_quota(root), std::nullopt);
}

TEST_F(CpuQuota, IsTheLeastOfAGroupAndItsAncestorsInVersionTwo) {
  write("/proc/self/cgroup", "0::/pods/one:two/container");
  write("/sys/fs/cgroup/pods/cpu.max", "800000 100000");
  write("/sys/fs/cgroup/pods/one:two/cpu.max", "125000 50000");
  write("/sys/fs/cgroup/pods/one:two/container/cpu.max", "max 100000");
  EXPECT_EQ(cpu_quota(root), 2.5);
}

TEST_F(CpuQuota, IsFoundInVersionOneThoughTheContainerSeesTheHostsPath) {
  write("/proc/self/cgroup", "5:cpuset:/elsewhere\n3:cpu,cpuacct:/docker/abc");
  write("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000");
  write("/sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  write("/sys/fs/cgroup/cpu/elsewhere/cpu.cfs_quota_us", "1000");
  write("/sys/fs/cgroup/cpu/elsewhere/cpu.cfs_period_us", "100000");
  EXPECT_EQ(cpu_quota(root), 0.5);
}

}  // namespace
}  // namespace halyard
