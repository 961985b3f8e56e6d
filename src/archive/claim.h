// Keeps a second job, or a second group, out of an object's folder while the first one lives. Member 0 holds the claim.
//
// Gates keep the files safe whoever gets in. A claim only sees to it that it is the newcomer who is turned away. It is
// an empty file, and its holder shows that it lives in two ways:
//  - It locks a byte of the file `lock`. That answers at once, and even for a process that is stopped.
//  - It touches the claim twice a second, since a file system may have no locks, or locks that other machines do not
//  see.
//
// A job's own earlier incarnations never keep it out. Between two of them its launcher keeps a lock on the claim
// itself. If that host is lost, or the lock is not seen, a second submission may get in. But the file stays, and gives
// the job's next incarnation the right of way over later jobs.
#pragma once

#include <future>
#include <memory>
#include <thread>

#include "archive/ticket.h"
#include "base/private_files.h"

namespace halyard::archive {

class Claim {
 public:
  struct InUse : std::exception {};

  // Throws InUse, or std::system_error.
  Claim(const std::filesystem::path& object, uint64_t holder, Incarnation incarnation);

  // No other claim has ever had it, so a machine that sees it shares the folder.
  std::string name() const;
  // The claim counts as living for as long as the result is open anywhere, unless it is removed.
  Fd lasting_lock() const;
  bool follows_an_incarnation() const { return first_number_ != ticket_.number; }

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
    std::jthread thread;
  };
  std::unique_ptr<Toucher> toucher_ = std::make_unique<Toucher>();  // last, since it uses the file
};

}  // namespace halyard::archive
