// `halyard run`.
#include <algorithm>
#include <memory>

#include "base/digest.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace halyard {

void add_run_command(CLI::App& app, int& exit_status, std::span<char*> command_line) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App* run = app.add_subcommand("run", "Run a program as a job");
  add_job_options(*run, *options);
  // Shows which rank said what; that gain was not measured. Off because it changes the program's output, which a script
  // may read. Turn it on to debug. No journal entry covers it.
  run->add_flag("--tag-output", options->tag_output, "Start each line of output with its rank, as in [3]");
  // Lets one job be made of different commands; that gain has no figure. Off because hosts that were given different
  // commands by mistake once formed one job in silence. Turn it on when they differ on purpose. See
  // journal/rendezvous.md.
  const CLI::Option* mixed =
      run->add_flag("--mixed")->description("Let the hosts run different programs or arguments")->group(kManyHosts);
  CLI::Option* program = run->add_option("PROGRAM", "The program and its arguments");
  program->expected(1, -1)->allow_extra_args()->required();
  run->positionals_at_end();
  run->footer(
      "Examples:\n"
      "  halyard run -n 8 -- ./wave --steps 1000\n"
      "  halyard run -n 64 --hosts 16 --host-index 3 --rendezvous 10.0.0.1:7000 --restarts 2 -- ./wave\n"
      "  halyard run -n 64 --hosts 16 --spare --rendezvous 10.0.0.1:7000 --restarts 2 -- ./wave\n"
      "  srun --nodes=18 --ntasks-per-node=1 halyard run -n 64 --hosts 16 --restarts 2 -- ./wave");
  run->callback([=, &exit_status] {
    // CLI11's own copy of the words will not do, since it takes one such as "[a,b]" for a list.
    const std::span<char*> words = command_line.last(std::ranges::count(run->parse_order(), program));
    if (!*mixed) options->work = describe_work(*run, {"--tag-output"});
    for (const std::string_view word : *mixed ? words : std::span<char*>())
      options->command = mix(options->command, digest(std::as_bytes(std::span(word))));
    exit_status = launch(*options, {words.begin(), words.end()});
  });
}

}  // namespace halyard
