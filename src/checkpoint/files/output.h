// The standard output, which the launcher carries.
#pragma once

#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

class Session;
// Waits until the standard output that has been flushed cannot be lost with this machine. Throws if the session breaks.
// If some could not be written, `notes` say so to the jobs that go on from this save, which will not print it again.
void await_delivery_of_output(const Session& session, bool has_directory, FileNotes& notes);
void note_lost_output(FileNotes& notes);

}  // namespace halyard::checkpoint
