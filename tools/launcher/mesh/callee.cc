#include "launcher/mesh/callee.h"

#include "path/interfaces.h"

#include <bit>

#include "base/digest.h"

namespace halyard::launcher::mesh {
namespace {

// Of everything that launchers say to each other. Ranks share Hello::kVersion, and need not change with this.
constexpr uint16_t kLaunchersRevision = 4;

constexpr uint16_t kBulkFlag = 1;
constexpr uint16_t kReplacesFlag = 2;

uint64_t name_of_entry(const HubAddress& entry) {
  const std::string text = entry.text();
  return digest(std::as_bytes(std::span(text)));
}

Identity name_of_address(const SocketAddress& address) {
  return std::bit_cast<Identity>(name_of_entry({address_text(address.ip()), address.port()}));
}

}  // namespace

MeshCall MeshCall::of(const Hello& hello) {
  return {.job = hello.job,
          .from = std::bit_cast<Token>(hello.from),
          .to = std::bit_cast<Token>(hello.to),
          .lane = hello.ordinal & kBulkFlag ? Lane::kBulk : Lane::kControl,
          .replaces = (hello.ordinal & kReplacesFlag) != 0,
          .sealing = hello.sealing};
}

Hello MeshCall::hello() const {
  return {.purpose = Purpose::kMesh,
          .ordinal = static_cast<uint16_t>((lane == Lane::kBulk ? kBulkFlag : 0) | (replaces ? kReplacesFlag : 0)),
          .job = job,
          .from = std::bit_cast<Identity>(from),
          .to = std::bit_cast<Identity>(to),
          .sealing = sealing};
}

// A launcher has no job and no identity yet, so those fields of the hello carry the two names.
Hello hello_to_hub(const SocketAddress& dialled, const HubAddress& entry, Sealing sealing) {
  return {.purpose = Purpose::kRendezvous,
          .ordinal = kLaunchersRevision,
          .job = name_of_entry(entry),
          .to = name_of_address(dialled),
          .sealing = sealing};
}

bool is_of_other_version(const Hello& hello) {
  return hello.magic == Hello::kMagic && hello.purpose == Purpose::kRendezvous &&
         (hello.version != Hello::kVersion || hello.ordinal != kLaunchersRevision);
}

CalleeCheck::CalleeCheck(std::span<const HubAddress> listed, const HubAddress& served) {
  for (const HubAddress& entry : listed)
    if (entry.text() != served.text()) other_entries_.push_back(name_of_entry(entry));
}

bool CalleeCheck::operator()(const Hello& hello, const SocketAddress& local_end) const {
  return hello.purpose == Purpose::kRendezvous && !is_of_other_version(hello) &&
         (hello.to == name_of_address(local_end) || std::ranges::count(other_entries_, hello.job) == 0);
}

bool is_on_loopback(const Contact& contact) {
  for (size_t index = 0; index < contact.addresses.size(); ++index)
    if (!is_loopback(contact.addresses[index])) return false;
  return true;
}

}  // namespace halyard::launcher::mesh
