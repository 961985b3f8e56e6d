// `halyard run`.
#include <algorithm>
#include <memory>
#include <sstream>
#include <thread>

#include "archive/label.h"
#include "base/digest.h"
#include "base/settings.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "launcher/host/job_inputs.h"
#include "launcher/hostfile/front.h"
#include "rehearsal/rehearse.h"

namespace halyard {
namespace {

namespace hostfile = launcher::hostfile;

constexpr const char* kFromOneMachine = "On several hosts, with one command";

const CLI::Option* add_host_file_options(CLI::App& run, hostfile::Request& request, JobOptions& options) {
  CLI::Option* file = run.add_option("--hostfile", request.file,
                                     "Start on these machines, through ssh; those beyond --hosts are spares");
  file->type_name("FILE")->group(kFromOneMachine)->excludes("--host-index", "--spare", "--mixed", "--rehearse");
  run.add_option("--ssh", request.ssh, "Call each machine with this in place of ssh, as in 'ssh -p 2222'")
      ->type_name("COMMAND")
      ->group(kFromOneMachine)
      ->needs(file);
  run.add_option("-x,--env", request.variables, "Pass on this variable too; may be repeated")
      ->type_name("NAME[=VALUE]")
      ->allow_extra_args(false)
      ->group(kFromOneMachine)
      ->needs(file);
  const auto tether = [&options](const std::string& output) {
    options.tethered = true;
    options.front_has_terminal = output == "terminal";
  };
  run.add_option_function<std::string>("--tether", tether)->group("");
  return file;
}

// A job then uses the spares that come, and shares a lost host's work evenly: see the rates in journal/resizing.md. Off
// because other blocks can change the last bits of a sum. Turn it on where machines come and go.
void add_range_options(CLI::App& run, JobOptions& options) {
  const auto add = [&](const char* name, HostIndex& bound, const char* help) {
    run.add_option(name, bound, help)
        ->type_name("H")
        ->check(CLI::Range(2, kMostHosts).description(""))
        ->group(kManyHosts)
        ->needs("--hosts")
        ->excludes("--tasks", "--mixed", "--rehearse");
  };
  add("--min-hosts", options.least_hosts, "With no spare for a lost host, shrink the job down to this");
  add("--max-hosts", options.most_hosts, "Grow the job up to this, as spares come");
  // The solver gains a third with dear layers, and half with a slow host: see journal/when-to-balance.md. Off for the
  // same reason. Turn it on when `halyard top` shows ranks that wait far more than others.
  run.add_flag("--balance", options.balance, "Measure the ranks, and recut the grid when that will speed the job up")
      ->excludes("--tasks", "--mixed", "--rehearse");
}

// As in "3,7-9", with any spaces or lines between.
std::vector<std::pair<uint32_t, uint32_t>> parse_tasks(std::string text) {
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  std::vector<std::pair<uint32_t, uint32_t>> ranges;
  for (std::string word; words >> word;) {
    const size_t dash = word.find('-');
    const auto first = static_cast<uint32_t>(parse_integer(word.substr(0, dash), 0, INT32_MAX));
    ranges.emplace_back(first,
                        dash == std::string::npos ? first : parse_integer(word.substr(dash + 1), first, INT32_MAX));
  }
  return ranges;
}

void add_task_options(CLI::App& run, JobOptions& options) {
  add_parsed(run, "--task-timeout", options.task_timeout, parse_duration,
             "Give a task up once it has run for this long since its latest start")
      ->type_name("TIME")
      ->needs("--tasks");
  add_parsed(
      run, "--redo", options.redo, [](std::string_view text) { return parse_tasks(std::string(text)); },
      "Run these tasks from their start, even if they are done, as in 3,7-9")
      ->type_name("TASKS")
      ->needs("--tasks");
}

void date_redo(JobOptions& options) {
  if (options.redo.empty()) return;
  for (const auto& [first, last] : options.redo)
    if (last >= options.tasks)
      fail(HALYARD_INVALID_ARGUMENT, "--redo names task {}, but the last is {}", last, options.tasks - 1);
  options.redone_at = archive::date_of_choice();
}

// The arguments that each machine's launcher is to have as they were given.
std::vector<std::string> arguments_to_pass_on(const CLI::App& run, const std::vector<std::string>& command) {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : run.get_options()) {
    const std::string name = option->get_name();
    if (!option->nonpositional() || option->get_group() == kFromOneMachine || name == "--hosts" ||
        name == "--rendezvous" || name == "--metrics")
      continue;
    for (const std::string& value : option->results()) {
      arguments.push_back(name);
      if (option->get_expected_min() > 0) arguments.push_back(value);
    }
  }
  arguments.emplace_back("--");
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_status, std::span<char*> command_line) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App* run = app.add_subcommand("run", "Run a program as a job");
  add_job_options(*run, *options);
  // Lets checkpoints outlive the job. Off because a job leaves no file unasked. Turn it on if the whole job may be
  // stopped, and is then to resume. See journal/the-store.md.
  run->add_option("--checkpoint-dir", options->checkpoint_dir, "Keep this host's checkpoints in a directory too")
      ->type_name("DIR");
  const auto inputs = std::make_shared<std::vector<std::string>>();
  run->add_option("--input", *inputs, "Resume only while this file or folder is the same; may be repeated")
      ->type_name("PATH")
      ->allow_extra_args(false);
  // Sets HALYARD_RESUME_STEP; base/settings.cc says what that gains, and when.
  const auto resume_from = [](const std::string& text) {
    try {
      parse_resume_steps(text);
    } catch (const Error& error) {
      throw CLI::ValidationError("--resume-step", error.what());
    }
    setenv("HALYARD_RESUME_STEP", text.c_str(), 1);
  };
  CLI::Option* resume =
      run->add_option_function<std::string>("--resume-step", resume_from,
                                            "Resume from the checkpoint of this step, and not from the furthest")
          ->type_name("[NAME:]STEP[,...]");
  // Finds state that a checkpoint lacks. Off because it runs the program five times, and keeps no checkpoint. Turn it
  // on for a small model, whenever the program's state has changed. See journal/rehearsal.md.
  CLI::Option* rehearse = run->add_flag("--rehearse")
                              ->description("Run the program with and without restarts; fail if they change anything");
  resume->excludes(rehearse);
  // Shows which rank said what; that gain was not measured. Off because it changes the program's output, which a script
  // may read. Turn it on to debug. No journal entry covers it.
  run->add_flag("--tag-output", options->tag_output, "Start each line of output with its rank, as in [3]");
  // Lets one job be made of different commands; that gain has no figure. Off because hosts that were given different
  // commands by mistake once formed one job in silence. Turn it on when they differ on purpose. See
  // journal/rendezvous.md.
  CLI::Option* mixed =
      run->add_flag("--mixed")->description("Let the hosts run different programs or arguments")->group(kManyHosts);
  CLI::Option* tasks = run->add_option("--tasks", options->tasks,
                                       "Run the program T times, with HALYARD_TASK from 0, on a pool of N ranks")
                           ->type_name("T")
                           ->check(CLI::Range(1, 1'000'000'000).description(""))
                           ->excludes(mixed);
  tasks->needs(run->add_option("--ranks-per-task", options->ranks_per_task, "How many ranks each task has")
                   ->type_name("R")
                   ->needs(tasks));
  add_task_options(*run, *options);
  // Lets a dashboard or an alert follow the job. Off because it opens a port that asks for no secret. Turn it on for a
  // long job that nobody watches. See journal/metrics.md.
  run->add_option("--metrics", options->metrics, "Serve /metrics there, for Prometheus")
      ->type_name("ADDR:PORT")
      ->excludes("--rehearse");
  add_range_options(*run, *options);
  const auto request = std::make_shared<hostfile::Request>();
  const CLI::Option* host_file = add_host_file_options(*run, *request, *options);
  CLI::Option* program = run->add_option("PROGRAM", "The program and its arguments");
  program->expected(1, -1)->allow_extra_args()->required();
  run->positionals_at_end();
  run->footer(
      "Examples:\n"
      "  halyard run -n 8 -- ./wave --steps 1000\n"
      "  halyard run -n 32 --tasks 500 --ranks-per-task 4 --restarts 2 -- ./migrate\n"
      "  halyard run -n 64 --hosts 16 --hostfile machines --restarts 2 -- ./wave\n"
      "  halyard run -n 64 --hosts 16 --host-index 3 --rendezvous 10.0.0.1:7000 --restarts 2 -- ./wave\n"
      "  halyard run -n 64 --hosts 16 --spare --rendezvous 10.0.0.1:7000 --restarts 2 -- ./wave\n"
      "  srun --nodes=18 --ntasks-per-node=1 halyard run -n 64 --hosts 16 --restarts 2 -- ./wave");
  run->callback([=, &exit_status] {
    // CLI11's own copy of the words will not do, since it takes one such as "[a,b]" for a list.
    const std::span<char*> words = command_line.last(std::ranges::count(run->parse_order(), program));
    if (options->least_hosts != 0 && options->most_hosts == 0) options->most_hosts = options->hosts;
    if (options->most_hosts != 0 && options->least_hosts == 0) options->least_hosts = options->hosts;
    if (!*mixed)
      options->work =
          describe_work(*run, {"--tag-output", "--checkpoint-dir", "--metrics", "--input", "--resume-step"});
    for (const std::string_view word : *mixed ? words : std::span<char*>())
      options->command = mix(options->command, digest(std::as_bytes(std::span(word))));
    const std::vector<std::string> command(words.begin(), words.end());
    date_redo(*options);
    if (*host_file) {
      request->hosts_given = run->count("--hosts") > 0;
      request->arguments = arguments_to_pass_on(*run, command);
      exit_status = hostfile::run_front(*request, *options);
    } else {
      launcher::declare_job_inputs(*options, *inputs);
      exit_status = *rehearse ? rehearsal::rehearse(*options, command) : launch_before_exit(*options, command);
    }
  });
}

}  // namespace halyard
