#include "wire/datagram.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

constexpr Rank kRanks = 8;
constexpr HostIndex kHosts = 4;

Datagram full_datagram() {
  return {.header = {.from = {1}, .to = {3}, .stamp = 5s, .log_next = 3, .log_size = 3},
          .verdicts = {{{7}, HALYARD_CAUSE_PAUSED}},
          .broadcasts = {{.topic = 9, .round = 2, .author = {0, 0}}},
          .voters = {{0, 0}, {1, 3}, {2, 4}, {kOldest, kOldest}},
          .indirect_probes = {{.rank = 5}},
          .reports = {{.reporter = 1, .target = 6}},
          .standings = {{{7}, Standing::Kind::kExpired}},
          .informed = {5}};
}

bool parses(ByteView bytes) { return Datagram::parse(bytes, kRanks, kHosts).has_value(); }

TEST(Datagram, ComesBackAsItWent) {
  const Bytes bytes = full_datagram().encode();
  EXPECT_EQ(bytes.size() + full_datagram().room(), Datagram::kMaxBytes);
  EXPECT_EQ(Datagram::parse(bytes, kRanks, kHosts).value().encode(), bytes);
}

TEST(Datagram, IsRefusedAtAnyOtherLength) {
  Bytes bytes = full_datagram().encode();
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(parses(ByteView(bytes).first(size)));
  bytes.emplace_back();
  EXPECT_FALSE(parses(bytes));
}

TEST(Datagram, IsRefusedIfAnyFieldIsOutOfRange) {
  using Damage = void (*)(Datagram&);
  for (const Damage damage : std::initializer_list<Damage>{
           [](Datagram& d) { d.header.version = 1; },
           [](Datagram& d) { d.header.from.rank = kNoRank; },
           [](Datagram& d) { d.header.to.rank = kRanks; },
           [](Datagram& d) { d.header.stamp = Duration::max(); },
           [](Datagram& d) { d.header.log_next = 4; },
           [](Datagram& d) { d.verdicts[0].cause = HALYARD_CAUSE_NONE; },
           [](Datagram& d) { d.verdicts[0].process.incarnation = 1; },
           [](Datagram& d) { d.broadcasts[0].author.rank = -2; },
           [](Datagram& d) { d.indirect_probes[0].rank = kRanks; },
           [](Datagram& d) { d.reports[0].target = kRanks; },
           [](Datagram& d) { d.header.echo = -1s; },
           [](Datagram& d) { d.standings[0].process.rank = kRanks; },
           [](Datagram& d) { d.standings[0].kind = Standing::Kind{2}; },
           [](Datagram& d) { d.standings[0].rival = kHosts; },
           [](Datagram& d) { d.voters.emplace_back(); },
           [](Datagram& d) { d.informed.push_back(0); },
       }) {
    Datagram datagram = full_datagram();
    damage(datagram);
    EXPECT_FALSE(parses(datagram.encode()));
  }
}

}  // namespace
}  // namespace halyard
