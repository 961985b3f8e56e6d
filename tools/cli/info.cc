// `halyard info`.
#include <fmt/format.h>

#include <cstdlib>
#include <cstring>

#include "base/counters.h"
#include "base/error.h"
#include "base/settings.h"
#include "cli/commands.h"
#include "path/interfaces.h"
#include "path/send_batch.h"
#include "path/tcp_tuning.h"
#include "seal/cipher.h"

namespace halyard {
namespace {

void print_interfaces() {
  fmt::print("\nInterfaces\n");
  for (const Interface& interface : list_interfaces())
    fmt::print("  {:<16}{}\n", interface.name, address_text(interface.address));
}

std::string describe_loss_algorithm(const TcpSupport& tcp) {
  if (!tcp.with_loss.empty()) return tcp.with_loss;
  if (tcp.bbr_error == EPERM) return "bbr was refused to this user; add it to net.ipv4.tcp_allowed_congestion_control";
  if (tcp.bbr_error == ENOENT) return "bbr was refused, since the kernel lacks it; try modprobe tcp_bbr";
  if (tcp.bbr_error != 0) return fmt::format("bbr was refused: {}", std::strerror(tcp.bbr_error));
  return fmt::format("{}, since this machine's choice is left alone", tcp.default_congestion_control);
}

void print_kernel_support() {
  const TcpSupport& tcp = TcpSupport::get();
  const auto row = [](std::string_view what, std::string_view answer) { fmt::print("  {:<34}{}\n", what, answer); };
  fmt::print("\nWhat this kernel grants this user\n");
  row("congestion control", tcp.without_loss.empty() ? tcp.default_congestion_control : tcp.without_loss);
  row("congestion control under loss", describe_loss_algorithm(tcp));
  row("retransmit timeout under loss", tcp.min_rto == Duration::zero()
                                           ? "a shorter one was refused; TCP_RTO_MIN_US needs Linux 6.15"
                                           : fmt::format("{} ms at least", tcp.min_rto / 1ms));
  const std::string refusal = SendBatch::refusal();
  row("batched sends", refusal.empty() ? "io_uring" : "io_uring was refused: " + refusal);
}

void print_cipher() {
  try {
    fmt::print("\nEncryption between hosts: AES-128-OCB, by {}\n", CipherLibrary::fastest().name());
  } catch (const Error& error) {
    fmt::print("\nEncryption between hosts: {}\n", error.what());
  }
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
  CLI::App* info = app.add_subcommand(
      "info", "List the version, the interfaces, what the kernel refused, the settings and the counters");
  info->footer("Example:\n  halyard info");
  info->callback([] {
    fmt::print("halyard {}\n", HALYARD_VERSION);
    print_interfaces();
    print_kernel_support();
    print_cipher();
    print_settings();
    print_counters();
    std::fflush(stdout);
    Settings::from_environment().warn_of_misspellings();  // so that a mistake is the last thing printed
  });
}

}  // namespace halyard
