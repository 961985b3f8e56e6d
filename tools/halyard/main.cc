#include <fmt/core.h>

#include "commands.h"

int main(int argc, char** argv) {
  constexpr int kUsageError = 2;
  int exit_status = 0;
  CLI::App app("Starts, measures and inspects Halyard jobs.", "halyard");
  app.set_version_flag("--version", "halyard " HALYARD_VERSION);
  app.require_subcommand(1);

  halyard::add_run_command(app, exit_status, {argv, argv + argc});
  halyard::add_check_command(app, exit_status);
  halyard::add_bench_command(app, exit_status, {argv, argv + argc});
  halyard::add_inspect_commands(app);
  halyard::add_info_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  } catch (const std::exception& error) {
    fmt::print(stderr, "halyard: {}\n", error.what());
    return 1;
  }
  return exit_status;
}
