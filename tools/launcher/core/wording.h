// Pieces of the launcher's messages.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/endpoint.h"

namespace halyard::launcher {

// "host 3", "hosts 3 and 7", or "hosts 3, 7 and 20 more", where `first` are the first of `total`.
std::string name_some(std::string_view noun, std::span<const uint32_t> first, size_t total);

// The last line of a job whose other hosts are done.
std::string describe_lost_hosts(std::span<const HostIndex> hosts);

// What a message about a failure ends with, as in " [pid 4711 on host 2, alder]". The first is for this machine.
std::string location_of(pid_t pid, HostIndex host);
std::string location_of(const Endpoint& endpoint);

// Completes "rank 3 ...", as in "was killed by SIGSEGV".
std::string describe_exit(int wait_status);

// As a shell would give it: 128 and the number, for a signal.
int exit_status_of(int wait_status);

std::string signal_name(int signal);

}  // namespace halyard::launcher
