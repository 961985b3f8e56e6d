// The inputs of the other loops that a process has run, or whose work it has restored. Any state that it saves from
// then on may have been computed from them, though no later start need declare them again: a finished shot's data, say.
#pragma once

#include <map>
#include <mutex>

#include "archive/inputs.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class Agreement;
class Session;

// An object's own inputs were `then`, and are `now`. If one has moved to another folder, then so may each of the
// `former` ones that lay in its folder. Nothing says which copy the program would read, so this lists all that exist.
archive::Inputs moved_with_own_inputs(const archive::Inputs& former, const archive::Inputs& then,
                                      const archive::Inputs& now);

// Of one process, in one incarnation. A path below the folder in which the program began is relative, so that may move.
class FormerInputs {
 public:
  // An object goes on with these as its own.
  void add_declared(const archive::Inputs& inputs, const Session& session);
  // It goes on from a state that has these as its former ones.
  void add_restored(const archive::Inputs& inputs, const Session& session);
  // For the save of an object that has those inputs itself.
  archive::Inputs beside(const archive::Inputs& own) const;

  // Collective. Returns what `saved` are now, without any that are gone. It reads those that the process does not know,
  // if they are `to_be_read`, and otherwise takes them to be the same.
  archive::Inputs present_state_of(const archive::Inputs& saved, bool to_be_read, Agreement& agreement,
                                   const Session& session) const;
  // Whether the process knows any of those with other contents.
  bool contradicts(const archive::Inputs& saved) const;
  // Nothing if they are the same. Otherwise it completes "the checkpoint ...".
  std::optional<std::string> difference(const archive::Inputs& saved, const archive::Inputs& present) const;

 private:
  std::optional<archive::Input> find(const std::string& path) const;
  bool knows_contents_of(const archive::Input& input) const;

  mutable std::mutex mutex_;
  std::map<std::string, archive::Input> known_;  // each as it was first met
};

}  // namespace halyard::checkpoint
