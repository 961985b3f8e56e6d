// The subcommands. Each adds itself to `app`, with a callback that does the work and sets `exit_status`. An Error that
// a callback throws is printed by main.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "launch/launch.h"

namespace halyard {

void add_run_command(CLI::App& app, int& exit_status, std::span<char*> command_line);
void add_check_command(CLI::App& app, int& exit_status);
void add_bench_command(CLI::App& app, int& exit_status, std::span<char*> command_line);
void add_inspect_commands(CLI::App& app);  // top, why and trace
void add_info_command(CLI::App& app);

// Adds -n, --hosts and the rest, for a subcommand that launches a job. -n is required unless `options` has a default.
void add_job_options(CLI::App& command, JobOptions& options);

// For JobOptions::work: the subcommand and the options that it was given, but for those that may differ between hosts.
std::string describe_work(const CLI::App& command, std::vector<std::string> each_hosts_own);

}  // namespace halyard
