// Notices that a restarted program no longer asks for the object that has its work, as when a name has the job's size
// in it. A program makes its objects in turn, so whatever it makes before it comes to a saved one, it has made before.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

class AskedObjects {
 public:
  // This host's ranks have been given the object's state, or told that it has none.
  void note(record::WorldId world, Incarnation incarnation, record::ObjectId object);
  void drop_ended(const record::Record& record);

  // A checkpoint of the whole job that this incarnation has yet to ask for, if it asks for an object that is new.
  const Checkpoint* passed_by(const Context& context, record::WorldId world, Incarnation incarnation,
                              record::ObjectId object) const;

 private:
  // Beyond so many, no object of the world counts as new.
  static constexpr size_t kMostObjects = 100'000;

  std::map<record::WorldId, std::map<record::ObjectId, Incarnation>> latest_;  // to have asked
};

}  // namespace halyard::launcher::store
