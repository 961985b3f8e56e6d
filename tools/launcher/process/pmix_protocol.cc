#include "launcher/process/pmix_protocol.h"

#include <unistd.h>

#include <cerrno>

#include "bootstrap/control.h"

namespace halyard::launcher::pmix {

bool send(const Fd& socket, const Message& message) {
  const Bytes bytes = encoding::encode(message);
  const size_t size = bytes.size();
  const Fd file = make_memory_file("halyard-pmix", size);
  if (write(file.get(), bytes.data(), size) != std::ssize(bytes)) fail_errno("write a message about PMIx");
  return send_packet(socket, bytes_of(size), &file);
}

std::optional<Message> receive(const Fd& socket) {
  size_t size = 0;
  Fd file;
  errno = 0;
  if (!receive_packet(socket, writable_bytes_of(size), file)) return std::nullopt;
  Bytes bytes(size);
  if (pread(file.get(), bytes.data(), size, 0) != std::ssize(bytes)) fail_errno("read a message about PMIx");
  return encoding::decode<Message>(bytes);
}

}  // namespace halyard::launcher::pmix
