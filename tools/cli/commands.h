// The subcommands. Each adds itself to `app`, with a callback that does the work and sets `exit_status`. An Error that
// a callback throws is printed by main.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace halyard {

void add_run_command(CLI::App& app, int& exit_status, std::span<char*> command_line);
void add_drain_command(CLI::App& app);
void add_resize_command(CLI::App& app);
void add_checkpoint_command(CLI::App& app, int& exit_status);
void add_check_command(CLI::App& app, int& exit_status);
void add_bench_command(CLI::App& app, int& exit_status, std::span<char*> command_line);
void add_inspect_commands(CLI::App& app, int& exit_status);  // top, why and trace
void add_info_command(CLI::App& app);
void add_help_commands(CLI::App& app);  // help and completion

// CLI11 would take mpirun's `-np` for `-n p`. This respells it, except among the arguments of the program to run.
void respell_np(const CLI::App& app, std::span<char*> command_line);

}  // namespace halyard
