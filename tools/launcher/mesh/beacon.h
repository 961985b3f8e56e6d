// A hidden file in the working directory, which the keepers of a job that has moved to spares rewrite every second.
// Hosts that are started again behind a cut from them may have no note (job_note.h). But if they could spoil that job's
// files, they most likely share its directory, and so see the file change.
//
// A job can run without it, so no failure to read or write it is an error.
#pragma once

#include <filesystem>
#include <memory>

#include "base/threads.h"
#include "launcher/core/loop.h"
#include "path/secret.h"

namespace halyard::launcher::mesh {

class Beacon {
 public:
  // Only launchers with the same secret and `how_started` heed each other's.
  Beacon(Loop& loop, const Secret& secret, std::string_view how_started, const std::filesystem::path& folder = ".");
  Beacon(const Beacon&) = delete;
  ~Beacon() { set_lit(false); }

  // Before this launcher has a job: looks at the file now and then, and calls `on_change` when `is_seen` changes.
  void watch(Loop::Handler on_change);
  void stop_watching() { next_look_.cancel(); }
  // Whether a job that keeps it may be running.
  bool is_seen() const { return is_seen_; }

  // A thread writes it, since the launcher's loop must not wait for a file server.
  void set_lit(bool is_lit);
  // The job has ended. Waits a moment for the file to go.
  void put_out();

  const std::filesystem::path& path() const { return path_; }

 private:
  struct Shared;

  void look();

  std::filesystem::path path_;
  Bytes mark_;
  Timer next_look_;
  Loop::Handler on_change_;
  Bytes last_read_;
  Time changed_at_ = kLongAgo;
  bool is_seen_ = false;
  std::shared_ptr<Shared> writer_;  // while it is lit
};

}  // namespace halyard::launcher::mesh
