#include "launcher/mesh/earlier_job.h"

#include <cerrno>

#include "launcher/mesh/callee.h"
#include "path/interfaces.h"

namespace halyard::launcher::mesh {

EarlierJob::EarlierJob(Loop& loop, const Secret& secret, const Membership& noted, Duration timeout,
                       Loop::Handler on_over)
    : loop_(loop), secret_(secret), job_(noted.job), on_over_(std::move(on_over)) {
  for (const Contact& contact : noted.keepers)
    if (contact.addresses.size() > 0)
      keepers_.push_back({{contact.token, without_own(contact.addresses), contact.port}});
  deadline_.set(timeout, on_over_);
  call_all();
}

void EarlierJob::call_all() {
  for (Keeper& keeper : keepers_) {
    if (keeper.has_gone || !is_on_loopback(keeper.contact)) continue;
    const Contact& contact = keeper.contact;
    const SocketAddress address(contact.addresses[rounds_ % contact.addresses.size()], contact.port);
    keeper.call = Connection::dial(loop_, address, secret_,
                                   MeshCall{.job = job_, .to = contact.token, .sealing = Sealing::kChecksum}.hello());
    if (keeper.call) keeper.call->on_ready([this, &keeper] { serve(keeper); });
  }
  ++rounds_;
  caller_.set(2s, [this] { call_all(); });
}

// Whatever else has the port by now hangs up on the hello.
void EarlierJob::serve(Keeper& keeper) {
  keeper.call->pump();
  if (!keeper.call->closed()) return;
  const int error = keeper.call->error();
  keeper.has_gone = !keeper.call->proven() && (error == 0 || error == ECONNREFUSED || error == ECONNRESET);
  keeper.call.reset();
  if (2 * std::ranges::count(keepers_, false, &Keeper::has_gone) <= std::ssize(keepers_)) deadline_.set(0s, on_over_);
}

}  // namespace halyard::launcher::mesh
