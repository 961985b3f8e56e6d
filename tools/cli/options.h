// Options that several subcommands share.
#pragma once

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "launcher/launch.h"

namespace halyard {

constexpr const char* kManyHosts = "On several hosts (start the command once on each, with the same HALYARD_SECRET)";
constexpr int kMostHosts = 65'535;  // an Endpoint has no room for more

// Adds -n, --hosts and the rest, for a subcommand that launches a job. -n is required unless `options` has a default.
void add_job_options(CLI::App& command, JobOptions& options);

// For JobOptions::work: the subcommand and the options that it was given, except those that may differ between hosts.
// `per_host_options` names such options of this subcommand. Hidden ones are left out too.
std::string describe_work(const CLI::App& command, std::vector<std::string> per_host_options);

// Gives a script fields to read; that gain has no figure. Off because people read the text. Turn it on in scripts. No
// journal entry covers it.
inline void add_json_flag(CLI::App& command, bool& json, const char* help) { command.add_flag("--json", json, help); }

// An option that one of the library's own parsers reads.
template <typename T>
CLI::Option* add_parsed(CLI::App& command, const char* name, T& value, auto parse, const std::string& help) {
  return command.add_option_function<std::string>(
      name,
      [&value, name, parse](const std::string& text) {
        try {
          value = parse(text);
        } catch (const Error& error) {
          throw CLI::ValidationError(name, error.what());
        }
      },
      help);
}

}  // namespace halyard
