// Notices that a restarted program no longer asks for the object that has its work, as when a name has the job's size
// in it. A program makes its objects in turn, so whatever it makes before it comes to a saved one, it has made before.
#pragma once

#include "bootstrap/store_protocol.h"
#include "launcher/store/context.h"

namespace halyard::launcher::store {

class AskedObjects {
 public:
  // This host's ranks have been given the object's state, or told that it has none.
  void note(record::WorldId world, Incarnation incarnation, record::ObjectId object);
  void drop_ended(const record::Record& record);

  // The checkpoint of the whole job's latest saved object, if this incarnation asks for a new object before that one.
  // Earlier ones do not count, since a sweep may skip its finished shots, nor do inner ones that their loop has passed.
  const Checkpoint* passed_by(const Context& context, record::WorldId world, Incarnation incarnation,
                              record::ObjectId object) const;

 private:
  // Beyond so many, no object of the world counts as new.
  static constexpr size_t kMostObjects = 100'000;

  struct Asked {
    uint32_t turn = 0;  // of its first time, among the world's objects
    Incarnation latest = 0;
  };

  std::map<record::WorldId, std::map<record::ObjectId, Asked>> worlds_;
};

// For an object that has nothing. All the members of its group may have moved to hosts with another name for the
// program.
void warn_of_other_build(Context& context, record::WorldId world, Incarnation incarnation, const StoreRequest& asked);

}  // namespace halyard::launcher::store
