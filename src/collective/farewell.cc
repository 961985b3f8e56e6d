// Each way of meeting here has three rounds. The first shows that everyone has come, some perhaps long ago. The second
// shows that they are all still there. The third only keeps anyone from exiting before the rest know that, since the
// news of an exit can outrun the news that it was a proper one.
#include "collective/farewell.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace.h"
#include "collective/recover.h"

namespace halyard {
namespace {

class Farewell {
 public:
  explicit Farewell(Groups& groups) : agent_(groups.agent()), world_(groups.world()), healths_(groups.healths()) {}

  void run(bool replacements_expected);

 private:
  struct Over {};  // some rank has left, which proves that all have come

  bool meet_in_world();
  void meet_despite_failures(bool replacements_expected);
  Roster await_replacements(Concern concern);
  void meet(const Members& members, const Roster& roster);
  void see_off_companions();
  void heed_news();
  void decline_recoveries() const;

  Agent& agent_;
  Group& world_;
  const std::vector<Health*> healths_;
};

void Farewell::run(bool replacements_expected) {
  agent_.drain([](Rank) { return true; }, kNoConcern);
  try {
    if (!meet_in_world()) meet_despite_failures(replacements_expected);
  } catch (const Over&) {
  }
  agent_.leave();
}

// As one of the world's collective calls, so that a rank which makes another instead is told so.
bool Farewell::meet_in_world() {
  const auto round = [&] {
    world_.collectively([&](Concern concern) {
      world_.wiring().agree({Call::kFinalize}, [&] {
        concern();
        decline_recoveries();
      });
    });
  };
  for (;;) {
    try {
      if (!despite_failure([&] { round(), round(); })) return false;
      despite_failure(round);
      return true;
    } catch (const Error& error) {
      if (error.status() != HALYARD_MISMATCH) throw;
    }
  }
}

void Farewell::meet_despite_failures(bool replacements_expected) {
  const Members& everyone = world_.members();
  const auto concern = [&] {
    heed_news();
    agent_.check_not_out();
  };
  for (;;) {
    concern();
    const std::optional<Roster> roster =
        replacements_expected ? await_replacements(concern) : Roster::living(agent_, everyone);
    if (roster) {
      try {
        return meet(everyone, *roster);
      } catch (const Error&) {
        if (!roster->failure(agent_, everyone)) throw;
      }
    } else if (const std::optional<Verdict> vacancy = Roster::vacancy(agent_, everyone)) {
      see_off_companions();
      throw Error(*vacancy);
    }
  }
}

Roster Farewell::await_replacements(Concern concern) {
  try {
    return Roster::await(agent_, world_.members(), concern, now());
  } catch (const Error& error) {
    const std::optional<Verdict> vacancy = Roster::vacancy(agent_, world_.members());
    if (error.status() == HALYARD_TIMED_OUT && vacancy) throw Error(*vacancy, error.what());
    throw;
  }
}

void Farewell::meet(const Members& members, const Roster& roster) {
  const auto concern = [&] {
    heed_news();
    roster.check(agent_, members);
  };
  Meeting meeting(agent_, members, roster, mix(members.digest(), Call::kFinalize), concern, Activity::kFinalize);
  meeting.sync();
  meeting.sync();
  despite_failure([&] { meeting.sync(); });
}

// The job cannot end well, and this process's exit will be a failure in each of its groups. So it first waits for those
// that are unharmed to finish their work. Everyone takes them in the same order.
void Farewell::see_off_companions() {
  std::map<uint64_t, const Members*> lists;
  for (const Health* health : healths_) lists.emplace(health->members().digest(), &health->members());
  for (const auto& list : lists) {
    const Members& members = *list.second;
    if (const std::optional<Roster> roster = Roster::living(agent_, members))
      despite_failure([&] { meet(members, *roster); });
  }
}

void Farewell::heed_news() {
  const auto left = [](const Verdict& verdict) { return verdict.cause == HALYARD_CAUSE_LEFT; };
  if (std::ranges::any_of(agent_.verdicts(), left)) throw Over();
  decline_recoveries();
}

void Farewell::decline_recoveries() const {
  for (const Health* health : healths_) decline_to_recover(agent_, *health);
}

}  // namespace

void bid_farewell(Groups& groups, bool replacements_expected) { Farewell(groups).run(replacements_expected); }

}  // namespace halyard
