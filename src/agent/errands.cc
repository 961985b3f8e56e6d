#include "agent/errands.h"

#include <sys/socket.h>

#include "agent/watch_socket.h"
#include "membership/membership.h"
#include "membership/watch_graph.h"

namespace halyard {
namespace {

Fd open_datagram_socket() { return Fd::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"); }

}  // namespace

void announce_exit(const Secret& secret, JobId job, std::span<const Card> cards, Identity exited,
                   FunctionRef<bool(Rank)> failed) noexcept {
  try {
    WatchSocket socket(open_datagram_socket(), secret, job, cards[exited.rank].host, {});
    Datagram obituary{.header = {.kind = Datagram::Kind::kObituary}, .verdicts = {{exited, HALYARD_CAUSE_EXITED}}};
    for (const Rank watcher : watchers_to_tell(cards, exited.rank, failed)) {
      obituary.header.to = {watcher, cards[watcher].incarnation};
      for (int copy = 0; copy < Membership::kCopiesOfLastWords; ++copy)
        socket.send(cards[watcher], obituary.encode(), true, {});
    }
  } catch (const std::exception&) {
    // The watchers will notice the silence instead.
  }
}

void knock_for(const Secret& secret, JobId job, const Admission& claimant, Rank rank, const Card& door) noexcept {
  try {
    WatchSocket socket(open_datagram_socket(), secret, job, door.host, {});
    const Datagram knock{.header = {.kind = Datagram::Kind::kKnock, .from = {claimant.rank, 0}, .to = {rank, 0}},
                         .admissions = {claimant}};
    socket.send(door, knock.encode(), true, {});
  } catch (const std::exception&) {
    // It matters only if nobody is left to sponsor them, and then the start-up deadline ends the job.
  }
}

}  // namespace halyard
