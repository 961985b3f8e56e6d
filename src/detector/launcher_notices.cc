#include "detector/launcher_notices.h"

#include <sys/socket.h>

#include "detector/datagram_socket.h"
#include "membership/membership.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

Fd open_datagram_socket() { return Fd::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"); }

}  // namespace

void announce_exit(const Secret& secret, JobId job, std::span<const Endpoint> endpoints, Identity exited,
                   FunctionRef<bool(Rank)> failed) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(), secret, job, endpoints[exited.rank].host, {});
    Datagram obituary{.header = {.kind = Datagram::Kind::kFailureNotice}, .verdicts = {{exited, HALYARD_CAUSE_EXITED}}};
    for (const Rank watcher : watchers_to_tell(endpoints, exited.rank, failed)) {
      obituary.header.to = {watcher, endpoints[watcher].incarnation};
      for (int copy = 0; copy < Membership::kFinalMessageCopies; ++copy)
        socket.send(endpoints[watcher], obituary.encode(), true, {});
    }
  } catch (const std::exception&) {
    // The watchers will notice the silence instead.
  }
}

void introduce_joiner(const Secret& secret, JobId job, const Admission& claimant, Rank rank,
                      const Endpoint& door) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(), secret, job, door.host, {});
    const Datagram knock{.header = {.kind = Datagram::Kind::kJoinRequest, .from = {claimant.rank, 0}, .to = {rank, 0}},
                         .admissions = {claimant}};
    socket.send(door, knock.encode(), true, {});
  } catch (const std::exception&) {
    // It matters only if nobody is left to sponsor them, and then the start-up deadline ends the job.
  }
}

}  // namespace halyard
