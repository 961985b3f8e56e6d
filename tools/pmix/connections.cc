// PMIx specifies a callback by which a host supplies the connections, but libpmix 4 never calls it. So this program has
// its own `listen`, `accept` and `accept4`, which the dynamic linker prefers to the C library's. Only libpmix calls
// them.
#include "pmix/connections.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

#include "bootstrap/control.h"

namespace halyard::launcher::pmix {
namespace {

Fd source;
bool is_in_place = false;

}  // namespace

void take_connections_from(Fd launcher) { source = std::move(launcher); }
bool takes_connections() { return is_in_place; }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int listen(int socket, int /*backlog*/) noexcept {
  is_in_place = dup3(source.get(), socket, O_CLOEXEC) >= 0;
  return is_in_place ? 0 : -1;
}

extern "C" [[gnu::visibility("default")]] int accept(int /*socket*/, sockaddr* /*address*/, socklen_t* /*size*/) {
  std::byte nothing{};
  Fd connection;
  receive_packet(source, writable_bytes_of(nothing), connection);
  const int descriptor = connection.get();
  connection.release();
  if (descriptor < 0) errno = ECONNABORTED;  // after any other error libpmix stops listening
  return descriptor;
}

extern "C" [[gnu::visibility("default")]] int accept4(int socket, sockaddr* address, socklen_t* size, int flags) {
  const int descriptor = accept(socket, address, size);
  if (descriptor >= 0 && (flags & SOCK_NONBLOCK)) fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NONBLOCK);
  return descriptor;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace halyard::launcher::pmix
