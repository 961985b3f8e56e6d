// Whose each checkpoint in an object's folder is. Only member 0 asks.
#pragma once

#include "archive/history.h"
#include "archive/names.h"
#include "archive/shared_directory.h"

namespace halyard::archive {

class Ownership {
 public:
  // `held_since` is as Claim has it.
  Ownership(const SharedDirectory::Options& requester, uint64_t held_since)
      : requester_(requester), held_since_(held_since) {}

  bool is_intruders(const Manifest& manifest) const {
    return manifest.label.job != requester_.job && manifest.id.run >= held_since_;
  }
  // What to tell a job that finds nothing under its name, if its command has saved under another, on other ranks.
  std::optional<std::string> remark_on_other_names() const;
  // Throws HALYARD_MISMATCH unless the requester may go on from it.
  void require_own(const Manifest& manifest) const;
  // `committed` is as in Inventory. A manifest that cannot be read is left to the restore that needs it.
  History history_of(const std::vector<CheckpointId>& committed) const;

 private:
  std::filesystem::path object() const { return object_folder(requester_.directory, requester_.name); }
  bool may_follow(const CommandIdentity& own, const CommandIdentity& earlier) const;
  bool is_own_restart(const Manifest& manifest) const;
  Held::Standing standing_of(const Manifest& manifest, const CommandIdentity& last_writer) const;

  const SharedDirectory::Options& requester_;
  uint64_t held_since_;
};

void refuse_if_differs(const std::filesystem::path& file, const std::optional<std::string>& difference);

}  // namespace halyard::archive
