#include "launcher/metrics/server.h"

#include <microhttpd.h>

#include <deque>
#include <mutex>

#include "base/error.h"
#include "base/threads.h"
#include "launcher/mesh/hub_address.h"
#include "path/interfaces.h"

namespace halyard::launcher::metrics {
namespace {

constexpr size_t kBytesPerClient = 16 * kKiB;
constexpr unsigned kIdleSeconds = 10;
// A client that trickles is never idle. So beyond this many the oldest is cut off, and there is always room for a new
// one.
constexpr size_t kClientsKept = Server::kMostClients * 3 / 4;

Fd listen_for_scrapes(const std::string& text) try {
  const mesh::HubAddress where = mesh::parse_hub_address(text);
  const std::optional<IpAddress> address = where.resolve().get();
  if (!address) fail(HALYARD_INVALID_ARGUMENT, "cannot find the address of {}", where.name);
  return bind_socket(SOCK_STREAM, *address, {where.port, where.port}).socket;
} catch (const Error& error) {
  const bool is_taken = std::string_view(error.what()).ends_with("HALYARD_PORTS");
  fail(HALYARD_INVALID_ARGUMENT, "--metrics {}: {}", text, is_taken ? "that port is not free" : error.what());
}

MHD_Result respond(MHD_Connection* connection, unsigned status, std::string text) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY), MHD_destroy_response);
  if (!response) return MHD_NO;
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_ALLOW, "GET, HEAD");
  return MHD_queue_response(connection, status, response.get());
}

}  // namespace

struct Server::State {
  // To answer as soon as the headers are there closes the connection, with any body unread.
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path, const char* method,
                               const char* /*version*/, const char* /*body*/, size_t* /*body_bytes*/,
                               void** /*request*/) try {
    if (method != std::string_view("GET") && method != std::string_view("HEAD"))
      return respond(connection, MHD_HTTP_METHOD_NOT_ALLOWED, "nothing can be changed here\n");
    if (path != std::string_view("/metrics")) return respond(connection, MHD_HTTP_NOT_FOUND, "ask for /metrics\n");
    return respond(connection, MHD_HTTP_OK, exposition_of(static_cast<State*>(self)->copy()));
  } catch (const std::bad_alloc&) {
    return MHD_NO;
  }

  static void on_connection(void* self, MHD_Connection* connection, void** /*context*/,
                            MHD_ConnectionNotificationCode event) {
    std::deque<MHD_Connection*>& clients = static_cast<State*>(self)->clients;
    std::erase(clients, connection);
    if (event == MHD_CONNECTION_NOTIFY_STARTED) clients.push_back(connection);
    if (clients.size() <= kClientsKept) return;
    shutdown(MHD_get_connection_info(clients.front(), MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd, SHUT_RDWR);
    clients.pop_front();
  }

  inspect::Metrics copy() {
    const std::lock_guard lock(mutex);
    return latest;
  }

  std::mutex mutex;
  inspect::Metrics latest;
  std::deque<MHD_Connection*> clients;  // the oldest first; only the server's thread uses it
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon{nullptr, MHD_stop_daemon};
};

Server::Server(const std::string& address) : state_(std::make_unique<State>()) {
  Fd listener = listen_for_scrapes(address);
  const SignalsBlocked for_its_thread;
  // With poll it accepts one client in each round, and serves the others between, so that a flood cannot starve them.
  state_->daemon.reset(MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC, 0, nullptr, nullptr, State::on_request, state_.get(),  //
      MHD_OPTION_LISTEN_SOCKET, listener.get(),                                                          //
      MHD_OPTION_CONNECTION_LIMIT, kMostClients,                                                         //
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kBytesPerClient,                                               //
      MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds,                                                       //
      MHD_OPTION_NOTIFY_CONNECTION, State::on_connection, state_.get(), MHD_OPTION_END));
  if (!state_->daemon) fail_errno("start the server for --metrics");
  listener.release();
}

Server::~Server() = default;

void Server::publish(const inspect::Metrics& metrics) {
  if (const std::unique_lock lock(state_->mutex, std::try_to_lock); lock) state_->latest = metrics;
}

}  // namespace halyard::launcher::metrics
