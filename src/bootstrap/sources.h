// The ways to find a job, among which Bootstrap::open chooses.
#pragma once

#include <memory>

#include "bootstrap/bootstrap.h"

namespace halyard {

// `control` is the descriptor that `halyard run` passed down.
std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control);

// Waits for poll's `events` on a launcher's socket. False if the deadline came first.
bool await_socket(int socket, short events, Time deadline);

}  // namespace halyard
