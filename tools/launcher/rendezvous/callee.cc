#include "launcher/rendezvous/callee.h"

#include <bit>

#include "base/digest.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr uint64_t kNoEntry = 0;

uint64_t name_of_entry(const HubAddress& entry) {
  const std::string text = entry.text();
  return digest(std::as_bytes(std::span(text)));
}

Identity name_of_address(const SocketAddress& address) {
  return std::bit_cast<Identity>(name_of_entry({address_text(address.ip()), address.port()}));
}

}  // namespace

// A launcher has no job and no identity yet, so those fields of the hello carry the two names.
Hello hello_to(const SocketAddress& dialled, const HubAddress* entry) {
  return {
      .purpose = Purpose::kRendezvous, .job = entry ? name_of_entry(*entry) : kNoEntry, .to = name_of_address(dialled)};
}

CalleeCheck::CalleeCheck(std::span<const HubAddress> listed, const HubAddress* served, uint16_t port)
    : other_entries_{kNoEntry} {
  for (const HubAddress& entry : listed)
    if (served ? entry.text() != served->text() : entry.port != port) other_entries_.push_back(name_of_entry(entry));
}

bool CalleeCheck::operator()(const Hello& hello, const SocketAddress& local_end) const {
  return hello.purpose == Purpose::kRendezvous &&
         (hello.to == name_of_address(local_end) || std::ranges::count(other_entries_, hello.job) == 0);
}

}  // namespace halyard::launcher::rendezvous
