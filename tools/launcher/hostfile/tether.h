// A launcher's end of its connection to the front.
#pragma once

#include "base/settings.h"
#include "launcher/hostfile/outbox.h"
#include "launcher/hostfile/protocol.h"
#include "launcher/process/output.h"

namespace halyard::launcher::hostfile {

// What ssh starts: it reads its commission, and becomes the `halyard run` that this describes.
[[noreturn]] void await_orders();

class Tether {
 public:
  // Takes the standard input for the orders, and leaves in its place a copy of the front's file, or a pipe that it
  // feeds.
  Tether(Loop& loop, Output& output, const Settings& settings);

  // `metrics` is null until this launcher is a member.
  void report(const inspect::Metrics* metrics);
  // After each pass of the loop.
  void update();
  void finish(const Finished& finished);

 private:
  void read_orders();
  void obey(const Order& order);
  void await_heartbeat();
  void hang_up();
  void repeat();

  Output& output_;
  const Settings& settings_;
  Fd orders_;
  std::optional<FdWatch> watch_;
  std::string unfinished_;
  Outbox input_;
  Timer silence_;
  Running running_;
  uint64_t end_of_bulletin_ = 0;  // as Output::bytes_queued
  bool has_finished_ = false;
};

}  // namespace halyard::launcher::hostfile
