// Finds out whether the job of an inherited note (job_note.h) may still be running, by calling its keepers. Only on
// loopback does a refusal show that one has ended. Elsewhere it may be a firewall's, and silence may be a cut. If that
// job can reach this machine it calls the rendezvous, and this launcher joins it there.
#pragma once

#include "launcher/mesh/connection.h"
#include "launcher/mesh/message.h"

namespace halyard::launcher::mesh {

class EarlierJob {
 public:
  // `on_over` is called from the loop, once no majority of that job can be left, or after `timeout`. It may destroy
  // this object.
  EarlierJob(Loop& loop, const Secret& secret, const Membership& noted, Duration timeout, Loop::Handler on_over);

 private:
  struct Keeper {
    Contact contact;
    std::unique_ptr<Connection> call{};
    bool has_gone = false;
  };

  void call_all();
  void serve(Keeper& keeper);

  Loop& loop_;
  const Secret& secret_;
  JobId job_;
  std::vector<Keeper> keepers_;
  size_t rounds_ = 0;
  Loop::Handler on_over_;
  Timer caller_{loop_};
  Timer deadline_{loop_};
};

}  // namespace halyard::launcher::mesh
