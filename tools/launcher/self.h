// What the parts of a launcher all need to know about the launcher itself.
#pragma once

#include "base/settings.h"
#include "launcher/placement/messages.h"

namespace halyard::launcher {

using placement::kNoHost;

struct Self {
  const JobOptions& options;
  const Settings& settings;
  Token token = 0;
  // The index that this launcher holds or, until it has joined a job, the one that it asks for. A spare has kNoHost.
  HostIndex host = kNoHost;
  // Null on one host, and on several until the launchers have exchanged their addresses.
  const placement::Placement* placement = nullptr;
  bool came_as_spare = false;  // it was not one of the hosts that started the job

  HostIndex host_of(Rank rank) const { return placement ? placement->host_of(rank) : options.host_of(rank); }
  std::string name() const { return host == kNoHost ? "a spare" : "host " + std::to_string(host); }
};

}  // namespace halyard::launcher
