// The standard output, which the launcher carries.
#pragma once

namespace halyard::checkpoint {

class Session;
// Waits until the standard output that has been flushed cannot be lost with this machine. Throws if the session breaks.
void await_delivery_of_output(const Session& session, bool has_directory);

}  // namespace halyard::checkpoint
