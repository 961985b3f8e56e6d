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
                      FunctionRef<bool(Rank)> failed, const std::optional<Verdict>& heard) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(endpoints[verdict.process.rank]), secret, job,
                          endpoints[verdict.process.rank].host, {});
    Datagram notice = Datagram::notice_of(verdict, heard);
    for (const Rank observer : observers_to_tell(endpoints, verdict.process.rank, failed)) {
      notice.header.to = {observer, endpoints[observer].incarnation};
      for (int copy = 0; copy < Membership::kFinalMessageCopies; ++copy)
        socket.send(endpoints[observer], notice.encode(), true, {});
    }
  } catch (const std::exception&) {
    // The observers will detect the silence instead.
  }
}

void tell_verdicts(const Secret& secret, JobId job, Rank rank, const Endpoint& endpoint,
                   std::span<const Verdict> verdicts) noexcept {
  try {
    DatagramSocket socket(open_datagram_socket(endpoint), secret, job, endpoint.host, {});
    verdicts = verdicts.first(std::min(verdicts.size(), Datagram::kMostVerdicts));
    const Datagram notice{.header = {.kind = Datagram::Kind::kFailureNotice, .to = {rank, endpoint.incarnation}},
                          .verdicts = {verdicts.begin(), verdicts.end()}};
    socket.send(endpoint, notice.encode(), true, {});
  } catch (const std::exception&) {
    // The rank will hear from the others, or be killed.
  }
}

}  // namespace halyard
