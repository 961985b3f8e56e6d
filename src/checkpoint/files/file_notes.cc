#include "checkpoint/files/file_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "archive/sealed_block.h"
#include "archive/sharing.h"
#include "base/digest.h"
#include "base/proc.h"
#include "bootstrap/launcher_page.h"
#include "checkpoint/files/declared/notes.h"

namespace halyard::checkpoint {
namespace {

constexpr archive::Magic kNotesMagic{'H', 'A', 'L', 'Y', 'F', 'I', 'L', '1'};
using DatesOfOldNotes = std::array<int64_t, 2>;

std::string_view what_and_cure(FileDoubt doubt) {
  using enum FileDoubt;
  switch (doubt) {
    case kUnflushed:
      return "may lack output from before the checkpoint, since no save could flush it; open it with "
             "halyard_file_open, or give its flush to halyard_file_add";
    case kShorter:
      return "is shorter than at the checkpoint, and so lacks output of the saved steps; open it with "
             "halyard_file_open, which does not empty it";
    case kAppended:
      return "has the output of the repeated steps twice, since it is appended to; open it with halyard_file_open";
    case kOverwritten:
      return "has had output of the saved steps overwritten; open it with halyard_file_open";
    case kElsewhere:
      return "was on another host's own disk, and what the saved steps wrote is still there; keep it on shared storage";
    case kUnnoted:
      return "is not in the checkpoint's notes, so its old bytes are kept, and some output may be there twice";
    case kRepeatedOtherwise:
      return "got output of another length when steps were repeated, and so may have a broken line; "
             "give what differs from run to run, such as a time, a fixed width";
    case kChanged:
      return "no longer has the bytes that were written; let nothing else write to it, and declare one that is "
             "rewritten with halyard_file_add";
    case kOutOfOrder:
      return "is not written from start to end by this rank alone; declare it with halyard_file_add instead";
    case kUnwritten:
      return "could not be written to its end; make room on its disk";
    case kBehindFilter:
      return "may lack lines of saved steps that a wrapper's filter had held back; put the filter after halyard run";
    case kAppendedUnnoted:
      return "may have output from before the restart twice, since it is appended to; open it with halyard_file_open";
    case kFilledAnew:
      return "was written anew at the restart, and so lacks output of the saved steps; open it with halyard_file_open, "
             "or create it only at step 0 and declare it with halyard_file_add";
    case kReadTooSoon:
      return "was read while it still had an earlier run's bytes, so what came of that may be wrong; have its writer "
             "close it first, and use a plain open for a file that no step writes";
    case kCleared:
      return "was written by a saved step, and the restart has emptied or removed it, as it may have others; clear old "
             "output only at step 0";
    case kAddedAgain:
      return "may have rows or members of the repeated steps twice, or lack some, since it is changed in place; keep "
             "what steps read back in the checkpoint, but if each only sets a place of its own, declare it with "
             "halyard_file_add";
    case kCountedAgain:
      return "may count the repeated steps twice, or have given them later steps' data, since it is read back and "
             "changed; keep what steps read back in the checkpoint, or give each version a name of its own";
    case kOpenedLate:
      return "is opened in the middle of the work that writes it, so a restart cannot tell which of its lines are "
             "there "
             "already; open it before the loop's first step call, or before the restore if there are no step calls";
    case kBehindBuffer:
      return "is written through a compressor, which cannot go back to a checkpoint; compress it once it is closed, or "
             "write gzip, and close the compressor before each checkpoint call";
    case kWrittenAfterSave:
      return "is written between a save by hand and the next step call, which a restart does not repeat; write a "
             "step's "
             "output before its save";
    case kRenamedWhileOpen:
      return "had been renamed or removed at the checkpoint, while it was still open; close it first";
    case kUnplaced:
      return "may have a heading twice, since its loop had no step left and wrote another heading than before; write "
             "that before the loop";
    case kLineAgain:
      return "has a line from before a save by hand again, since no call marks where that was; write a heading before "
             "the loop, and save a step before its first line";
    case kLost:
      return "had bytes at the checkpoint that are no longer there, as may others; clear old output only at step 0";
    case kUnwatched:
      return "is a program whose files Halyard cannot watch, since it is static or lacks LD_PRELOAD; link it "
             "dynamically, or write its output yourself";
    case kWasPrivate:
      return "was written under a temporary name, and so lacks what the saved steps wrote under another; give it the "
             "same name at each start, and open a growing file with halyard_file_open";
    case kLinked:
      return "has been written while it had another name, whose bytes may thus be another step's; remove it before you "
             "write it anew";
    case kReadBeforeMade:
      return "is read before it is written, and then removed, so a lost step may have used up an older one; if it is "
             "scratch, remove it before you open it, or take its name from mkstemp";
    case kBesideFormerRanks:
      return "is one rank's own, and has been written again on other ranks, so the files of former ranks may be left "
             "beside it; remove those, and let only rank 0 write output or all ranks share it";
    case kAltered:
      return "was written by a saved step, and something else has written it since, such as a job from another step; "
             "resume from a step before it was written";
    case kOfFormerRank:
      return "is of a rank that this job does not have, and ends with output of steps that were repeated";
  }
  return "may be wrong";
}

}  // namespace

uint64_t this_machine() {
  static const uint64_t machine = [] {
    const std::string name = host_name();
    return digest(std::as_bytes(std::span(name))) | 1;
  }();
  return machine;
}

bool is_on_another_machine(uint64_t machine) { return machine != 0 && machine != this_machine(); }

std::string describe_doubt(const std::string& name, FileDoubt doubt) {
  if (name == kNameOfPipesToChildren)
    return "what has gone through a pipe from popen may be lost, or be there twice; write that file yourself, and open "
           "it with halyard_file_open";
  if (name == kNameOfUnwatchedFiles)
    return "Halyard may have missed files that repeated code has changed, since too many were opened between two "
           "steps, two other tools watch those calls, or a later release has saved; open fewer, or leave a tool out";
  return fmt::format("the file '{}' {}", name, what_and_cure(doubt));
}

std::string describe_risk(const std::string& name, FileDoubt doubt) {
  const std::string cause = describe_doubt(name, doubt);
  const std::string harm =
      name == kNameOfPipesToChildren        ? "spoil what goes through a pipe from popen"
      : name == kNameOfUnwatchedFiles       ? "spoil files that Halyard has missed"
      : doubt == FileDoubt::kUnwatched      ? "spoil the files of '" + name + "', which Halyard cannot watch"
      : doubt == FileDoubt::kUnflushed      ? "lose output of the file '" + name + '\''
      : doubt == FileDoubt::kAppended       ? "repeat output of the file '" + name + '\''
      : doubt == FileDoubt::kLinked         ? "spoil the other names of the file '" + name + '\''
      : doubt == FileDoubt::kReadBeforeMade ? "miss older bytes of the file '" + name + '\''
      : doubt == FileDoubt::kAddedAgain     ? "repeat the changes in the file '" + name + '\''
                                            : "have steps read later steps' data in the file '" + name + '\'';
  return fmt::format(
      "a restart could {}, and the job would then end with status {}; {}, or set HALYARD_IGNORE_FILES={}", harm,
      kFileInDoubtStatus, cause.substr(cause.rfind("; ") + 2), name);
}

Bytes FileNotes::encode() const {
  archive::BlockWriter writer;
  writer.put(uint64_t{is_of_step_call});
  const auto put_all = [&](const auto& by_name) {
    writer.put(uint64_t{by_name.size()});
    for (const auto& [name, value] : by_name) writer.put_text(name), writer.put(value);
  };
  put_all(files);
  put_all(doubts);
  writer.put(DatesOfOldNotes{});
  if (history) writer.put_text(*history);
  return std::move(writer).seal(kNotesMagic, 1);
}

std::optional<FileNotes> FileNotes::decode(ByteView bytes) {
  std::optional<archive::ValueReader> reader = archive::unseal(kNotesMagic, after_declared_notes(bytes));
  if (!reader) return std::nullopt;
  FileNotes notes{.is_of_step_call = reader->get<uint64_t>() != 0};
  const auto get_all = [&]<typename Value>(std::map<std::string, Value>& by_name) {
    for (auto left = reader->get<uint64_t>(); left > 0 && !reader->has_overrun(); --left) {
      std::string name = reader->get_text();
      by_name.emplace(std::move(name), reader->get<Value>());
    }
  };
  get_all(notes.files), get_all(notes.doubts);
  if (reader->has_overrun()) return std::nullopt;
  std::erase_if(notes.files, [](const auto& each) { return each.second.has_digest(); });
  reader->get<DatesOfOldNotes>();
  if (std::string history = reader->get_text(); !reader->has_overrun()) notes.history = std::move(history);
  return notes;
}

// A plain stat on NFS may give a size from before another host wrote.
struct stat facts_of_file(const std::string& name) {
  struct stat facts {};
  struct statx fresh {};
  if (statx(AT_FDCWD, path_of_file(name).c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fresh) != 0) return facts;
  facts.st_mode = fresh.stx_mode;
  facts.st_dev = makedev(fresh.stx_dev_major, fresh.stx_dev_minor);
  facts.st_ino = fresh.stx_ino;
  facts.st_ctim = {fresh.stx_ctime.tv_sec, fresh.stx_ctime.tv_nsec};
  facts.st_mtim = {fresh.stx_mtime.tv_sec, fresh.stx_mtime.tv_nsec};
  facts.st_size = static_cast<off_t>(fresh.stx_size);
  return facts;
}

uint64_t local_machine_of(const std::string& name) {
  return archive::is_of_a_local_kind(path_of_file(name)) ? this_machine() : 0;
}

}  // namespace halyard::checkpoint
