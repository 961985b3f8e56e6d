// A hub's listening socket and connections. A *stranger*, a caller that has not yet proved the secret, gets a few
// seconds and a place in a bounded queue.
#pragma once

#include <set>

#include "launcher/rendezvous/callee.h"
#include "launcher/rendezvous/connection.h"
#include "launcher/rendezvous/hub.h"

namespace halyard::launcher::rendezvous {

class Server {
 public:
  // `entry` is the one of --rendezvous that it serves, or null for a backup hub.
  Server(Loop& loop, Fd listener, const Secret& secret, const Self& self, const HubAddress* entry = nullptr);
  ~Server();

  void note_all_done(SessionId session, Done done);
  void pass_on(SessionId session, Message news);
  bool has_callers_to_tell() const { return hub_.has_callers_to_tell(); }
  // Keeps only the callers that belong to this job, so that the next job can have the port.
  void stop_listening();
  // Sends what is left, and closes every connection.
  void finish();
  bool idle() const { return connections_.empty(); }

 private:
  size_t most_strangers() const;
  void accept_some();
  bool evict_stranger();
  void serve(ConnectionId id);
  void drop(ConnectionId id);
  void tick();
  void deliver();
  void send_burst();

  Loop& loop_;
  const Secret& secret_;
  HostIndex hosts_;
  size_t descriptors_for_strangers_;  // at all of this launcher's hubs together
  CalleeCheck is_for_us_;
  Hub hub_;
  Fd listener_;
  std::optional<FdWatch> listening_;
  std::map<ConnectionId, Connection> connections_;
  ConnectionId next_id_ = 0;
  std::set<ConnectionId> mute_;      // strangers that have not sent a whole hello, oldest first
  std::set<ConnectionId> unproven_;  // those that have
  // The connections that hold a broadcast, oldest first, and how many bytes each holds.
  std::deque<ConnectionId> unflushed_;
  std::map<ConnectionId, size_t> held_bytes_;
  Timer ticker_{loop_};
  Timer pacer_{loop_};
};

}  // namespace halyard::launcher::rendezvous
