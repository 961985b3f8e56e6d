#include "path/translation.h"

#include <sys/stat.h>

#include <fstream>

#include "base/digest.h"
#include "base/error.h"
#include "path/socket_address.h"

namespace halyard {
namespace {

constexpr std::string_view kCureOfTranslation =
    "behind NAT, as in a container with published ports, set HALYARD_ADVERTISE on each host to the address at which "
    "the "
    "others reach it, and publish HALYARD_PORTS one to one for TCP and UDP";

}  // namespace

std::optional<IpAddress> advertised_address(const Settings& settings) {
  if (settings.advertise.empty()) return std::nullopt;
  const std::optional<IpAddress> address = parse_address(settings.advertise);
  if (!address || *address == any_address(address->version()) || is_link_local(*address))
    fail(HALYARD_BAD_SETTING, "HALYARD_ADVERTISE: '{}' is not a numeric address that other hosts can call",
         settings.advertise);
  return address;
}

AddressList as_advertised(const Settings& settings, const AddressList& own) {
  const std::optional<IpAddress> address = advertised_address(settings);
  return address ? AddressList{*address} : own;
}

uint64_t network_identity(const Settings& settings) {
  std::string boot;
  struct stat space {};
  if (!settings.advertise.empty() || !std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot) ||
      stat("/proc/self/ns/net", &space) != 0)
    return 0;
  return mix(digest(std::as_bytes(std::span(boot))), space.st_ino) | 1;
}

bool addresses_clash(const AddressList& one, uint64_t its_network, const AddressList& other, uint64_t others_network) {
  return its_network != 0 && others_network != 0 && its_network != others_network && one == other && one.size() > 0 &&
         !is_loopback(one[0]);
}

std::string describe_clash(uint32_t one_host, uint32_t other_host, const IpAddress& address) {
  return fmt::format("hosts {} and {} have the same address, {}, on different networks; {}", one_host, other_host,
                     address_text(address), kCureOfTranslation);
}

std::string describe_translation(const IpAddress& own, const IpAddress& seen) {
  return fmt::format("this host gives its address as {}, but the rendezvous sees it as {}; {}", address_text(own),
                     address_text(seen), kCureOfTranslation);
}

}  // namespace halyard
