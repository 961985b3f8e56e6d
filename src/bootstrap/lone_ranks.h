// How a launcher learns that a rank has started a job of one behind a wrapper that passed on neither the environment
// nor the descriptors. Only its ancestry is left to such a process. So the launcher keeps a file in memory, and the
// process opens that through /proc, as only the same user or root can, and notes the child that it descends from.
//
// In a namespace of its own it sees no ancestor, but may still write to the launcher's pipes. Their modes carry the
// launcher's mark, and the process's answer.
#pragma once

#include <sys/types.h>

#include "base/handles.h"

namespace halyard {

class LoneRanks {
 public:
  LoneRanks();

  // A process has run alone, or has been refused since its socket to the launcher had been closed.
  enum class Note { kAlone = 1, kRefused = -1 };

  // Whether `child`, which has exited, has been so noted. It is then forgotten, since its id may be used again.
  bool take(pid_t child, Note note = Note::kAlone);

  // For the launcher's end of a rank's output. That of a job of one rank takes no notes.
  static void mark_stream(const Fd& pipe, bool takes_notes);
  static bool is_noted_on(const Fd& pipe);
  // For a rank's end: whether it is a pipe that a launcher reads.
  static bool is_marked(int stream);

  // Notes this process with the nearest launcher among its ancestors, or else with the one that takes its output.
  static void note_self(Note note = Note::kAlone);

 private:
  Fd file_;
  Mapping mapping_;
};

}  // namespace halyard
