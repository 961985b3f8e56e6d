#include "checkpoint/rehearsal.h"

#include <csignal>

#include "checkpoint/exit.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

std::vector<std::string> names_in(const KeptMemory& memory) {
  std::vector<std::string> names;
  for (archive::Entry& entry : memory.entries()) names.push_back(std::move(entry.name));
  return names;
}

}  // namespace

Rehearsal::Rehearsal(const Session& session, KeptMemory& memory, std::string object_name)
    : session_(session),
      memory_(memory),
      folder_(session.agent().settings().rehearsal),
      stop_(folder_.stop(session.stored().object)),
      notes_(folder_.begin_notes(session.stored().object, session.agent().self().rank,
                                 {std::move(object_name), names_in(memory), world_incarnation})),
      digests_(memory.entries().size()) {}

void Rehearsal::note(archive::Moment moment, bool is_spoilt) {
  if (is_spoilt) digests_.assign(digests_.size(), archive::Notes::kUnknown);
  notes_.add(moment, digests_);
}

// What the program has printed so far is compared too, so it must not be lost.
void Rehearsal::die_if_due(archive::Moment moment) const {
  if (!stop_ || stop_->moment != moment || !stop_->kills || session_.group().members().self() != 0) return;
  folder_.remove_stop(session_.stored().object);
  flush_streams_and_end([] { raise(SIGKILL); });
}

void Rehearsal::pause_if_due(archive::Moment moment) const {
  if (!stops_at(moment)) return;
  for (const Time end = now() + stop_->pause; now() < end; std::this_thread::sleep_for(kPromptCheckPeriod))
    session_.check();
}

}  // namespace halyard::checkpoint
