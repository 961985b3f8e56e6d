// Finds time levels that a restart has put into each other's roles.
//
// A restore gives back arrays, and not the program's variables that point to them. So the step after each save is
// watched, and the host's store is told which kept arrays the grids exchanged in it. When a restart repeats that step,
// a field must not exchange only other ones. No values are compared, so a program may be random.
#pragma once

#include "bootstrap/store_protocol.h"
#include "checkpoint/kept_memory.h"
#include "checkpoint/session.h"
#include "halo/exchange_watch.h"

namespace halyard::checkpoint {

class LevelWatch {
 public:
  LevelWatch(const Session& session, const KeptMemory& memory) : session_(session), memory_(memory) {}

  void on_restored(const ExchangeNotes& earlier);
  // At each step or save, before its snapshot. Throws if the step before has shown the mistake.
  void on_call(uint64_t step, bool saves);
  // After the last step. It throws likewise.
  void end_step();

 private:
  void watch(uint64_t step);
  void tell_store() const;

  const Session& session_;
  const KeptMemory& memory_;
  ExchangeNotes notes_{};
  std::optional<uint64_t> latest_call_;
  bool do_steps_repeat_ = false;  // a number then stands for no one state
  ExchangeNote seen_;             // the watch's, while there is one
  std::optional<ExchangeWatch> watch_;
};

}  // namespace halyard::checkpoint
