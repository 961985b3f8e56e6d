// table_traffic HOSTS: the bytes that the table of endpoints costs each host, with four ranks on each.
#include <fmt/format.h>

#include "base/endpoint.h"
#include "launcher/core/descriptors.h"
#include "launcher/world/delta_code.h"
#include "mesh/restarting_world.h"

using namespace halyard;
using namespace halyard::launcher;

namespace {

// As Admission gives it.
Bytes part_of(HostIndex host, Token token, Rank ranks = 4) {
  struct Entry {
    Rank rank;
    uint32_t failure_timeout_ms;
    Endpoint endpoint;
  };
  std::mt19937_64 random(token);
  Endpoint endpoint{.host = host,
                    .addresses = {IpAddress::from_v4(random())},
                    .status_port = static_cast<uint16_t>(random()),
                    .launcher_id = launcher_id_of(token)};
  std::vector<Entry> entries;
  for (Rank rank = 0; rank < ranks; ++rank) {
    endpoint.stream_port = endpoint.datagram_port = random();
    entries.push_back({static_cast<Rank>(4 * host) + rank, 2000, endpoint});
  }
  return delta_encode<Entry>(entries);
}

}  // namespace

int main(int argc, char** argv) {
  const size_t count = argc > 1 ? std::max(std::stoul(argv[1]), 4UL) : 100;
  raise_descriptor_limit(2 * count, "give each host a loop");
  mesh::RestartingWorld world;
  world.patience = 1h;
  std::vector<Token> tokens(count);
  std::vector<Bytes> parts(count);
  std::mt19937_64 random(1);
  const auto replace = [&](size_t host) { parts[host] = part_of(host, tokens[host] = random() | 1); };
  bool are_right = true;
  const auto measure = [&](std::string_view what) {
    are_right &= world.start(tokens, parts, tokens.size()) == tokens.size();
    fmt::print("{:<28}", what);
    for (const auto meter : {&mesh::RestartingWorld::Host::received, &mesh::RestartingWorld::Host::sent}) {
      std::vector<size_t> bytes;
      for (const Token token : tokens) bytes.push_back(world.hosts.at(token).*meter);
      std::ranges::sort(bytes);
      fmt::print("{:>9}{:>9}{:>9}", bytes[bytes.size() / 2], bytes[bytes.size() * 99 / 100], bytes.back());
    }
    fmt::print("\n");
    std::fflush(stdout);
  };

  fmt::print("Bytes received, and then sent: by the median host, the 99th percentile and the busiest\n");
  for (size_t host = 0; host < count; ++host) replace(host);
  measure("the first start");
  measure("a rank was killed");
  replace(count / 2 - 1);
  measure("a spare for a middle host");
  replace(0);
  measure("a spare for host 0");
  for (size_t each = 0; each < count / 50; ++each) replace(random() % count);
  measure("spares for 2%");
  tokens.erase(tokens.begin());
  parts.erase(parts.begin());
  parts[1] = part_of(2, tokens[1], 8);
  measure("host 0's ranks are guests");
  if (!are_right) fmt::print("some host had a wrong table, or none\n");
  return are_right ? 0 : 1;
}
