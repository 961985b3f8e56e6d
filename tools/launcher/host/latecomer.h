// A launcher that asks for a host index of a job that is already running may be that host come back, or may have been
// started by mistake, or for another job. It stands by in any case, but in the last two it must claim no success.
#pragma once

#include "launcher/host/host.h"

namespace halyard::launcher {

class Latecomer {
 public:
  explicit Latecomer(const Host& host) : host_(host) {}

  void follow(const Record& record);
  // Why it is to leave the job now.
  std::optional<Cause> reason_to_leave() const;
  // What is to take the place of the job's success.
  std::optional<Cause> disclaimer() const;

 private:
  bool is_new() const { return now() - came_at_ <= host_.settings.startup_timeout; }

  const Host& host_;
  const Time came_at_ = now();
  bool is_duplicate_ = true;     // the index has always been held by another launcher that asked for it
  bool is_of_full_set_ = false;  // with one for every index; hosts that all come back together look the same
  bool was_needed_ = false;
};

}  // namespace halyard::launcher
