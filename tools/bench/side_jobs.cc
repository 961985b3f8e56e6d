#include "bench/side_jobs.h"

#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "base/error.h"
#include "common/temporary_folder.h"
#include "launcher/mesh/hub_address.h"

namespace halyard::bench {
namespace {

std::string with_ports_raised(const std::string& rendezvous, size_t by) {
  std::vector<std::string> entries;
  for (launcher::mesh::HubAddress hub : launcher::mesh::parse_hub_addresses(rendezvous)) {
    if (hub.port + by > UINT16_MAX)
      fail(HALYARD_INVALID_ARGUMENT, "the variants need the ports above that of --rendezvous, so choose a lower one");
    hub.port += by;
    entries.push_back(hub.text());
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// Another build brings its launcher and its library. The ranks still run this program, so that all do the same work.
std::vector<std::string> side_command(const JobOptions& job, const Variant& variant, size_t ordinal,
                                      const std::vector<std::string>& rank_command) {
  const std::filesystem::path build = variant.build;
  std::vector<std::string> words{"env"};
  const auto add = [&](const std::vector<std::string>& more) { words.insert(words.end(), more.begin(), more.end()); };
  add(variant.environment);
  add({build.empty() ? rank_command[0] : (build / "bin/halyard").string(), "run", "-n", std::to_string(job.ranks)});
  if (job.bind) add({"--bind"});
  if (!job.rendezvous.empty())
    add({"--hosts", std::to_string(job.hosts), "--host-index", std::to_string(job.host_index), "--rendezvous",
         with_ports_raised(job.rendezvous, ordinal)});
  // Hosts compare their commands, and the ranks' own has this host's index and folder.
  add({"--mixed", "--"});
  if (!build.empty()) {
    const char* others = std::getenv("LD_LIBRARY_PATH");
    add({"env", fmt::format("LD_LIBRARY_PATH={0}/lib:{0}/lib64{1}{2}", build.string(), others ? ":" : "",
                            others ? others : "")});
  }
  add(rank_command);
  return words;
}

int execute(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  execvp(arguments[0], arguments.data());
  fail_errno("run " + words[0]);
}

// This process takes signals only by waiting for them, so that it outlives its launchers and removes their folder.
class Launchers {
 public:
  Launchers() {
    sigemptyset(&awaited_);
    for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) sigaddset(&awaited_, signal);
    std::signal(SIGCHLD, SIG_DFL);
    sigprocmask(SIG_BLOCK, &awaited_, &mask_before_);
  }

  void start(FunctionRef<int()> launcher) {
    const pid_t child = fork();
    if (child < 0) fail_errno("start a launcher");
    if (child > 0) return void(running_.insert(child));
    prctl(PR_SET_PDEATHSIG, SIGINT);
    sigprocmask(SIG_SETMASK, &mask_before_, nullptr);
    try {
      std::exit(launcher());
    } catch (const std::exception& error) {
      fmt::print(stderr, "halyard: {}\n", error.what());
      std::exit(1);
    }
  }

  // Returns the first failure's status.
  int await_all() {
    while (!running_.empty()) {
      if (const int signal = sigwaitinfo(&awaited_, nullptr); signal > 0 && signal != SIGCHLD) end_with(128 + signal);
      int status = 0;
      for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;)
        if (running_.erase(child) && status != 0)
          end_with(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
    return status_;
  }

 private:
  void end_with(int status) {
    if (status_ != 0) return;
    status_ = status;
    for (const pid_t child : running_) kill(child, SIGINT);
  }

  sigset_t awaited_{};
  sigset_t mask_before_{};
  std::set<pid_t> running_;
  int status_ = 0;
};

}  // namespace

int launch_with_side_jobs(const JobOptions& job, std::vector<std::string> rank_command,
                          std::span<const Variant> variants,
                          FunctionRef<int(const std::vector<std::string>& rank_command)> launch_main) {
  Launchers launchers;
  const std::filesystem::path folder = make_temporary_folder("halyard-bench");
  rank_command.push_back("--pipes-in=" + folder.string());
  launchers.start([&] { return launch_main(rank_command); });
  for (size_t index = 0, ordinal = 0; index < variants.size(); ++index) {
    if (!variants[index].needs_side_job()) continue;
    ++ordinal;
    launchers.start([&] {
      rank_command.push_back(fmt::format("--serve={}", index));
      return execute(side_command(job, variants[index], ordinal, rank_command));
    });
  }
  const int status = launchers.await_all();
  std::filesystem::remove_all(folder);
  return status;
}

}  // namespace halyard::bench
