// Finds out whether the job of an inherited note (job_note.h) may still be running, by calling its hubs. A machine that
// refuses the call has no such launcher any more. One that is silent may be switched off, or behind a cut.
#pragma once

#include <list>

#include "launcher/rendezvous/hub_client.h"
#include "launcher/rendezvous/job_note.h"

namespace halyard::launcher::rendezvous {

class EarlierJob final : HubClient::Owner {
 public:
  // `on_over` is called from the loop, once no majority of that job can be left, or after HALYARD_REJOIN_TIMEOUT. It
  // may destroy this object.
  EarlierJob(Loop& loop, const Self& self, const Secret& secret, Successors successors, std::function<void()> on_over);

 private:
  // If that job can reach this machine it calls the rendezvous, and this launcher joins it there.
  void on_connected(HubClient& /*client*/) override {}
  void on_message(HubClient& /*client*/, Message& /*message*/) override {}
  void on_changed() override;

  Successors successors_;
  std::list<HubClient> clients_;  // one for each of those
  std::function<void()> on_over_;
  Timer deadline_;
};

}  // namespace halyard::launcher::rendezvous
