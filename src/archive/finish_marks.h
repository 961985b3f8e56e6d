// A job that ends with 0, or only doubts a file, marks its checkpoints as finished, by empty files at the top of their
// directory. A part names the job that saved it. So one mark stands for all that a job has saved, and another for each
// checkpoint of an earlier job that it has gone on from. Marks are only ever added, so none can be half changed.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/ids.h"

namespace halyard::archive {

using FinishMarks = std::set<std::string>;

// With no `object` it stands for all the job's.
std::string finish_mark(JobId saver, uint64_t object = 0);
bool is_marked_finished(const FinishMarks& marks, JobId saver, uint64_t object);

// There are none if the directory cannot be read.
FinishMarks read_finish_marks(const std::filesystem::path& directory);
// Returns a warning if it fails, unless the directory has been removed.
std::string write_finish_marks(const std::filesystem::path& directory, const FinishMarks& marks);

}  // namespace halyard::archive
