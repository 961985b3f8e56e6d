// Keeps a second job, or a second group, out of an object's folder while the first one lives. Member 0 holds the claim.
//
// Gates keep the files safe whoever gets in. A claim only sees to it that it is the newcomer who is turned away. It is
// an empty file, and its holder shows that it lives in two ways:
//  - It locks a byte of the file `lock`. That answers at once, and even for a process that is stopped.
//  - It touches the claim twice a second, since a file system may have no locks, or locks that other machines do not
//  see.
//
// A job's own earlier incarnations never keep it out. Between two of them a few of its launchers lock and touch the
// claim itself, each in a copy that names its own kernel. If all those are lost, or stopped with locks that are not
// seen, a second submission may get in. But the file stays, and gives the job's next incarnation the right of way over
// later jobs.
#pragma once

#include <future>
#include <memory>

#include "archive/ticket.h"
#include "base/private_files.h"
#include "base/threads.h"

namespace halyard::archive {

// A claim counts as living for as long as `lock` is open anywhere, or `file` is touched, unless that is removed.
struct LastingClaim {
  // Any member may make one, from the name of member 0's claim. Throws std::system_error.
  static LastingClaim of(const std::filesystem::path& object, const std::string& name);

  std::filesystem::path file;
  Fd lock;
};

class Claim {
 public:
  struct InUse : std::exception {};

  // Throws InUse, or std::system_error.
  Claim(const std::filesystem::path& object, uint64_t holder, Incarnation incarnation, uint64_t run = 1);

  // No other claim has ever had it, so a machine that sees it shares the folder.
  std::string name() const;
  bool follows_an_incarnation() const { return first_number_ != ticket_.number; }
  // A claim's number is at least its run. So another job's run from this one on began after this job had come.
  uint64_t held_since() const { return follows_an_incarnation() ? first_number_ : UINT64_MAX; }

  // The first removes this claim, and the second those of the job's earlier incarnations too. Neither throws.
  void withdraw();
  void release();

 private:
  void require_right_of_way();
  bool has_lasting_lock(const Ticket& claim) const;
  bool is_touched(std::span<const Ticket> claims) const;
  void remove_old_claims() const;

  Folder folder_;
  Fd lock_;
  Ticket ticket_;
  uint64_t first_number_ = 0;  // of the job's earliest claim that is still there
  Fd file_;
  // A destructor may not allocate, as a broken promise would.
  struct Toucher {
    ~Toucher() { living.set_value(); }

    std::promise<void> living;
    Thread thread;
  };
  std::unique_ptr<Toucher> toucher_ = std::make_unique<Toucher>();  // last, since it uses the file
};

}  // namespace halyard::archive
