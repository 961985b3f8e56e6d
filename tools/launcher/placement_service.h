// Runs this launcher's part of the placement protocol (placement/node.h) on the event loop and over the rendezvous.
#pragma once

#include "launcher/placement/node.h"
#include "launcher/rendezvous/rendezvous.h"

namespace halyard::launcher {

class PlacementService {
 public:
  // `on_change` is called from the loop after Self::placement has got a new version.
  PlacementService(Loop& loop, Self& self, rendezvous::Rendezvous& rendezvous, placement::Node::Host& host,
                   std::function<void()> on_change);

  // This launcher has joined a job, and reaches the other hosts from `address`. Returns its entry as a holder.
  placement::Holder begin(const IpAddress& address, bool founder, uint64_t input);
  void found(std::vector<placement::Holder> holders);
  // Backup hubs are not called until the ranks have met, or each would send every host the table of endpoints too.
  void allow_backup_hubs();

  // `on_answer` is never called if this launcher loses its index first.
  void ask(placement::Question::Kind kind, std::function<void(bool)> on_answer);
  // As in Node. `on_refusal` is called if there is no room.
  uint32_t reserve(placement::Departure::Kind kind, std::function<void()> on_refusal = {});
  void release(std::vector<Rank> guests);
  // Gives up the index. With `stay_as_spare`, the launcher then stands by, to be used only when no other spare can be.
  void leave(bool stay_as_spare);
  void retire();
  // What the node's Host would say has changed.
  void review();

  bool is_coordinator() const;
  // How many spares are standing by, other than those of last resort. Only a coordinator knows.
  size_t fresh_spares() const { return node_.fresh_spares(now()); }
  // Null if the job has no coordinator that this launcher knows of.
  const placement::Holder* first_coordinator() const;

 private:
  void step();

  Self& self_;
  rendezvous::Rendezvous& rendezvous_;
  std::function<void()> on_change_;
  placement::Node node_;
  placement::Standby standby_;
  placement::Version version_ = placement::kNoVersion;
  std::map<uint32_t, std::function<void(bool)>> questions_;
  uint32_t departure_ = 0;  // the id of the latest
  bool backup_hubs_allowed_ = false;
  Time next_escalation_{};
  Timer timer_;
};

}  // namespace halyard::launcher
