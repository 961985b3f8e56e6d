// halyard-pmix: libpmix's server, for one host's ranks of one incarnation. launcher/process/pmix_server.h starts it.
#include <fmt/ranges.h>
#include <pmix.h>
#include <pmix_server.h>
#include <poll.h>
#include <sys/prctl.h>

#include <csignal>
#include <deque>
#include <mutex>

#include "common/temporary_folder.h"
#include "launcher/process/pmix_protocol.h"
#include "path/sockets.h"
#include "pmix/connections.h"

namespace halyard::launcher::pmix {
namespace {

// libpmix's callbacks come on a thread of its own, and carry no argument of ours.
Fd to_launcher;
std::mutex fences_mutex;
std::deque<std::pair<pmix_modex_cbfunc_t, void*>> fences;  // the launcher answers them in turn

void await_launcher(short events) {
  pollfd request{.fd = to_launcher.get(), .events = events};
  poll(&request, 1, -1);
}

void tell(const Message& message) {
  while (!send(to_launcher, message) && would_block()) await_launcher(POLLOUT);
}

// Empty once the launcher has finished with this process, or has died.
std::optional<Message> hear() {
  for (;; await_launcher(POLLIN))
    if (std::optional<Message> message = receive(to_launcher); message || !would_block()) return message;
}

void check(pmix_status_t status, std::string_view doing) {
  if (status != PMIX_SUCCESS && status != PMIX_OPERATION_SUCCEEDED)
    fail(HALYARD_LAUNCH_FAILED, "PMIx cannot {}: {}", doing, PMIx_Error_string(status));
}

template <typename News>
pmix_status_t on_client(const pmix_proc_t* client, void* /*object*/, pmix_op_cbfunc_t /*done*/, void* /*argument*/) {
  tell(News{static_cast<Rank>(client->rank)});
  return PMIX_OPERATION_SUCCEEDED;
}

// It is never answered. The rank waits to be killed, or the news of its exit would get to the others first.
pmix_status_t on_abort(const pmix_proc_t* client, void* /*object*/, int exit_status, const char* /*text*/,
                       pmix_proc_t* /*victims*/, size_t /*count*/, pmix_op_cbfunc_t /*done*/, void* /*argument*/) {
  tell(Aborted{static_cast<Rank>(client->rank), exit_status});
  return PMIX_SUCCESS;
}

pmix_status_t on_fence(const pmix_proc_t* members, size_t count, const pmix_info_t* /*options*/, size_t /*count*/,
                       char* data, size_t size, pmix_modex_cbfunc_t done, void* argument) {
  if (count != 1 || members->rank != PMIX_RANK_WILDCARD) return PMIX_ERR_NOT_SUPPORTED;
  {
    const std::scoped_lock lock(fences_mutex);
    fences.emplace_back(done, argument);
  }
  const ByteView bytes = std::as_bytes(std::span(data, size));
  tell(Fence{{bytes.begin(), bytes.end()}});
  return PMIX_SUCCESS;
}

void finish_fence(Bytes data) {
  std::unique_lock lock(fences_mutex);
  const auto [done, argument] = fences.at(0);
  fences.pop_front();
  lock.unlock();
  auto* lent = new Bytes(std::move(data));
  const auto give_back = [](void* bytes) { delete static_cast<Bytes*>(bytes); };
  done(PMIX_SUCCESS, reinterpret_cast<const char*>(lent->data()), lent->size(), argument, give_back, lent);
}

// Its copy of the value lasts as long as the process.
pmix_info_t info(const char* key, const void* value, pmix_data_type_t type) {
  pmix_info_t loaded{};
  check(PMIx_Info_load(&loaded, key, value, type), fmt::format("take {}", key));
  return loaded;
}

void start_library(const World& world, const std::filesystem::path& folder) {
  setenv("PMIX_MCA_gds", "hash", 1);  // the others share files and locks with ranks, which may be killed
  setenv("PMIX_MCA_psec", "native", 1);
  setenv("PMIX_MCA_pmix_server_fence_localonly_opt", "0", 1);  // the launcher is to see every fence
  static pmix_server_module_t callbacks{.client_connected = on_client<Connected>,
                                        .client_finalized = on_client<Finalized>,
                                        .abort = on_abort,
                                        .fence_nb = on_fence};
  const pmix_rank_t server_rank = 0;
  std::array options{
      info(PMIX_SERVER_NSPACE, kServerName, PMIX_STRING), info(PMIX_SERVER_RANK, &server_rank, PMIX_PROC_RANK),
      info(PMIX_HOSTNAME, host_name(world.own_host).c_str(), PMIX_STRING),
      info(PMIX_SERVER_TMPDIR, folder.c_str(), PMIX_STRING), info(PMIX_SYSTEM_TMPDIR, folder.c_str(), PMIX_STRING)};
  check(PMIx_server_init(&callbacks, options.data(), options.size()), "start");
  if (!takes_connections()) fail(HALYARD_LAUNCH_FAILED, "this libpmix cannot be kept from other users; use mpirun");
}

// libpmix works out the rest, such as each rank's number on its host, from the two maps.
void describe(const World& world, const std::filesystem::path& folder) {
  uint32_t size = 0;
  std::vector<std::string> names;
  std::vector<std::string> lists;
  for (const std::vector<Rank>& ranks : world.hosts) {
    size += ranks.size();
    names.push_back(host_name(names.size()));
    lists.push_back(fmt::to_string(fmt::join(ranks, ",")));
  }
  char* host_map = nullptr;
  char* rank_map = nullptr;
  check(PMIx_generate_regex(fmt::to_string(fmt::join(names, ",")).c_str(), &host_map), "list the hosts");
  check(PMIx_generate_ppn(fmt::to_string(fmt::join(lists, ";")).c_str(), &rank_map), "list the ranks");
  const uint32_t application = 0;
  const bool removes_folder = true;
  std::array facts{info(PMIX_JOB_SIZE, &size, PMIX_UINT32),
                   info(PMIX_UNIV_SIZE, &size, PMIX_UINT32),
                   info(PMIX_MAX_PROCS, &size, PMIX_UINT32),
                   info(PMIX_APPNUM, &application, PMIX_UINT32),
                   info(PMIX_NODE_MAP, host_map, PMIX_REGEX),
                   info(PMIX_PROC_MAP, rank_map, PMIX_REGEX),
                   info(PMIX_TMPDIR, folder.c_str(), PMIX_STRING),
                   info(PMIX_NSDIR, (folder / "ranks").c_str(), PMIX_STRING),
                   info(PMIX_TDIR_RMCLEAN, &removes_folder, PMIX_BOOL)};
  pmix_proc_t client{};
  world.name.copy(client.nspace, PMIX_MAX_NSLEN);
  const std::vector<Rank>& own = world.hosts.at(world.own_host);
  check(PMIx_server_register_nspace(client.nspace, static_cast<int>(own.size()), facts.data(), facts.size(), nullptr,
                                    nullptr),
        "register the job");
  for (const Rank rank : own) {
    client.rank = rank;
    check(PMIx_server_register_client(&client, geteuid(), getegid(), nullptr, nullptr, nullptr), "register a rank");
  }
}

// libpmix is not finalized: its ranks may have been killed anywhere, and all that it leaves is in the folder.
[[noreturn]] void serve() {
  std::filesystem::path folder;
  try {
    const World world = std::get<World>(hear().value());
    folder = make_temporary_folder("halyard-pmix");
    start_library(world, folder);
    describe(world, folder);
    tell(Started{});
    while (std::optional<Message> message = hear())
      std::holds_alternative<Echo>(*message) ? tell(*message) : finish_fence(std::move(std::get<Fence>(*message).data));
  } catch (const std::exception& error) {
    tell(Started{error.what()});
  }
  // libpmix's thread may be removing a part of it, at which remove_all gives up.
  std::error_code error;
  for (int tries = 0; tries < 100 && std::filesystem::exists(folder, error); ++tries)
    std::filesystem::remove_all(folder, error);
  _exit(0);
}

}  // namespace
}  // namespace halyard::launcher::pmix

int main(int argc, char** argv) {
  namespace pmix = halyard::launcher::pmix;
  if (argc != 3) {
    fmt::print(stderr, "halyard-pmix is started by halyard run\n");
    return 2;
  }
  // It ends when its launcher's socket closes and no sooner, since ranks outlive a notice, and it has files to remove.
  prctl(PR_SET_PDEATHSIG, 0);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  pmix::to_launcher = halyard::Fd(std::atoi(argv[1]));
  pmix::take_connections_from(halyard::Fd(std::atoi(argv[2])));
  pmix::serve();
}
