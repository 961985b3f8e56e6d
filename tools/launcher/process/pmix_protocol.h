// What a launcher and its halyard-pmix say to each other. That program's two arguments are descriptors of packet
// sockets. These messages pass over the first. The second brings it the ranks' connections, each with one byte.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/handles.h"
#include "base/ids.h"
#include "launcher/core/encoding.h"

namespace halyard::launcher::pmix {

constexpr const char* kServerName = "halyard-pmix";

// Several launchers may share a machine, so its name would not do.
inline std::string host_name(size_t host) { return "host" + std::to_string(host); }

// The launcher's first message.
struct World {
  std::string name;
  std::vector<std::vector<Rank>> hosts;  // the ranks of each, in order
  uint32_t own_host = 0;
  HALYARD_FIELDS(name, hosts, own_host)
};

// The answer to it.
struct Started {
  std::string failure;  // empty if connections may come
  HALYARD_FIELDS(failure)
};

// This host's data, once all its ranks have entered a fence of the world. The answer has every host's.
struct Fence {
  Bytes data;
  HALYARD_FIELDS(data)
};

// Each is sent before the rank's call returns, and so before the rank can exit.
struct Connected {
  Rank rank = kNoRank;
};
struct Finalized {
  Rank rank = kNoRank;
};
struct Aborted {
  Rank rank = kNoRank;
  int exit_status = 0;
};

// The launcher sends it, and gets it back.
struct Echo {
  uint8_t unused = 0;
};

using Message = std::variant<World, Started, Fence, Connected, Finalized, Aborted, Echo>;

// Neither blocks, however long the message: it goes as a file in memory. As with send_packet and receive_packet, errno
// says why none went or came.
bool send(const Fd& socket, const Message& message);
std::optional<Message> receive(const Fd& socket);

}  // namespace halyard::launcher::pmix
