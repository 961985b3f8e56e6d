// One member's use of a checkpoint object's files, in a directory that all the members share. It needs no launcher.
//
// The constructor, `restore` and `save` are collective. They, `release` and the destructor may wait for a disk for any
// time. So call them on a thread that nobody must wait for after a failure, one at a time. An error that any member
// meets is thrown at every member, with the same status and message, and only once all have it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "archive/asks.h"
#include "archive/claim.h"
#include "archive/history.h"
#include "archive/part.h"
#include "base/handles.h"

namespace halyard::archive {

// The collective operations of the object's group. What they throw passes through SharedDirectory, which must then be
// used no more.
class Team {
 public:
  virtual ~Team() = default;

  // `own` is of one size at every member, and `all` has room for each member's in turn. Only member 0 reads `all`, so
  // an allgather serves too.
  virtual void gather(ByteView own, ByteSpan all) = 0;
  // `bytes` is of one size at every member.
  virtual void broadcast(ByteSpan bytes, int root) = 0;
};

class SharedDirectory {
 public:
  struct Options {
    std::filesystem::path directory;  // absolute; it is made if it is missing
    // The object's files are in the folder NAME.checkpoints. So the name must also tell apart whatever else may keep
    // checkpoints side by side, such as tasks.
    std::string name;
    Owner owner;
    int member = 0;
    Layout layout;
    uint64_t job = 0;  // random, and the same in every incarnation of the job
    Incarnation incarnation = 0;
    HostIndex host = 0;   // on which this member runs now
    int group_hosts = 1;  // how many the group runs on now
    int job_hosts = 1;
    // An earlier incarnation has saved this object. Its folder is then not made, since the path may now lead to a bare
    // mount point, or to a spare's own disk.
    bool was_used = false;
    // But it is if member 0 had it on this mount, and the path still leads there: it has then been removed.
    uint64_t last_mount = 0;
    bool may_resize = false;    // the name means the same work to a group of another size
    bool is_whole_job = false;  // so it is the same group after the job has been resized
    CommandIdentity command{};
    bool is_same_work = false;  // as that of any command whose files it finds
    uint64_t outer = 0;         // as in Manifest
    bool is_in_described_loop = false;
    bool has_name_of_outer = false;  // a loop around it is called the same
    // The hosts have a checkpoint of this job, so it can take the directory back from one that has saved there since.
    bool has_own_state = false;
    uint64_t launch = 0;  // as in TwinGuard
    Asks asks{};          // this job's, which opening notes
    Wish wish{};          // what a choice has left may be another command's, or have another layout
    std::optional<uint64_t> task{};
    // It is called for each claim that member 0 has made.
    std::function<void(const LastingClaim& claim, uint64_t mount)> on_claimed{};
    // Likewise when member 0 has opened the first part, and that is of other blocks.
    std::function<void(const Layout& found)> on_misfit{};
  };

  // Claims the name, fences earlier incarnations and jobs, and finds what they have saved. It throws HALYARD_MISMATCH
  // for files of another owner, command, layout or format, and HALYARD_NO_RESOURCES for a directory that is not shared,
  // cannot be read, or is in use by another job. `team` must outlive the collective calls.
  SharedDirectory(Options options, Team& team);
  ~SharedDirectory();

  const History& history() const;
  // The wish's, or that of a later choice which the directory knows of.
  uint64_t least_choice() const;
  // All that the directory had when it was opened.
  const Asks& asks() const;

  // Reads this member's state, of Layout::state_bytes, from the best checkpoint that is whole at every member, unless
  // the rival is better. Those that prove damaged are noted in the history. It throws HALYARD_NO_RESOURCES if a file
  // cannot be read, or if there is no rival and an intruder has saved last. Unless it returns a label, `state` holds
  // anything.
  std::optional<Label> restore(ByteSpan state, const Wish& wish, const Rival& rival = {});
  // Whether that state has been cut anew, and so has gaps. See recut.h.
  bool has_recut() const;
  const GapValues& gaps() const;
  // The layout with which it was saved, or that of one of the parts from which it was cut.
  const Layout& restored_layout() const;
  const NotesOfParts& restored_notes() const;
  // Of the parts that those notes are of, and of any other that this member has read.
  const Inputs& restored_former_inputs() const;
  Bytes take_restored_tail() const;
  // As in Ownership. It is not collective, and does not throw.
  std::optional<std::string> remark_on_other_names() const;
  // The members go on from this work, so what HALYARD_SAME_WORK has said of it is kept. It is not collective.
  void accept() const;

  // Collective. From now on no job takes a checkpoint that lacks that choice, unless the user chooses it again.
  void note_fresh_start(uint64_t choice);

  // Writes this member's whole part, commits the checkpoint, and removes its ancestors but the nearest. It throws
  // HALYARD_NO_RESOURCES if any member cannot write. The latest checkpoint is then untouched, and a later save tries
  // again. So is the one before, unless the disk is full and another branch has taken the room for a third.
  void save(const Label& label, ByteView part);

  // Collective. It takes back the latest save, and the choice that was first recorded by it.
  void withdraw_choice(const Label& label);

  // Says that the job has finished with the object. Do not call it after a failure: the claim that stays gives the
  // job's next incarnation the right of way over a job that has been submitted meanwhile. It does not throw.
  void release();

 private:
  class Protocol;
  std::unique_ptr<Protocol> protocol_;
};

}  // namespace halyard::archive
