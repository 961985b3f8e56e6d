// `halyard drain`.
#include <memory>

#include "cli/commands.h"
#include "launcher/drain/drain_command.h"

namespace halyard {

void add_drain_command(CLI::App& app) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App* command = app.add_subcommand("drain", "Move a host's ranks to a spare, at a checkpoint");
  command->add_option("HOST-INDEX", options->host, "The host to drain")->required();
  command->add_option("--pid", options->pid, "A launcher of the job, if several jobs run on this machine")
      ->type_name("PID");
  command->footer(
      "Run it on any machine of the job. With no spare, the other hosts take the ranks until one comes.\n\n"
      "Example:\n"
      "  halyard drain 3");
  command->callback([options] { drain(*options); });
}

}  // namespace halyard
