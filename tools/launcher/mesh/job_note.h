// A note on this machine's disk that the job has moved to spares, and may outlive all of its first hosts. If those are
// started again behind a cut from the spares, nothing else keeps them from founding a second job.
//
// Each keeper of such a job has a note of its own as well, which it keeps locked. That outlives it, and shows its end.
//
// A job can run without its notes, so no failure to read or write one is an error. A thread writes them, since the
// launcher's loop must not wait for a disk.
#pragma once

#include <atomic>
#include <filesystem>

#include "base/handles.h"
#include "base/threads.h"
#include "launcher/mesh/message.h"
#include "path/secret.h"

namespace halyard::launcher::mesh {

class JobNote {
 public:
  // Each user has a folder in `place`. The note's name depends on the secret, on `how_started`, and on the working
  // directory.
  JobNote(const Secret& secret, std::string_view how_started, const std::filesystem::path& place = "/var/tmp");
  // The note of that keeper, which inherits nothing.
  JobNote(Token keeper, const Secret& secret, std::string_view how_started,
          const std::filesystem::path& place = "/var/tmp");

  // The latest keepers that were started like this one, on this machine, and have ended.
  std::vector<EndedKeeper> ended_keepers() const;

  // What the last launcher that was started like this one has left.
  const std::optional<Membership>& inherited() const { return inherited_; }
  // The note is there only while the job has moved, or `has_changed`: it lacks one of its first keepers.
  void follow(const Membership& membership, bool has_changed = false) {
    keep(membership.has_moved || has_changed ? encoding::encode(membership) : Bytes{});
  }
  void remove() { keep({}); }
  std::filesystem::path path() const { return folder_ / name_; }
  // The errno of the latest write that has ended, or zero.
  int error() const { return error_; }

 private:
  void read();
  void keep(Bytes bytes);
  void store(ByteView bytes, bool is_new);

  std::filesystem::path folder_;
  std::string name_;
  Bytes kept_;
  std::optional<Membership> inherited_;
  Fd lock_;  // the writer's
  std::atomic<int> error_ = 0;
  Thread writer_;  // it waits for the one before
};

}  // namespace halyard::launcher::mesh
