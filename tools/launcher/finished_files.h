// The checkpoint directories of objects that this host's ranks have destroyed. No object is left to say whether a move
// would part its group from those files, which replacements need if they do the finished work again.
#pragma once

#include <map>
#include <set>

#include "launcher/rendezvous/rendezvous.h"

namespace halyard::launcher {

class FinishedFiles {
 public:
  explicit FinishedFiles(const Self& self) : self_(self) {}

  // `query` is a kFinished.
  void note(const FileQuery& query);
  // The queries that would show which other machines share a directory. Each is returned once.
  std::vector<FileQuery> take_probes();
  void on_list(const FileQuery& probe, Token from, std::span<const RemoteFile> files);

  bool empty() const { return of_one_machine_.empty() && fewest_members_ == SIZE_MAX; }
  // Whether some group ran on this machine alone, and no host that stays is known to see its files.
  bool are_only_here() const;
  // Whether some group on several machines' own disks is so small that it may be wholly among so many leavers.
  bool may_go_with(size_t leavers) const { return leavers >= fewest_members_; }

 private:
  struct Directory {
    FileQuery latest;
    bool is_probed = false;
    std::set<Token> seen_by;
  };

  const Self& self_;
  std::map<std::string, Directory, std::less<>> of_one_machine_;
  size_t fewest_members_ = SIZE_MAX;
};

}  // namespace halyard::launcher
