// `halyard top`, `halyard why` and `halyard trace`.
#include <map>
#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "inspect/commands.h"

namespace halyard::inspect {
namespace {

void add_duration(CLI::App& command, const char* name, Duration& duration, const char* help) {
  add_parsed(command, name, duration, parse_duration, fmt::format("{} (default {:g}s)", help, in_seconds(duration)))
      ->type_name("TIME");
}

void add_choice(CLI::App& command, JobChoice& choice) {
  command.add_option("--job", choice.job, "Which job, if several of yours are running on this machine")
      ->type_name("ID");
  command.add_option("--pid", choice.pid, "Choose the job by the process id of a rank or of its launcher")
      ->type_name("PID")
      ->check(CLI::PositiveNumber.description(""));
  add_duration(command, "--timeout", choice.timeout, "How long a host may be silent before it is reported");
}

}  // namespace
}  // namespace halyard::inspect

void halyard::add_inspect_commands(CLI::App& app, int& exit_status) {
  using namespace inspect;
  const auto options = std::make_shared<Options>();
  const std::map<std::string, Order> orders{
      {"slowest", Order::kSlowest}, {"resends", Order::kResends}, {"rank", Order::kRank}};

  CLI::App* top = app.add_subcommand("top", "Watch a running job's ranks, the slowest first");
  add_duration(*top, "--interval", options->interval, "The time between samples");
  top->add_option("--count", options->count, "Print N samples and exit, or with 0 go on; 1 if this is no terminal")
      ->type_name("N");
  top->add_option_function<std::string>(
         "--sort", [=](const std::string& name) { options->order = orders.at(name); }, "The order of the ranks")
      ->check(CLI::IsMember(orders));
  add_json_flag(*top, options->json, "Print each sample as one line of JSON");
  top->footer(
      "WAIT is the share of time in waits, and CPU includes waits that spin. OUT/s is all that a rank sends, and\n"
      "IN/s only what does not come through shared memory. RESENT/s leaves out TCP's own retransmits. PATHS counts\n"
      "open connections. --json adds the job's metrics, and every counter that 'halyard info' lists.\n\n"
      "Examples:\n  halyard top\n  halyard top --json --count 0 --interval 10s >job.log");
  top->callback([=] { run_top(*options); });

  CLI::App* why = app.add_subcommand("why", "Say who waits for what in a running job, and which rank is late");
  add_duration(*why, "--stuck-after", options->stuck_after, "How long a wait must have lasted to need explaining");
  // Also shows the waits that only follow from others; that gain was not measured. Off because in a large job they bury
  // the cause. Turn it on when the short answer leaves out a rank that you suspect. No journal entry covers the switch;
  // journal/late-rank.md says how the cause is found.
  why->add_flag("--all", options->all, "List every wait, and not only those nearest to the cause");
  add_json_flag(*why, options->json, "Print one line of JSON");
  why->footer(fmt::format(
      "It exits with {} if it finds a certain deadlock. In JSON a cause is late, halted, gone, deadlock,\n"
      "unknown_writer, network or unseen. A word is named by its region: heap is halyard_alloc's, region0 the\n"
      "first that was registered, and arena the library's own.\nExample:\n  halyard why",
      kDeadlockStatus));
  why->callback([=, &exit_status] { exit_status = run_why(*options); });

  CLI::App* trace = app.add_subcommand("trace", "Write a running job's recent operations as a trace for Perfetto");
  trace->add_option("FILE", options->file, "Where to write it")->required();
  add_parsed(*trace, "--slower-than", options->slower_than, parse_duration,
             "First wait for a step that takes longer than this, and say where the stall began")
      ->type_name("TIME");
  trace->footer(
      "A step lasts from one halyard_checkpoint_step to the next, or with none from one exchange to the next.\n"
      "A busy rank is outside Halyard's waits, so it may be in I/O or in MPI.\n\n"
      "Examples:\n  halyard trace now.json\n  halyard trace --slower-than 200ms stall.json\n  "
      "HALYARD_TRACE=failure.json halyard run -n 8 -- ./wave");
  trace->callback([=] { run_trace(*options); });

  for (CLI::App* command : {top, why, trace}) add_choice(*command, options->choice);
}
