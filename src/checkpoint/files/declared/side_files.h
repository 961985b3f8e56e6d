// The hidden files beside a declared one, in which its older bytes wait. Those of `report` are called
//
//   .report.kept-INODE          a second name of a file that a save has noted, in case the program renames it
//   .report.kept-INODE-moved    what had the name when somebody opened it
//   .report.kept-copy-RANDOM    what a file held before it was cut, or when it was closed
//   .report.kept-by-KEY         empty: a rank of that job and incarnation has it open
//   .report.kept-late-LENGTH    empty: the program wrote on between the save by hand at that length and its next step
//   .report.kept-end-SAVED-ALL  empty: it had these two lengths at a loop's last save by hand, and at that loop's end
//   .report.kept-list-RANDOM    see ClosedFiles
//   .report.kept-for-WORK       empty: a checkpoint of that work, which outlives its job, has noted the file
//   .report.kept-for-WORK-RANDOM   what that may need, once other work has ended and has left it
//
// A restore trusts none by its name, but only by its digest. Each function throws std::system_error if the system
// refuses, and all names are as from name_of_file.
#pragma once

#include <set>
#include <vector>

#include "checkpoint/files/declared/file_io.h"

namespace halyard::checkpoint {

// As name_of_file, but it also follows a link to a file that is yet to be made.
std::string name_of_declared_file(const std::string& path);

class SideFiles {
 public:
  explicit SideFiles(std::string name);

  const std::string& name() const { return name_; }
  // How all their names begin.
  const std::string& stem() const { return stem_; }
  std::string new_name(std::string_view kind) const;

  struct Emptied {
    Fd file;
    std::string older;  // the side file that has what was there, if anything was
  };
  // The result is a new file, so that no earlier writer's descriptor leads to it, unless the old one has other names or
  // cannot be renamed.
  Emptied make_empty(Progress progress) const;
  // The same, but the file gets so many bytes of `source`, and is synced.
  FileFacts replace_by(const Fd& source, uint64_t length, Progress progress) const;
  // It is synced.
  std::string copy_aside(const Fd& file, Progress progress) const;
  // Returns that side file's name. Where there are no links, it does nothing.
  std::string link(uint64_t inode) const;
  bool is_linked(uint64_t inode) const;
  void unlink(uint64_t inode) const;
  // The file with this inode loses the name, and stays as a side file.
  void retire(uint64_t inode) const;
  // If another's opening has moved the file with this inode aside, it gets the name again.
  void take_name_again(uint64_t inode) const;
  // If the name leads to that inode, it gets what `make_empty` has moved aside.
  void give_name_back(uint64_t inode, const std::string& older) const;

  // False if another has it.
  bool claim(uint64_t key) const;
  void release(uint64_t key) const;
  void mark(std::string_view kind) const;
  bool has_mark(std::string_view kind) const;

  // The first call with a number other than 0 names the work of this process, which the next two go by.
  static void set_lasting_work(uint64_t work);
  void mark_as_wanted() const;
  // Removes those of `all` that no other work may need.
  void remove_unwanted(const std::vector<std::string>& all) const;

 private:
  std::string link_name(uint64_t inode) const;
  // Returns the side file's name, or nothing if it cannot be renamed.
  std::optional<std::string> move_aside(const FileFacts& present) const;
  void move_back(const std::string& side) const;
  Emptied empty_in_place(Fd file, Progress progress) const;

  std::string name_, stem_;
};

// It lists each folder once, and so is for one operation.
class SideListing {
 public:
  std::vector<std::string> all_of(const SideFiles& sides);

 private:
  std::map<std::string, std::set<std::string>> by_folder_;
};

// A file that is missing is no error, and neither is any other failure: a side file that stays only takes room.
void remove_side_file(const std::string& name);

}  // namespace halyard::checkpoint
