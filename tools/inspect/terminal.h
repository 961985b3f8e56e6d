// Takes over the whole terminal screen. However the program ends, except by SIGKILL, the terminal is restored.
#pragma once

#include <termios.h>

#include <csignal>
#include <span>
#include <string>
#include <vector>

#include "base/handles.h"
#include "base/time.h"

namespace halyard::inspect {

class Terminal {
 public:
  static bool available();
  Terminal();
  Terminal(const Terminal&) = delete;
  ~Terminal();

  size_t height() const;
  // Breaks lines that are too long, between words.
  std::vector<std::string> wrap(std::span<const std::string> lines) const;
  // Cuts lines that are too long, and highlights the heading.
  void draw(std::span<const std::string> lines, size_t heading) const;

  // Returns a key: an arrow as j or k, a page key as space or b, and whatever means "end" as q. Returns kRedraw if the
  // screen needs it, and kNoKey at the deadline.
  static constexpr char kRedraw = '\f';
  static constexpr char kNoKey = 0;
  char await_key(Time deadline);

 private:
  void enter();
  void leave() const;
  char on_signal();

  termios before_{};
  sigset_t unblocked_{};
  Fd signals_;
  std::string typed_;
};

}  // namespace halyard::inspect
