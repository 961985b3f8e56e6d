#include "launcher/process/pmi_server.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/error.h"
#include "base/text.h"
#include "launcher/process/family.h"
#include "path/secret.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

constexpr size_t kLongestPmiValue = 1024;

// Which ranks share a host, as runs of (first host, hosts, ranks on each).
std::string process_mapping(std::span<const PmiServer::Run> layout) {
  std::string mapping = "(vector";
  while (!layout.empty()) {
    const PmiServer::Run first = layout.front();
    size_t hosts = 1;
    while (hosts < layout.size() && layout[hosts].host == first.host + hosts && layout[hosts].ranks == first.ranks)
      ++hosts;
    mapping += fmt::format(",({},{},{})", first.host, hosts, first.ranks);
    layout = layout.subspan(hosts);
  }
  return mapping + ")";
}

}  // namespace

void PmiServer::begin(std::span<const Run> layout, size_t local_ranks) {
  ranks_ = 0;
  for (const Run& run : layout) ranks_ += run.ranks;
  local_ranks_ = local_ranks;
  job_name_ = fmt::format("halyard_{:x}", random_word());
  store_.clear();
  puts_.clear();
  in_barrier_.clear();
  // Without it, MPICH compares the hosts' names.
  if (std::string mapping = process_mapping(layout); mapping.size() < kLongestPmiValue)
    store_["PMI_process_mapping"] = std::move(mapping);
}

void PmiServer::open(Rank rank, Fd socket) {
  Client& client = clients_[rank];
  client.socket = std::move(socket);
  client.watch.emplace(loop_, client.socket.get(), [this, rank] { read_requests(rank); });
}

PmiServer::Use PmiServer::close(Rank rank) {
  read_requests(rank);
  return clients_.extract(rank).mapped().use;
}

bool PmiServer::has_aborted(Rank rank) {
  if (clients_.at(rank).use == Use::kUnfinished) read_requests(rank);
  return clients_.at(rank).has_aborted;
}

void PmiServer::read_requests(Rank rank) {
  Client& client = clients_.at(rank);
  if (!client.watch) return;
  char buffer[PmiLine::kLongest];
  Fd unwanted;
  // A process that uses only MPI is known by nothing else.
  const ssize_t count = receive_with_sender(client.socket, writable_bytes_of(buffer), unwanted, client.sender);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) return client.watch.reset();
  client.received.append(buffer, count);
  try {
    while (const std::optional<PmiLine> request = PmiLine::take(client.received)) reply(rank, answer(rank, *request));
  } catch (const Error&) {
    client.watch.reset();
    client.socket = {};
  }
}

// Empty if no answer is due yet.
std::string PmiServer::answer(Rank rank, const PmiLine& request) {
  const std::string_view command = request.field("cmd");
  if (command == "get") return get(request.field("key"));
  if (command == "get_maxes")
    return fmt::format("cmd=maxes kvsname_max=256 keylen_max=64 vallen_max={}", kLongestPmiValue);
  if (command == "get_appnum") return "cmd=appnum appnum=0";
  if (command == "get_universe_size") return fmt::format("cmd=universe_size size={}", ranks_);
  if (command == "get_my_kvsname") return "cmd=my_kvsname kvsname=" + job_name_;
  if (command == "put") {
    store_[std::string(request.field("key"))] = request.field("value");
    puts_ += fmt::format("{} {}\n", request.field("key"), request.field("value"));
    return "cmd=put_result rc=0 msg=success";
  }
  if (command == "init") {
    Client& client = clients_.at(rank);
    if (std::exchange(client.user, client.sender) != client.sender && is_unfinished(rank))
      listener_.on_mpi_deserted(rank);
    client.use = Use::kUnfinished;
    return fmt::format("cmd=response_to_init pmi_version=1 pmi_subversion=1 rc={}",
                       request.field("pmi_version") == "1" ? 0 : -1);
  }
  if (command == "finalize") {
    clients_.at(rank).use = Use::kFinalized;
    return "cmd=finalize_ack";
  }
  if (command == "barrier_in") {
    enter_barrier(rank);
    return {};
  }
  if (command == "abort") {
    // MPICH 5 waits for no answer, and returns to the program. If it were killed, the others would hear of that first.
    Client& client = clients_.at(rank);
    if (!std::exchange(client.has_aborted, true)) client.is_silenced = !freeze_program(client.sender);
    listener_.on_mpi_abort(rank, std::atoi(std::string(request.field("exitcode")).c_str()));
    return {};
  }
  // Spawning, whose request takes many lines, and the naming service are not supported.
  if (request.text() == "endcmd") return "cmd=spawn_result rc=-1";
  if (command.empty()) return {};
  return fmt::format("cmd={}_result rc=-1 msg=not_supported", command.substr(0, command.find('_')));
}

std::string PmiServer::get(std::string_view key) const {
  const auto found = store_.find(std::string(key));
  if (found == store_.end()) return "cmd=get_result rc=-1 msg=key_not_found value=unknown";
  return "cmd=get_result rc=0 msg=success value=" + found->second;
}

void PmiServer::enter_barrier(Rank rank) {
  in_barrier_.push_back(rank);
  if (in_barrier_.size() != local_ranks_) return;
  const std::string puts = std::exchange(puts_, {});
  const ByteView bytes = std::as_bytes(std::span(puts));
  listener_.on_barrier_full({bytes.begin(), bytes.end()});
}

void PmiServer::release(std::span<const Bytes> puts) {
  for (const Bytes& part : puts) {
    for (const std::string_view line : split({reinterpret_cast<const char*>(part.data()), part.size()}, '\n')) {
      const size_t space = line.find(' ');
      store_[std::string(line.substr(0, space))] = line.substr(space + 1);
    }
  }
  for (const Rank rank : std::exchange(in_barrier_, {})) reply(rank, "cmd=barrier_out");
}

// A client waits for each answer, so its socket always has room.
void PmiServer::reply(Rank rank, std::string line) {
  const auto client = clients_.find(rank);
  if (line.empty() || client == clients_.end()) return;
  line += '\n';
  send(client->second.socket.get(), line.data(), line.size(), MSG_NOSIGNAL);
}

}  // namespace halyard::launcher
