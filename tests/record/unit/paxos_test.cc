// Schedules of messages that chance would hardly find.
#include <gtest/gtest.h>

#include "launcher/paxos/nodes.h"

namespace halyard::launcher::record {
namespace {

// Five keepers, with the tokens 1 to 5. A message arrives only when the test says so.
class Keepers : public testing::Test {
 protected:
  struct Seat {
    Seat(Token self, std::map<std::pair<Token, Token>, std::vector<Envelope>>& wires)
        : keeper(self, log, [this, self, &wires](Token to, Body body) {
            wires[{self, to}].push_back({log.version(), std::move(body)});
          }) {}
    Log log;
    Keeper keeper;
  };

  Keepers() {
    std::vector<Applicant> founders;
    for (Token token = 1; token <= 5; ++token) founders.push_back({{token}});
    for (Token token = 1; token <= 5; ++token) {
      Seat& seat = seats.try_emplace(token, token, wires).first->second;
      seat.log.learn(found_job(1, 5, founders));
      seat.keeper.found(time);
    }
  }

  void deliver(Token from, Token to) {
    Seat& seat = seats.at(to);
    for (Envelope& envelope : std::exchange(wires[{from, to}], {})) {
      if (const News* news = std::get_if<News>(&envelope.body)) {
        seat.log.learn(*news, envelope.version);
        seat.keeper.note_learned(time);
      }
      const auto handle = [&]<typename Message>(const Message& message) {
        if constexpr (requires(Keeper keeper) { keeper.handle(Token(), Version(), message, Time()); })
          seat.keeper.handle(from, envelope.version, message, time);
      };
      std::visit(handle, envelope.body);
    }
  }

  void exchange(Token one, std::initializer_list<Token> others) {
    for (const Token other : others) deliver(one, other), deliver(other, one);
  }

  Time time{1h};
  std::map<std::pair<Token, Token>, std::vector<Envelope>> wires;
  std::map<Token, Seat> seats;
};

TEST_F(Keepers, ALeaderThatFinishesAChangeOfKeepersKeepsWhatTheNewOnesHaveChosen) {
  exchange(1, {2, 3, 4, 5});
  seats.at(1).keeper.propose({SetKeepers{{1, 2, 3}}}, time);
  exchange(1, {3, 4});
  seats.at(1).keeper.propose({NoteFlaw{"chosen"}}, time);
  exchange(1, {3});
  ASSERT_EQ(seats.at(1).log.record().flaw, "chosen");

  time += 5s;
  Keeper& successor = seats.at(2).keeper;
  successor.poll(time);
  exchange(2, {4, 5});  // it is elected
  exchange(2, {3});     // which is a version ahead, and has accepted the entry after that
  exchange(2, {4, 5});  // it learns of the change of keepers
  exchange(2, {4, 5});  // and finishes it
  ASSERT_EQ(seats.at(2).log.version(), 2U);
  if (successor.led_until() != kLongAgo && !successor.has_proposal()) successor.propose({NoteFlaw{"another"}}, time);
  exchange(2, {3});
  EXPECT_EQ(seats.at(2).log.version(), 3U);
  EXPECT_EQ(seats.at(2).log.record().flaw, "chosen");
}

TEST(Nodes, APromiseOutlivesASecondMeeting) {
  const Time time{1h};
  const Applicant self{{9}};
  const auto promise_to = [&](Node& node, Term term) {
    node.handle(term.leader, encoding::encode(Envelope{5, Lead{term, time}}), time);
    return std::get<Follow>(encoding::decode<Envelope>(node.take_outbox().at(0).message).body).promised;
  };
  Nodes nodes;
  const Term later{7, 2};
  EXPECT_EQ(promise_to(nodes.come_late(1, self, {}, {1}, time), later), later);
  nodes.come_late(2, self, {}, {4}, time);
  Node& again = nodes.come_late(1, self, {}, {3}, time);
  EXPECT_EQ(promise_to(again, {6, 1}), later);
  again.poll(time);
  EXPECT_EQ(again.take_outbox().at(0).to, 3U);
}

}  // namespace
}  // namespace halyard::launcher::record
