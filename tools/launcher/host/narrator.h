// Says in plain words what has changed from one version of the record to the next that this launcher sees.
#pragma once

#include "launcher/host/host.h"

namespace halyard::launcher {

// Why the world's present incarnation has been opened.
std::string describe_restart(const Record& record, const record::World& world);

class Narrator {
 public:
  explicit Narrator(const Host& host) : host_(host) {}

  // From the first version of which this launcher is a member.
  void follow(const Record& record);

 private:
  void follow_self(const Record& record);
  void tell_of_obstacle(const Record& record);
  void follow_shards(const Record& record);
  void follow_world(const Record& record, const record::World& world);

  const Host& host_;
  bool has_begun_ = false;
  bool has_told_obstacle_ = false;
  uint32_t resizings_ = 0;  // Resizing::count, in the latest incarnation
  bool is_rebuilding_ = false;
  record::Member self_;
  std::map<record::WorldId, Incarnation> incarnations_;
  std::vector<Token> holders_;  // by index, in the latest incarnation
};

}  // namespace halyard::launcher
