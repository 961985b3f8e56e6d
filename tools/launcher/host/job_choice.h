// --resume-step and --redo belong to the job, and not to the launchers that were given them.
#pragma once

#include "launcher/host/host.h"

namespace halyard::launcher {

// What this launcher brings to the meeting.
UsersChoice own_choice(const JobOptions& options, const Settings& settings);
// Once, before any rank starts here.
void follow_choice(const Host& host, const Record& record, bool is_founder);
// At the job's end. With no --checkpoint-dir, only tasks that have begun can have recorded a redo.
void warn_of_unrecorded_redo(const Host& host, const Record& record);

}  // namespace halyard::launcher
