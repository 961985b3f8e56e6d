#include "launcher/pmi_server.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstdlib>

#include "base/error.h"
#include "base/text.h"
#include "path/secret.h"

namespace halyard::launcher {
namespace {

// Which ranks share a host, as runs of (first host, hosts, ranks on each).
std::string process_mapping(const JobOptions& options) {
  const Rank each = options.block_of(options.hosts - 1).count;
  const HostIndex larger = options.ranks % options.hosts;
  const std::string first_run = larger ? fmt::format("(0,{},{}),", larger, each + 1) : "";
  return fmt::format("(vector,{}({},{},{}))", first_run, larger, options.hosts - larger, each);
}

}  // namespace

PmiServer::PmiServer(Loop& loop, const JobOptions& options, Listener& listener)
    : loop_(loop), options_(options), listener_(listener), job_name_(fmt::format("halyard_{:x}", random_word())) {
  store_["PMI_process_mapping"] = process_mapping(options);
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

void PmiServer::read_requests(Rank rank) {
  Client& client = clients_.at(rank);
  if (!client.watch) return;
  char buffer[PmiLine::kLongest];
  const ssize_t count = recv(client.socket.get(), buffer, sizeof buffer, 0);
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
  if (command == "get_maxes") return "cmd=maxes kvsname_max=256 keylen_max=64 vallen_max=1024";
  if (command == "get_appnum") return "cmd=appnum appnum=0";
  if (command == "get_universe_size") return fmt::format("cmd=universe_size size={}", options_.ranks);
  if (command == "get_my_kvsname") return "cmd=my_kvsname kvsname=" + job_name_;
  if (command == "put") {
    store_[std::string(request.field("key"))] = request.field("value");
    puts_ += fmt::format("{} {}\n", request.field("key"), request.field("value"));
    return "cmd=put_result rc=0 msg=success";
  }
  if (command == "init") {
    clients_.at(rank).use = Use::kUnfinished;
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
    listener_.on_abort(rank, std::atoi(std::string(request.field("exitcode")).c_str()));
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
  listener_.on_barrier_entered();
  if (std::ssize(in_barrier_) != options_.block_of(options_.host_index).count) return;
  const std::string puts = std::exchange(puts_, {});
  const ByteView bytes = std::as_bytes(std::span(puts));
  listener_.on_barrier_full({bytes.begin(), bytes.end()});
}

void PmiServer::release(ByteView puts) {
  for (const std::string_view line : split({reinterpret_cast<const char*>(puts.data()), puts.size()}, '\n')) {
    const size_t space = line.find(' ');
    store_[std::string(line.substr(0, space))] = line.substr(space + 1);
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
