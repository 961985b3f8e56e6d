#include "detector/launcher_notices.h"

#include <sys/socket.h>

#include "detector/datagram_socket.h"
#include "membership/membership.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

Fd open_datagram_socket(const Endpoint& to) {
  return Fd::checked(socket(family_of(to.addresses.version()), SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
}

}  // namespace

void announce_verdict(const Secret& secret, JobId job, std::span<const Endpoint> endpoints, const Verdict& verdict,
                      FunctionRef<bool(Rank)> failed) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(endpoints[verdict.process.rank]), secret, job,
                          endpoints[verdict.process.rank].host, {});
    Datagram notice{.header = {.kind = Datagram::Kind::kFailureNotice}, .verdicts = {verdict}};
    for (const Rank observer : observers_to_tell(endpoints, verdict.process.rank, failed)) {
      notice.header.to = {observer, endpoints[observer].incarnation};
      for (int copy = 0; copy < Membership::kFinalMessageCopies; ++copy)
        socket.send(endpoints[observer], notice.encode(), true, {});
    }
  } catch (const std::exception&) {
    // The observers will detect the silence instead.
  }
}

void introduce_joiner(const Secret& secret, JobId job, const Admission& joiner, Rank rank,
                      const Endpoint& seed) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(seed), secret, job, seed.host, {});
    const Datagram join_request{
        .header = {.kind = Datagram::Kind::kJoinRequest, .from = {joiner.rank, 0}, .to = {rank, 0}},
        .admissions = {joiner}};
    socket.send(seed, join_request.encode(), true, {});
  } catch (const std::exception&) {
    // This matters only if no member is left to admit the joiners, and then the start-up deadline ends the job.
  }
}

}  // namespace halyard
