// A job that has been resized may go on to save what cannot be cut anew, on a shape that no command line gives. So its
// first part names the shape, and a later job that is refused that part passes it on to its launchers.
#pragma once

#include "archive/part.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

// At the first member, if the job has been resized.
void add_shape_fact(const Session& session, std::vector<archive::Entry>& entries);
// A file for Report::Kind::kRestoreRefused, if that layout names a shape.
Fd shape_named_by(const archive::Layout& layout);

}  // namespace halyard::checkpoint
