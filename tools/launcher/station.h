// What goes with this machine and its host index, whichever ranks it runs: their addresses and cores, the server that
// shows them to tools on other hosts, the relay's port, and the room for guests.
#pragma once

#include "inspect/server.h"
#include "launcher/core/pipes.h"
#include "launcher/world/world_part.h"

namespace halyard::launcher {

class Station {
 public:
  Station(const Host& host, Worlds& worlds);

  // The address by which this host reaches the others.
  void set_route(const IpAddress& route);
  void set_index(HostIndex index, const record::Shape& shape);
  // As in HostReport.
  uint32_t most_guests() const;
  bool lacks_ports(const Record& record) const;

 private:
  void serve_status();
  void start_relay();
  bool bind_relay(const IpAddress& address);
  void read_abort_notice();
  void measure_room();
  size_t own_ranks() const { return block_.count; }
  size_t ports_left() const;

  const Host& host_;
  Spawner& spawner_ = host_.processes.spawner;
  Worlds& worlds_;
  const bool may_relay_;
  bool relays_ = false;
  IpAddress route_;
  HostIndex index_ = kNoHost;
  RankRange block_ = host_.options.block_of(0);  // of its index, or of the first
  Rank job_ranks_ = host_.options.ranks;         // or those of its present shape, if they are more
  uint32_t most_guests_ = 0;
  Pipe abort_notices_{O_NONBLOCK};  // from the server's thread
  FdWatch abort_watch_{host_.loop, abort_notices_.read.get(), [this] { read_abort_notice(); }};
  std::unique_ptr<inspect::Server> status_server_;
  Timer room_check_{host_.loop};
};

}  // namespace halyard::launcher
