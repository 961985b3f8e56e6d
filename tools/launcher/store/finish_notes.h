// Keeps what the ranks want marked as finished until the job has ended with 0. See archive/finish_marks.h.
#pragma once

#include <map>

#include "archive/finish_marks.h"
#include "base/handles.h"
#include "bootstrap/store_protocol.h"
#include "launcher/record/record.h"

namespace halyard::launcher::store {

class FinishNotes {
 public:
  // `directory` is --checkpoint-dir, or empty. It may wait for the disk.
  explicit FinishNotes(const std::filesystem::path& directory);

  void follow(const record::Record& record) { job_ = record.job, has_tasks_ = record.tasks.count > 0; }
  // Answers StoreRequest::Kind::kIsFinished and kMarkAtEnd, and no other.
  std::optional<StoreAnswer> serve(const StoreRequest& asked, const Fd& envelope);
  // Returns warnings. It does not wait long for a disk.
  std::vector<std::string> write() const;

 private:
  std::filesystem::path disk_;
  archive::FinishMarks found_;  // there
  std::map<std::filesystem::path, archive::FinishMarks> wanted_;
  JobId job_ = 0;
  bool has_tasks_ = false;  // a done task's files leave the disk
};

}  // namespace halyard::launcher::store
