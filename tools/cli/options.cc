#include "cli/options.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "launcher/slurm.h"

namespace halyard {

void add_job_options(CLI::App& command, JobOptions& options) {
  command.add_option("-n,--ranks,--np", options.ranks, "How many ranks the whole job has; -np works too")
      ->type_name("N")
      ->required(options.ranks == 0);
  // Lets a job outlive its failures, and with checkpoints keep its work: journal/useful-steps.md has 66% to 89% of the
  // steps kept while hosts were lost. Off because a restart repeats whatever the program has done since its latest
  // checkpoint, its output too. Turn it on for a program that can bear that. See journal/restarts.md.
  command
      .add_option("--restarts", options.restarts,
                  "After a failure start every rank again, up to K times in a row with no new checkpoint")
      ->type_name("K");
  add_parsed(command, "--notice", options.notice, parse_duration,
             "How long this machine lives after SIGTERM; 30s by default")
      ->type_name("TIME");
  // Gains up to 13% on a crowded machine over shared memory, but nothing once ranks are shuffled and uneven. Off
  // because the paced exchange over TCP took 29% more CPU, and because it confines a rank's threads and puts two jobs
  // on the same cores. Turn it on for an even job that has its machine to itself. See journal/binding.md.
  command.add_flag("--bind", options.bind, "Give each rank its own share of this host's cores");
  // Tells a script when failures and recoveries came, and whether the job succeeded; neither gain nor cost was
  // measured. Off because a job leaves no file unasked. Turn it on to time recoveries, or in a batch script. See
  // journal/bugs/zero-from-launchers-that-did-not-know.md.
  command
      .add_option("--event-log", options.event_log, "Append the times of failures, takeovers and recoveries to a file")
      ->type_name("FILE");

  CLI::Option* hosts = command.add_option("--hosts", options.hosts,
                                          "How many hosts there are; under srun, its further tasks are spares");
  hosts->type_name("H")->group(kManyHosts);
  CLI::Option* index = command.add_option("--host-index", options.host_index, "Which host this is, from 0");
  index->type_name("I")->group(kManyHosts)->needs(hosts);
  // A lost host is then replaced with nobody's help; the gain over starting one by hand was not measured. Off because
  // this machine does no work until then. Turn it on for each machine beyond --hosts, with --restarts. See
  // journal/spares.md.
  CLI::Option* spare =
      command.add_flag("--spare", options.spare, "Stand by, and take the ranks of a host that is lost");
  spare->group(kManyHosts)->needs(hosts)->excludes(index);
  // Lets a job start though some machines are dead at the launch. Off because hosts that come back with empty disks,
  // cut off from their job, look just the same, and would begin a second one. Turn it on if these commands are run only
  // once, or machines come back with --spare. See journal/missing-hosts.md.
  command
      .add_flag("--allow-missing", options.allows_missing,
                "Start even if some hosts do not turn up; only for a job that cannot be running already")
      ->group(kManyHosts);
  CLI::Option* rendezvous =
      command.add_option("--rendezvous", options.rendezvous, "Where the hosts meet: an address of one, or of several")
          ->type_name("ADDR:PORT[,...]")
          ->group(kManyHosts);
  command
      .add_option("--max-guests", options.most_guests,
                  "With no spare, run at most this many of a lost host's ranks here; by default, as many as fit")
      ->type_name("N")
      ->group(kManyHosts);
  // Lets a scheduler take any launcher's 0 for the job's success, a gain with no figure. Off because a drain is no
  // failure. Turn it on where the job is to complete though some host never reports. No journal entry covers it.
  command.add_option("--drained-status", options.drained_status, "Exit with this when drained, in place of 0")
      ->type_name("N")
      ->check(CLI::Range(0, 255).description(""))
      ->group(kManyHosts);

  command.parse_complete_callback([=, &options, &command] {
    if (const CLI::Option* file = command.get_option_no_throw("--hostfile"); file && *file) return;
    if (*index || *spare || place_in_slurm_step(options, hosts->count() > 0)) return;
    if (*rendezvous) throw CLI::ValidationError("--rendezvous", "it needs --hosts, and --host-index or --spare");
  });
}

std::string describe_work(const CLI::App& command, std::vector<std::string> per_host_options) {
  per_host_options.insert(per_host_options.end(),
                          {"--host-index", "--spare", "--max-guests", "--rendezvous", "--restarts", "--bind",
                           "--event-log", "--notice", "--drained-status", "--allow-missing"});
  std::string work = command.get_name();
  for (const CLI::Option* option : command.get_options())
    if (!option->get_group().empty() && std::ranges::count(per_host_options, option->get_name()) == 0)
      work += fmt::format("\n{}", fmt::join(option->results(), "\t"));
  return work;
}

}  // namespace halyard
