// What the front is to start, worked out and checked before it calls any machine.
#pragma once

#include "base/settings.h"
#include "launcher/core/contact.h"
#include "launcher/core/job_options.h"
#include "launcher/hostfile/host_file.h"
#include "launcher/hostfile/protocol.h"

namespace halyard::launcher::hostfile {

struct Request {
  std::string file;
  std::string ssh;                     // a shell's words; empty for the default
  std::vector<std::string> variables;  // each NAME or NAME=VALUE
  bool hosts_given = false;
  std::vector<std::string> arguments;  // of `halyard run`, that every launcher gets; the program's come last
};

struct Plan {
  // Throws if the file, the options or the settings are wrong, or do not fit together.
  Plan(const Request& request, JobOptions its_options);

  // The command that calls a machine.
  std::vector<std::string> call(const Machine& machine) const;
  // Unless the user has chosen one. `founders` are the machines that have the host indices.
  void choose_rendezvous(std::span<const Machine* const> founders);
  // With kNoHost, that of a spare.
  Commission commission(HostIndex index) const;

  const Request& request;
  JobOptions options;
  Settings settings;
  std::vector<Machine> machines;  // those to call; the first `options.hosts` are meant to run the ranks
  Commission common;
};

}  // namespace halyard::launcher::hostfile
