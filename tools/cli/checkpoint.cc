// `halyard checkpoint`.
#include <memory>

#include "cli/commands.h"
#include "files/commands.h"

namespace halyard {
namespace {

void add_upgrade_command(CLI::App& parent, int& exit_status) {
  struct Arguments {
    std::vector<std::string> directories;
    std::vector<std::string> levels;
    bool again = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = parent.add_subcommand("upgrade", "Convert the files of an earlier version");
  command
      ->add_option("DIR", arguments->directories,
                   "A shared directory or a --checkpoint-dir; the files of version 0.1 are gathered into the first")
      ->required();
  command->add_option("--levels", arguments->levels, "Put a Python state's swapped entries into a halyard.Levels")
      ->type_name("NAME=CURRENT,NEXT,...")
      ->allow_extra_args(false);
  command->add_flag("--again", arguments->again, "Convert files that have been converted before, as --levels does");
  command->footer(
      "End the job first. Run it on each host that has a --checkpoint-dir, at any time. If it is cut short, run it "
      "again.\n\nExamples:\n"
      "  halyard checkpoint upgrade saved\n"
      "  halyard checkpoint upgrade /shared/saved from-host-0 from-host-1 from-host-2");
  command->callback([arguments, &exit_status] {
    std::vector<files::LevelsRule> rules;
    std::ranges::transform(arguments->levels, std::back_inserter(rules), files::LevelsRule::parse);
    exit_status =
        files::upgrade({arguments->directories.begin(), arguments->directories.end()}, rules, arguments->again) ? 0 : 1;
  });
}

void add_export_command(CLI::App& parent) {
  const auto order = std::make_shared<files::Export>();
  CLI::App* command = parent.add_subcommand("export", "Write a grid's field as a NumPy file");
  command->add_option("DIR", order->directory, "The checkpoint directory")->required();
  command->add_option("FIELD", order->field, "The name of the field, or of a marked entry")->required();
  command->add_option("FILE", order->file, "The .npy file to write")->required();
  command->add_option("--step", order->step, "Take the checkpoint of this step, and not the latest");
  command->add_option("--name", order->name, "Take this checkpoint object, if several have the field");
  command->add_option("--cells", order->cells, "Write only these cells")->type_name("FIRST:END,...");
  command->footer("Example:\n  halyard checkpoint export saved pressure pressure.npy");
  command->callback([order] { files::export_field(*order); });
}

void add_remove_command(CLI::App& parent) {
  const auto order = std::make_shared<files::Removal>();
  CLI::App* command = parent.add_subcommand("remove", "Remove abandoned branches, or the checkpoint of one step");
  command->add_option("DIR", order->directory, "The checkpoint directory")->required();
  command->add_option("--step", order->step, "Remove the checkpoint of this step, even if a job would take it");
  command->add_option("--name", order->name, "Only of this checkpoint object");
  command->add_option("--run", order->run, "Only of this run, as 'halyard checkpoint list' shows it");
  command->add_flag("--yes", order->is_confirmed, "Do it; without this it only says what it would remove");
  command->footer(
      "It refuses to run beside a job.\n\nExamples:\n"
      "  halyard checkpoint remove saved --yes\n"
      "  halyard checkpoint remove saved --step 600");
  command->callback([order] { files::remove_checkpoints(*order); });
}

}  // namespace

void add_checkpoint_command(CLI::App& app, int& exit_status) {
  CLI::App* parent =
      app.add_subcommand("checkpoint", "List, verify, export, remove or upgrade the checkpoints in a directory");
  parent->require_subcommand(1);
  const auto directory = std::make_shared<std::string>();
  const auto add_reader = [&](const std::string& name, const char* description) {
    CLI::App* command = parent->add_subcommand(name, description);
    command->add_option("DIR", *directory, "The checkpoint directory")->required();
    return command->footer("It changes nothing, and may run beside a job.\n\nExample:\n  halyard checkpoint " + name +
                           " saved");
  };
  add_reader("list", "Show each checkpoint, its branch, and which one a job would take")->callback([directory] {
    files::list(*directory);
  });
  add_reader("verify", "Read every byte, and exit with 0 only if all the checkpoints are whole")
      ->callback([directory, &exit_status] { exit_status = files::verify(*directory) ? 0 : 1; });
  add_reader("done", "Print the number of each task that is done, one to a line")->callback([directory] {
    files::list_done_tasks(*directory);
  });
  add_export_command(*parent);
  add_remove_command(*parent);
  add_upgrade_command(*parent, exit_status);
  parent->footer("Example:\n  halyard checkpoint list saved");
}

}  // namespace halyard
