// How the members come to one StoredIdentity: each makes a vote, and they take the maximum of each of its words.
#pragma once

#include "checkpoint/session/agreement.h"

namespace halyard::checkpoint {

class IdentityVote {
 public:
  IdentityVote(const Session& session, const Options& options);

  // Collective, after that maximum. Members that run different commands are known by them all.
  void combine_commands(Agreement& agreement, const Session& session, const Options& options);
  StoredIdentity result(const Session& session, const Options& options) const;

 private:
  using CommandWords = std::array<uint64_t, sizeof(CommandIdentity) / sizeof(uint64_t)>;

  void combine_folders(Agreement& agreement, const Session& session, const Options& options);

  Unanimous outer_object_;
  Unanimous programs_;
  Unanimous commands_;
  Unanimous folders_;
  uint64_t has_left_launchers_folder_;
  uint64_t is_same_work_;
  // The members may run different programs, or be in different loops. Only the first gives these.
  uint64_t program_ = 0;
  uint64_t outer_names_ = 0;
  uint64_t outer_descriptions_ = 0;
  uint64_t has_new_description_ = 0;
  CommandWords command_{};
};

}  // namespace halyard::checkpoint
