// Keeps what the ranks want marked as finished until the job has ended with 0. See archive/finish_marks.h.
#pragma once

#include <map>

#include "archive/finish_marks.h"
#include "base/handles.h"
#include "bootstrap/store_protocol.h"
#include "launcher/record/record.h"

namespace halyard::launcher::store {

// Answers StoreRequest::Kind::kIsFinished. It reads the `disk`, if there is one, since a host that leaves may just have
// handed a mark on.
StoreAnswer look_for_finish_mark(const std::filesystem::path& disk, const StoreRequest& asked);

class FinishNotes {
 public:
  // `disk` is --checkpoint-dir, or empty.
  explicit FinishNotes(std::filesystem::path disk) : disk_(std::move(disk)) {}

  void follow(const record::Record& record) { job_ = record.job, has_tasks_ = record.tasks.count > 0; }
  // Answers StoreRequest::Kind::kMarkAtEnd, and kIsFinished if an earlier program of the job's script has finished that
  // work. `series` counts those programs.
  std::optional<StoreAnswer> serve(const StoreRequest& asked, const Fd& envelope, uint64_t series);
  // Returns warnings. It does not wait long for a disk.
  std::vector<std::string> write() const;

 private:
  std::filesystem::path disk_;
  std::map<std::filesystem::path, archive::FinishMarks> wanted_;
  std::map<uint64_t, archive::FinishMarks> by_series_;
  JobId job_ = 0;
  bool has_tasks_ = false;  // a done task's files leave the disk
};

}  // namespace halyard::launcher::store
