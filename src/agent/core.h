// What every part of the agent uses: this process's identity, settings, memory and status page.
#pragma once

#include <memory>
#include <optional>

#include "agent/local_peer.h"
#include "bootstrap/bootstrap.h"
#include "detector/failure_detector.h"
#include "memory/segment.h"
#include "path/connection_manager.h"
#include "status/recorder.h"

namespace halyard {

// No member is replaced once the agent has been constructed, so reaching one needs no lock.
struct Core {
  // Opens the listening sockets and exchanges endpoints with the other ranks.
  Core(Settings given, Fd file, const SharedData& shared_data, std::unique_ptr<Bootstrap> opened);
  Core(const Core&) = delete;

  const Endpoint& endpoint() const { return listeners.endpoint; }
  // How many ranks started on this process's host, itself included.
  size_t local_ranks() const;

  Settings settings;
  std::unique_ptr<Bootstrap> bootstrap;
  Fd segment_file;
  Segment segment;
  MappingHandle mapping_handle;  // on this process's mappings of its peers' segments
  Regions regions;
  Listeners listeners;
  Job job;
  Recorder recorder;
  Counters& counters = recorder.counters();
  const Identity self;
  LocalPeer own_memory;                     // the target of this process's operations on itself
  std::optional<FailureDetector> detector;  // started once the parts that it calls exist
};

}  // namespace halyard
