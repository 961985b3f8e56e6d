// `halyard info`.
#include <fmt/core.h>

#include <cstdlib>

#include "base/counters.h"
#include "base/settings.h"
#include "cli/commands.h"
#include "path/interfaces.h"

namespace halyard {
namespace {

void print_interfaces() {
  fmt::print("\nInterfaces\n");
  for (const Interface& interface : list_interfaces())
    fmt::print("  {:<16}{}\n", interface.name, address_text(interface.address));
}

void print_settings() {
  fmt::print("\nSettings\n");
  for (const SettingInfo& setting : setting_table()) {
    fmt::print("  {}", setting.name);
    if (const char* value = std::getenv(std::string(setting.name).c_str()))
      fmt::print("={}", setting.name == "HALYARD_SECRET" ? "(hidden)" : value);
    if (!setting.fallback.empty()) fmt::print("  (default {})", setting.fallback);
    fmt::print("\n      {}\n", setting.help);
  }
}

void print_counters() {
  fmt::print("\nCounters\n");
  for (const CounterInfo& counter : kCounterTable) fmt::print("  {:<22}{}\n", counter.name, counter.help);
}

}  // namespace

void add_info_command(CLI::App& app) {
  CLI::App* info = app.add_subcommand("info", "List the version, the interfaces, the settings and the counters");
  info->footer("Example:\n  halyard info");
  info->callback([] {
    fmt::print("halyard {}\n", HALYARD_VERSION);
    print_interfaces();
    print_settings();
    print_counters();
    std::fflush(stdout);
    Settings::from_environment().warn_of_misspellings();  // so that a mistake is the last thing printed
  });
}

}  // namespace halyard
