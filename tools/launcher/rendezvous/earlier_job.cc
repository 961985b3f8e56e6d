#include "launcher/rendezvous/earlier_job.h"

#include "path/interfaces.h"

namespace halyard::launcher::rendezvous {

EarlierJob::EarlierJob(Loop& loop, const Self& self, const Secret& secret, Successors successors,
                       std::function<void()> on_over)
    : successors_(std::move(successors)), on_over_(std::move(on_over)), deadline_(loop) {
  for (const Successors::Hub& hub : successors_.hubs)
    clients_.emplace_back(loop, HubAddress{address_text(hub.address), static_cast<uint16_t>(hub.port)},
                          HubClient::Kind::kBackup, secret, self, static_cast<Owner&>(*this));
  deadline_.set(self.settings.rejoin_timeout, on_over_);
}

void EarlierJob::on_changed() {
  auto hub = successors_.hubs.begin();
  for (const HubClient& client : clients_) {
    if (client.refused()) hub->votes = 0;
    ++hub;
  }
  if (!successors_.are_majority()) deadline_.set(0s, on_over_);
}

}  // namespace halyard::launcher::rendezvous
