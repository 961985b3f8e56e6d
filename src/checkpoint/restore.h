// One restore of a checkpoint object. Every member has come before any reads or writes its memory, none changes that
// if any refuses the checkpoint, and none goes on until all have their state.
//
// On a large job each round costs as much as several steps. A restart's restore takes three: for the object's identity,
// the choice of a checkpoint, and the end. Noted files add one, and so does a checkpoint that a member may refuse.
#pragma once

#include "checkpoint/checkpoint.h"
#include "checkpoint/resumption.h"
#include "checkpoint/session/agreement.h"

namespace halyard::checkpoint {

class Checkpoint::Restore {
 public:
  // After the members have agreed on the object.
  Restore(Checkpoint& object, Use use, Start start);

  // Collective. It throws unless there is a state to go on from.
  void run();

 private:
  bool is_lost() const { return loaded_.origin == HALYARD_ORIGIN_LOST; }
  bool takes_state() const { return loaded_.state && !renews_; }
  bool saves_start() const { return renews_ || (starts_ && start_ != Start::kFromTheTop); }

  void load();
  void agree_on_origin();
  bool has_left_initial_state();
  void follow_placement(const archive::Layout& found);
  void judge();
  void take_over();
  void take_state();
  void accept();
  void save_again();
  void require_recorded_choice();

  Checkpoint& object_;
  Session& session_ = object_.session_;
  KeptMemory& memory_ = object_.memory_;
  Storage& storage_ = *object_.storage_;
  const Use use_;
  const Start start_;
  Agreement agreement_{session_.group()};
  Resumption resumption_;
  Storage::Loaded loaded_;
  Resumption::Vote saver_{};
  bool starts_ = false;  // a loop goes on from the memory as it is
  bool renews_ = false;  // the saved initial state gives way to the one in memory
  bool has_grown_from_one_ = false;
};

}  // namespace halyard::checkpoint
