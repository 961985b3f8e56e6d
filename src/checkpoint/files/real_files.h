// The file system, as the history of the undeclared files asks about it.
#pragma once

#include "checkpoint/files/file_history.h"

namespace halyard::checkpoint {

// This machine's clock is asked only about this machine's own disks.
class RealFiles : public FileSystem {
 public:
  Stamp stamp_of(const std::string& name) override { return Stamp::of(facts_of_file(name)); }
  uint64_t digest_of(const std::string& name) override;
  bool is_settled(const std::string& name, const Stamp& stamp, int64_t seen_at, int64_t at) override;
  bool is_older_than(const std::string& name, const Stamp& stamp, const WorkStart& start) override;
  uint64_t machine_of(const std::string& name) override;
  bool is_elsewhere(const WatchNote& note, const Stamp& found) override;
  uint64_t own_folder() override { return own_folder_; }
  int64_t steady_time() override;

 private:
  const uint64_t own_folder_ = facts_of_file(".").st_ino;
  std::map<std::string, uint64_t> machines_;  // by folder
};

// It asks once for each folder.
class Disks {
 public:
  Disk of(const std::string& name);

 private:
  std::map<std::string, Disk> by_folder_;
};

// In nanoseconds, by the clock that dates this machine's files.
int64_t file_time();
// It stands for this machine's steady clock.
uint64_t number_of_boot();

}  // namespace halyard::checkpoint
