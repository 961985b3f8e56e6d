// IPv4 and IPv6 addresses as plain values, which cross the network and lie in shared memory as they are.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <initializer_list>

namespace halyard {

enum class IpVersion : uint8_t { k4 = 4, k6 = 6 };

// An IPv4 address is held in its IPv4-mapped form, ::ffff:a.b.c.d. The default value, ::, means "none".
struct IpAddress {
  // In network byte order.
  std::array<uint32_t, 4> words{};

  static constexpr uint32_t kMapped = std::bit_cast<uint32_t>(std::array<uint8_t, 4>{0, 0, 0xff, 0xff});
  static constexpr IpAddress from_v4(uint32_t word) { return {{0, 0, kMapped, word}}; }

  IpVersion version() const { return *this == from_v4(words[3]) ? IpVersion::k4 : IpVersion::k6; }
  bool empty() const { return *this == IpAddress{}; }
  auto operator<=>(const IpAddress&) const = default;
};

// The addresses of one process, all of one version: up to four of IPv4, or two of IPv6. Every host holds a list for
// each rank of the job, and membership datagrams carry them, so it is packed into 32 bytes.
class AddressList {
 public:
  AddressList() = default;
  AddressList(std::initializer_list<IpAddress> addresses) {
    for (const IpAddress& address : addresses) add(address);
  }

  // Ignores an address that is in the list already, is of the other version, or does not fit.
  void add(const IpAddress& address) {
    const size_t count = size();
    if (count > 0 && address.version() != version()) return;
    for (size_t index = 0; index < count; ++index)
      if ((*this)[index] == address) return;
    if (address.version() == IpVersion::k4) {
      if (count < slots_[1].words.size()) slots_[1].words[count] = address.words[3];
    } else if (count < slots_.size()) {
      slots_[count] = address;
    }
  }

  IpVersion version() const { return slots_[0].empty() ? IpVersion::k4 : IpVersion::k6; }
  size_t size() const {
    if (version() == IpVersion::k6) return slots_[1].empty() ? 1 : 2;
    return std::ranges::find(slots_[1].words, 0u) - slots_[1].words.begin();
  }
  IpAddress operator[](size_t index) const {
    return version() == IpVersion::k6 ? slots_.at(index) : IpAddress::from_v4(slots_[1].words.at(index));
  }
  bool operator==(const AddressList&) const = default;

 private:
  // For IPv6, an address in each slot. For IPv4, the first slot is empty, and each word of the second is an address.
  std::array<IpAddress, 2> slots_{};
};

}  // namespace halyard
