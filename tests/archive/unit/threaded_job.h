// One incarnation of a job whose members are threads, on a real directory. A test can see, stall or fail each disk
// call.
#pragma once

#include <gmock/gmock.h>

#include <barrier>
#include <functional>
#include <set>

#include "archive/shared_directory.h"
#include "base/error.h"

namespace halyard::archive {

namespace fs = std::filesystem;

struct DiskCall {
  int member;
  std::string_view name;  // such as "openat"
  fs::path path;          // for readdir, of the entry that it has found
};
// Runs before the call, and returns 0 or the errno with which that is to fail. For readdir, an errno hides the entry.
using DiskHook = std::function<int(const DiskCall&)>;

class ThreadedJob {
 public:
  static constexpr size_t kStateBytes = 300;

  ThreadedJob(const fs::path& directory, uint64_t job, Incarnation incarnation = 0, int members = 3);

  // Each returns what every member got, and fails the test if they differ: "" or "step N", or "[STATUS] message".
  std::string open();
  std::string restore();  // it opens first if need be, and checks the state
  std::string save(uint64_t step);
  void release();

  SharedDirectory::Options options;
  DiskHook hook;
  Wish wish;

 private:
  class Member;
  std::string at_every_member(const std::function<std::string(Member&)>& work);

  std::barrier<> barrier_;
  std::vector<ByteView> offers_;
  std::vector<std::shared_ptr<Member>> members_;
  uint64_t count_ = 0;
  std::optional<Timeline> timeline_;
  Odometer odometer_;
};

testing::Matcher<std::string> Fails(halyard_status status, const std::string& pattern);

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest();
  ~DirectoryTest() override { fs::remove_all(scratch_); }

  // A job of its own saves these steps, and finishes.
  void save_steps(std::initializer_list<uint64_t> steps, int members = 3);
  std::string restored(int members = 3);
  // The files whose names end so.
  std::set<fs::path> files(std::string_view ending) const;
  fs::path file(std::string_view ending) const { return *files(ending).rbegin(); }

  fs::path scratch_;
  fs::path directory_;
  uint64_t jobs_ = 1000;
};

}  // namespace halyard::archive
