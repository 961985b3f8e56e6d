#include "checkpoint/files/output.h"

#include <thread>

#include "checkpoint/session/store_call.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

void note_lost_output(FileNotes& notes) { notes.doubts.emplace(kNameOfStandardOutput, FileDoubt::kUnwritten); }

void await_delivery_of_output(const Session& session, bool has_directory, FileNotes& notes) {
  const LauncherPage* page = session.launch().page;
  if (!page || (page->holds_output == 0 && !has_directory)) return;
  const uint64_t begun = page->output_rounds_begun;
  session.agent().bootstrap().report({.kind = Report::Kind::kAwaitsOutput}, {});
  for (Duration pause = kHeldStreamCheckPeriod; page->output_rounds_done <= begun;
       pause = std::min(2 * pause, kPromptCheckPeriod)) {
    check_wait_for_launcher(session);
    std::this_thread::sleep_for(pause);
  }
  if (page->has_lost_output != 0) note_lost_output(notes);
  if (page->has_held_output != 0) notes.doubts.emplace(kNameOfStandardOutput, FileDoubt::kBehindFilter);
}

}  // namespace halyard::checkpoint
