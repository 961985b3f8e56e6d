#include "inspect/terminal.h"

#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <cstdio>

#include "base/error.h"
#include "inspect/query.h"

namespace halyard::inspect {
namespace {

void show(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
}

winsize screen() {
  winsize size{};
  return ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 0 && size.ws_col > 0 ? size
                                                                                            : winsize{24, 80, 0, 0};
}

char take_key(std::string& typed) {
  constexpr std::pair<std::string_view, char> kSequences[] = {
      {"\033[A", 'k'}, {"\033[B", 'j'}, {"\033[5~", 'b'}, {"\033[6~", ' '}};
  std::pair<size_t, char> key{1, typed.front()};
  for (const auto& [sequence, meaning] : kSequences)
    if (typed.starts_with(sequence)) key = {sequence.size(), meaning};
  typed.erase(0, key.first);
  return key.second;
}

}  // namespace

bool Terminal::available() {
  const char* kind = std::getenv("TERM");
  return isatty(STDIN_FILENO) && isatty(STDOUT_FILENO) && kind && std::string_view(kind) != "dumb";
}

Terminal::Terminal() {
  sigset_t heard;
  sigemptyset(&heard);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH}) sigaddset(&heard, signal);
  signals_ = Fd::checked(signalfd(-1, &heard, SFD_CLOEXEC), "listen for signals");
  sigprocmask(SIG_BLOCK, &heard, &unblocked_);
  enter();
}

Terminal::~Terminal() {
  leave();
  sigprocmask(SIG_SETMASK, &unblocked_, nullptr);
}

void Terminal::enter() {
  tcgetattr(STDIN_FILENO, &before_);
  termios raw = before_;
  raw.c_lflag &= ~(ICANON | ECHO);
  raw.c_cc[VMIN] = 1;
  tcsetattr(STDIN_FILENO, TCSANOW, &raw);
  show("\033[?1049h\033[?25l");  // the other screen, and no cursor
}

void Terminal::leave() const {
  show("\033[?25h\033[?1049l");
  tcsetattr(STDIN_FILENO, TCSANOW, &before_);
}

size_t Terminal::height() const { return screen().ws_row; }

std::vector<std::string> Terminal::wrap(std::span<const std::string> lines) const {
  const size_t width = screen().ws_col;
  std::vector<std::string> wrapped;
  for (std::string_view line : lines) {
    for (size_t space; line.size() > width && (space = line.rfind(' ', width)) != line.npos;) {
      wrapped.emplace_back(line.substr(0, space));
      line.remove_prefix(space + 1);
    }
    wrapped.emplace_back(line);
  }
  return wrapped;
}

void Terminal::draw(std::span<const std::string> lines, size_t heading) const {
  const winsize size = screen();
  std::string text;
  for (size_t row = 0; row < size.ws_row; ++row)
    text += fmt::format("\033[{};1H{}{:{}.{}}\033[m", row + 1, row == heading ? "\033[7m" : "",
                        row < lines.size() ? lines[row] : "", size.ws_col, size.ws_col);
  show(text);
}

char Terminal::await_key(Time deadline) {
  if (!typed_.empty()) return take_key(typed_);
  std::array<pollfd, 2> interests{{{signals_.get(), POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}}};
  await_any(interests, deadline);
  if (interests[0].revents != 0) return on_signal();
  if (interests[1].revents == 0) return kNoKey;
  std::array<char, 64> bytes;
  const ssize_t count = read(STDIN_FILENO, bytes.data(), bytes.size());
  if (count <= 0) return 'q';
  typed_.assign(bytes.data(), count);
  return take_key(typed_);
}

char Terminal::on_signal() {
  signalfd_siginfo signal{};
  if (read(signals_.get(), &signal, sizeof signal) < 0 || signal.ssi_signo == SIGWINCH) return kRedraw;
  if (signal.ssi_signo != SIGTSTP) return 'q';
  leave();
  raise(SIGSTOP);
  enter();
  return kRedraw;
}

}  // namespace halyard::inspect
