#include "bootstrap/bootstrap.h"

#include <poll.h>

#include <cerrno>
#include <climits>
#include <cstdlib>

#include "base/text.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"

namespace halyard {
namespace {

// A job of one.
class Alone final : public Bootstrap {
 public:
  std::vector<Ipv4> addresses() override { return {loopback_address()}; }

  Job exchange(const Card& mine, Time /*deadline*/) override {
    card_ = mine;
    card_.host = card_.incarnation = 0;
    return {.id = random_word(), .rank = 0, .secret = Secret(random_passphrase()), .cards = {&card_, 1}};
  }

 private:
  Card card_;
};

}  // namespace

bool await_socket(int socket, short events, Time deadline) {
  pollfd request{.fd = socket, .events = events};
  while (true) {
    const timespec left = to_timespec(deadline - now());
    const int ready = ppoll(&request, 1, &left, nullptr);
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
}

std::unique_ptr<Bootstrap> Bootstrap::open(const Settings& settings, const halyard_init_options* /*options*/) {
  if (const char* control = std::getenv("HALYARD_LAUNCHER_FD"))
    return open_launched(settings, static_cast<int>(parse_integer(control, 0, INT_MAX)));
  return std::make_unique<Alone>();
}

}  // namespace halyard
