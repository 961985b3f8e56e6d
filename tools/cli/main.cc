#include <fmt/ranges.h>
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <stdexcept>
#include <system_error>

#include "base/text.h"
#include "cli/commands.h"
#include "launcher/hostfile/tether.h"

namespace {

// CLI11 says only that a subcommand is required, even when one is misspelt.
std::string explain(const CLI::App* command, const CLI::Error& error) {
  std::string above;
  for (; !command->get_subcommands().empty(); command = command->get_subcommands().front())
    above += command->get_name();
  std::vector<std::string_view> choices;
  for (const CLI::App* choice : command->get_subcommands(nullptr)) choices.emplace_back(choice->get_name());
  if (choices.empty()) return CLI::FailureMessage::simple(command, error);
  const std::vector<std::string> words = command->remaining();
  if (words.empty()) return command->help(above);
  return fmt::format("halyard: '{}' is not one of {}{}\n", words.front(), fmt::join(choices, ", "),
                     halyard::suggestion(words.front(), choices));
}

// The help shows a number as one letter, as PID, or by its type.
bool takes_a_number(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const std::string placeholder = type.substr(0, type.find(':'));
  return placeholder.size() == 1 || placeholder == "PID" || placeholder == "INT" || placeholder == "UINT";
}

// CLI11 would read a number with a leading zero as octal.
void read_integers_as_decimal(CLI::App& command) {
  const auto drop_zeros = [](std::string text) {
    while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
    return text;
  };
  for (CLI::Option* option : command.get_options())
    if (takes_a_number(*option)) option->transform(drop_zeros);
  for (CLI::App* each : command.get_subcommands(nullptr)) read_integers_as_decimal(*each);
}

// CLI11 would take an empty word, as from a shell variable that is not set, for 0 or for no option.
void refuse_empty_words(CLI::App& command) {
  const CLI::Validator has_text([](const std::string& text) { return text.empty() ? "its value is empty" : ""; }, "");
  for (CLI::Option* option : command.get_options())
    if (option->get_items_expected_max() > 0 && option->get_name() != "PROGRAM") option->check(has_text);
  for (CLI::App* each : command.get_subcommands(nullptr)) refuse_empty_words(*each);
}

// A thread that cannot start gives EAGAIN. Reporting a lack of memory takes none.
void report_failure(const std::exception& error) {
  const auto* of_system = dynamic_cast<const std::system_error*>(&error);
  const bool lacks_thread = of_system && of_system->code() == std::errc::resource_unavailable_try_again;
  if (!lacks_thread && !dynamic_cast<const std::bad_alloc*>(&error))
    return fmt::print(stderr, "halyard: {}\n", error.what());
  fmt::memory_buffer text;
  const fmt::appender end(text);
  fmt::format_to(end, "halyard: out of memory");
  if (lacks_thread) fmt::format_to(end, " or of threads ({})", error.what());
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
    fmt::format_to(end, "; this process may have {} KiB of addresses, so raise ulimit -v", limit.rlim_cur / 1024);
  else if (lacks_thread)
    fmt::format_to(end, "; raise ulimit -u, or the container's limit on processes");
  text.push_back('\n');
  std::fwrite(text.data(), 1, text.size(), stderr);
}

// Memory can also run out where `main` cannot catch that: in another thread, or in a destructor.
void report_uncaught_lack_of_memory() {
  static const std::terminate_handler usual = std::set_terminate([] {
    try {
      if (std::current_exception()) throw;
    } catch (const std::bad_alloc& error) {
      report_failure(error);
      std::_Exit(1);
    } catch (...) {
      usual();
    }
    usual();
  });
}

}  // namespace

int main(int argc, char** argv) {
  constexpr int kUsageError = 2;
  report_uncaught_lack_of_memory();
  int exit_status = 0;
  CLI::App app("Starts, measures and inspects Halyard jobs.", "halyard");
  app.set_version_flag("--version", "halyard " HALYARD_VERSION);
  app.require_subcommand(1);
  app.failure_message(explain);

  halyard::add_run_command(app, exit_status, {argv, argv + argc});
  halyard::add_drain_command(app);
  halyard::add_resize_command(app);
  halyard::add_checkpoint_command(app, exit_status);
  halyard::add_check_command(app, exit_status);
  halyard::add_bench_command(app, exit_status, {argv, argv + argc});
  halyard::add_inspect_commands(app, exit_status);
  halyard::add_info_command(app);
  halyard::add_help_commands(app);
  read_integers_as_decimal(app);
  refuse_empty_words(app);
  halyard::respell_np(app, {argv, argv + argc});

  try {
    if (argc == 2 && argv[1] == halyard::launcher::hostfile::kAwaitOrders) halyard::launcher::hostfile::await_orders();
    app.parse(argc, argv);
    if (app.got_subcommand("checkpoint") && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0))
      throw std::runtime_error("cannot write all of the output");  // a script may act on such a list
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  } catch (const std::exception& error) {
    report_failure(error);
    return 1;
  }
  return exit_status;
}
