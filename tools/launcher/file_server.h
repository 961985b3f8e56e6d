// Answers other launchers' questions about the checkpoint files on this machine. It needs no ranks here, so a spare
// can.
#pragma once

#include <map>
#include <set>

#include "base/function_ref.h"
#include "bootstrap/checkpoint_file_name.h"
#include "launcher/left_shards.h"
#include "launcher/rendezvous/rendezvous.h"

namespace halyard::launcher {

class FileServer {
 public:
  FileServer(const Self& self, rendezvous::Rendezvous& rendezvous, const LeftShards& left_shards);

  // A rank here uses this directory.
  void note_directory(std::string_view directory) { used_.emplace(directory); }
  // How another launcher is to find the counterpart of a directory here.
  rendezvous::FileLocation locate(const FileQuery& query) const;
  bool has_listed(const std::string& name) const { return listed_.contains(name); }
  // In each folder whose files of that run's lineage are all outdated, it notes that the member has gone on elsewhere.
  // A later job that has only this machine is then told, and does not go back to those files in silence.
  void note_outdated(const rendezvous::KeepRun& record,
                     FunctionRef<bool(const checkpoint::FileName&)> is_outdated) const;
  // Removes that run's outdated files from the disk of `full`: all, or all but each folder's last. The notes stay.
  // Returns whether there were any.
  bool remove_outdated(const rendezvous::KeepRun& record, const std::filesystem::path& full, bool all) const;

 private:
  void list(Token asker, const rendezvous::WantFiles& request);
  void read(Token asker, const rendezvous::WantChunk& request);
  std::set<std::filesystem::path> directories_for(const rendezvous::FileLocation& location) const;
  std::string describe(const std::filesystem::path& path, const std::exception& error) const;

  const Self& self_;
  rendezvous::Rendezvous& rendezvous_;
  const LeftShards& left_shards_;
  std::set<std::string> used_;
  // By name, the directories that a group has probed before it moved. Its replacements may be given other paths.
  std::map<std::string, std::set<std::filesystem::path>> probed_;
  // By name, those in which files have been found. The member that fetches one may have another path than the asker.
  std::map<std::string, std::set<std::filesystem::path>> listed_;
  Time first_asked_ = kNever;
};

}  // namespace halyard::launcher
