// The parts of checkpoints that processes have left for their replacements. See src/checkpoint/hand_over.h.
//
// A launcher offers each part that it keeps to the one that now runs the rank, again and again. That one releases it
// once a later incarnation has saved.
#pragma once

#include <map>
#include <set>
#include <string>

#include "launcher/rendezvous/rendezvous.h"
#include "launcher/thresholds.h"

namespace halyard::launcher {

class LeftShards {
 public:
  // `on_superseded` is given the part that a replacement on another machine has saved in place of one here.
  LeftShards(Loop& loop, const Self& self, rendezvous::Rendezvous& rendezvous,
             std::function<void(const LeftPart&)> on_superseded);

  void keep(const LeftPart& part, const Fd& file);
  void drop(const LeftPart& part) { kept_.erase(part); }
  // The process that `part` names needs nothing that was left before it.
  void note_taken_over(const LeftPart& part);
  // Nor does one that has begun to finalize need anything, of any object.
  void note_finalizing(Identity process);
  // The same for an earlier job's files of that name. The empty name stands for those that any of the rank's saves
  // make needless.
  void note_settled(Rank rank, std::string_view name);
  // The part for those files, unless the rank is known to need none.
  std::optional<LeftPart> part_of_earlier_job(Rank rank, std::string_view name) const;
  // A part that was the newest when that process began is so still, and is listed as if the process had left it.
  void note_saved_nothing(const rendezvous::SavedNothing::Process& process);
  // These ranks have been stopped without their consent.
  void set_vital(std::set<Rank> ranks) { vital_ = std::move(ranks); }
  // Nobody knows yet where the ranks that leave will run, and their replacements may restore at once.
  void offer_to_everyone();
  // This launcher is about to end, and nobody must wait for it.
  void withdraw_offers();

  bool empty() const { return kept_.empty(); }
  // Whether some part is known to be of a checkpoint.
  bool has_checkpoints() const;
  // Whether some rank has yet to show which files, if any, it needs from this machine.
  bool awaits_first_restore() const;
  // Whether some parts are kept, and all those are files, which outlast this launcher.
  bool has_only_files() const;
  bool has_part_of(Rank rank) const;
  // Whether another launcher, which must soon go, has a part without which the rank's checkpoint is lost.
  bool is_vital_part_offered(Rank rank) const;
  // `name` is as LeftPart gives it.
  const Fd* find(std::string_view name) const;
  // The parts of the same rank and object, or of its twins, here and elsewhere.
  std::vector<OfferedPart> list(const LeftPart& like, JobId job = 0) const;
  // Whether every offer of those has been repeated since then. One that has not may be from beyond a cut.
  bool are_offers_fresh(const LeftPart& like, Time since) const;
  // The other launchers that stay for the sake of their machines' files.
  std::set<Token> keepers_of_files() const;
  // Those that have a checkpoint's files for a rank of this host, and may be beyond a cut if their offers have lapsed.
  std::set<Token> awaited_keepers() const;

 private:
  struct Kept {
    Fd file;
    Time since = now();
  };
  struct Offer {
    Token launcher;
    bool is_vital = false;
    Time heard_at = now();

    bool stands() const { return now() - heard_at < kOfferLifetime; }
  };

  bool is_awaited(const LeftPart& part, const Offer& offer) const;
  void offer();
  void on_offer(Token from, const rendezvous::OfferParts& offer);
  void add_to(rendezvous::OfferParts& offer, const LeftPart& part) const;
  // Null until the part has been taken over.
  const LeftPart* successor_of(const LeftPart& part) const;

  const Self& self_;
  rendezvous::Rendezvous& rendezvous_;
  std::map<LeftPart, Kept> kept_;
  std::map<LeftPart, Offer> offers_;
  std::map<std::tuple<Rank, uint64_t, uint32_t>, LeftPart> taken_over_by_;  // by rank, object and twin
  std::map<Rank, LeftPart> finalizing_;
  std::set<rendezvous::SavedNothing::Process> saved_nothing_;
  std::set<Rank> vital_;
  Timer timer_;
};

}  // namespace halyard::launcher
