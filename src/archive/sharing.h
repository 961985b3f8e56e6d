// Finds out whether a directory is shared. Each function throws HALYARD_NO_RESOURCES, with the cure, if it is not, and
// std::system_error if the system refuses.
#pragma once

#include "archive/shared_directory.h"

namespace halyard::archive {

// Whether the path is on a kind of file system that a machine keeps for itself. It does not throw.
bool is_of_a_local_kind(std::filesystem::path folder);
// Whether it is on a kind that only a server provides. Some are neither, such as FUSE. It does not throw.
bool is_of_a_network_kind(std::filesystem::path folder);

// Waits until this member sees a file that another has seen or made.
void await_file(const SharedDirectory::Options& options, const std::filesystem::path& file);

// For member 0, once every member has seen its claim. If they are all on one host of several, that has proved nothing,
// and the next job may put them on another machine. So on a file system of a local kind they need other evidence: a
// group on another host that uses the directory too, or the file `is-shared`, which records such evidence.
void require_sharing_beyond_the_group(const SharedDirectory::Options& options);

}  // namespace halyard::archive
