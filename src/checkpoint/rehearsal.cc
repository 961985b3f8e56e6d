#include "checkpoint/rehearsal.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>

#include "bootstrap/lone_ranks.h"
#include "checkpoint/files/exit.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

std::vector<std::string> names_in(const KeptMemory& memory) {
  std::vector<std::string> names;
  for (archive::Entry& entry : memory.entries()) names.push_back(std::move(entry.name));
  return names;
}

std::atomic<bool> is_at_results = false;

// A file or a filter that takes the program's output gets no mark.
void mark_results(bool begin) {
  if (is_at_results.exchange(begin) == begin || !(LoneRanks::is_marked(STDOUT_FILENO) || isatty(STDOUT_FILENO))) return;
  flush_output();
  dprintf(STDOUT_FILENO, "%s\n", std::string(begin ? archive::kMarkOfResults : archive::kMarkOfSteps).c_str());
}

}  // namespace

Rehearsal::Rehearsal(const Session& session, KeptMemory& memory, std::string object_name)
    : session_(session),
      memory_(memory),
      folder_(session.agent().settings().rehearsal),
      stop_(folder_.stop(session.stored().object)),
      last_step_(folder_.last_step(session.stored().object)),
      notes_(folder_.begin_notes(session.stored().object, session.agent().self().rank,
                                 {std::move(object_name), names_in(memory), world_incarnation})),
      digests_(memory.entries().size()) {
  mark_results(false);
}

// Tells the launcher whether what is printed next is a result. A program may tell of a restart during its first step,
// even if that is the last.
void Rehearsal::mark_output(archive::Moment moment) {
  const bool is_first = !std::exchange(has_stepped_, true);
  mark_results(last_step_ && world_incarnation > 0 && (moment.is_end || (moment.step == last_step_ && !is_first)));
}

void Rehearsal::note(archive::Moment moment, bool is_spoilt) {
  if (is_spoilt) digests_.assign(digests_.size(), archive::Notes::kUnknown);
  notes_.add(moment, digests_);
}

// A kill before the last step keeps the results from being written twice, which another run tries.
void Rehearsal::before(archive::Moment moment, bool will_save, FunctionRef<void()> finish_save) {
  if (owes_kill_ && !stops_at(moment) && (will_save || moment.is_end || moment.step == last_step_)) kill(finish_save);
}

void Rehearsal::after(archive::Moment moment, FunctionRef<void()> finish_save) {
  if (const std::optional<archive::Stop> stop = stop_; stop && stop->moment == moment) {
    if (stop->kind == archive::Stop::kPause)
      pause();
    else if (stop->kind == archive::Stop::kKillAtOnce)
      kill(finish_save);
    else
      owes_kill_ = true;
  }
  mark_output(moment);
}

// What the program has printed is compared too, so it must not be lost. And what it has written to a file since the
// save is there twice only if it has left the buffer.
void Rehearsal::kill(FunctionRef<void()> finish_save) {
  owes_kill_ = false;
  finish_save();
  flush_output();
  if (session_.group().members().self() != 0) return pause();
  folder_.remove_stop(session_.stored().object);
  flush_streams_and_end([] { raise(SIGKILL); });
}

// It lasts for a limited time, since the save may need this member's next step.
void Rehearsal::pause() const {
  for (const Time end = now() + stop_.value().pause; now() < end; std::this_thread::sleep_for(kPromptCheckPeriod))
    session_.check();
}

}  // namespace halyard::checkpoint
