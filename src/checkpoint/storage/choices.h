// What the user's HALYARD_RESUME_STEP asks of each checkpoint object, and what follows for the objects after it.
//
// The loops inside a chosen one, and after it, have checkpoints that were computed on the branch which the user has
// left. So they take only those that were saved since the choice, and every label that the process
// writes from then on carries it, whichever object's it is.
#pragma once

#include <mutex>

#include "archive/asks.h"
#include "archive/rule.h"
#include "base/ids.h"
#include "base/settings.h"
#include "checkpoint/session/agreement.h"
#include "checkpoint/session/identity.h"

namespace halyard::checkpoint {

// A maximum over the members makes theirs one.
struct WishVote {
  archive::Wish wish(JobId job) const;

  uint64_t has_named_step = 0, named_step = 0;
  // A step with no name is for an object before which no member has had any.
  uint64_t has_bare_step = 0, bare_step = 0, follows_an_object = 0;
  uint64_t least_choice = 0, own_choice = 0;
  uint64_t is_unnamed = 0;  // the setting names other objects, and has met none of them yet
  uint64_t may_be_asked = 0;
  archive::Ask ask{};  // the latest for this object; it is filled in after the vote
};

// Of one process, in one incarnation.
class Choices {
 public:
  // For an object's first restore.
  WishVote wish_for(const Options& options, const Session& session);
  // After the vote. On a local disk, `halyard checkpoint list` knows an object only by the digest of its identity.
  void match_listed_name(WishVote& vote, uint64_t stored_object, const Settings& settings);
  // Collective.
  archive::Ask agree_on_ask(Agreement& agreement, const Session& session, const Options& options);
  // Those of this job, for a directory that is yet to hear of them.
  archive::Asks own_asks(const Session& session);
  // Returns those that are new to this process.
  archive::Asks learn(const archive::Asks& asks);
  void note(uint64_t choice);
  uint64_t latest() const;

 private:
  void hear_from_launcher(const Session& session);

  mutable std::mutex mutex_;
  bool has_met_object_ = false;
  uint64_t latest_ = 0;
  archive::Asks asks_;  // from the launcher and its disk, and from the directories of earlier objects
  bool has_heard_from_launcher_ = false;
};

}  // namespace halyard::checkpoint
