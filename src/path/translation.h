// Hosts behind translated addresses, such as containers whose ports are published one to one. Such a host listens at
// its own addresses, and its own ranks call those. Only what it tells the other hosts is HALYARD_ADVERTISE.
#pragma once

#include <optional>
#include <string>

#include "base/settings.h"

namespace halyard {

// Throws if the setting is no address that another host could call.
std::optional<IpAddress> advertised_address(const Settings& settings);
// Those by which other hosts reach one that listens at `own`.
AddressList as_advertised(const Settings& settings, const AddressList& own);

// The same for processes that have the same interfaces, and for no others. Zero if it cannot be told, or if this host
// advertises an address, which others on its machine may share.
uint64_t network_identity(const Settings& settings);
// Whether two hosts give the same addresses, though those are not the same interfaces.
bool addresses_clash(const AddressList& one, uint64_t its_network, const AddressList& other, uint64_t others_network);
// These say what is wrong, and the cure.
std::string describe_clash(uint32_t one_host, uint32_t other_host, const IpAddress& address);
std::string describe_translation(const IpAddress& own, const IpAddress& seen);

}  // namespace halyard
