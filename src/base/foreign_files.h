// Opens descriptors of other processes through /proc. Root may do that to any process, and its owner can put anything
// at a descriptor, and change it at any moment. So what was opened is checked, and nothing else is ever really opened.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/function_ref.h"
#include "base/handles.h"

namespace halyard {

// Empty unless `path` leads to a file that make_memory_file made with that name. It cannot shrink, so it is safe to
// map.
Fd open_memory_file(const std::string& path, std::string_view name, Mapping::Access access);
// Empty unless `path` leads to a pipe with no name that belongs to `owner`. Writes to it do not block.
Fd open_pipe_for_writing(const std::string& path, uid_t owner);

// Calls `take` for each such file that the process has open, with its path, until it returns true.
void search_for_memory_file(pid_t pid, std::string_view name, Mapping::Access access,
                            FunctionRef<bool(const std::string& path, const Fd& file)> take);

std::string descriptor_path(pid_t pid, int descriptor);
// Whose word the file's contents are. Nobody, as -1, if it is not open.
uid_t owner_of(const Fd& file);

}  // namespace halyard
