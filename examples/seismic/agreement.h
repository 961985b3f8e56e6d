// Making sure that all ranks simulate the same thing. Each reads its own host's copy of the model, and copies can
// differ.
#pragma once

#include <cstdint>

#include "survey.h"
#include "team.h"

namespace seismic {

// Throws Disagreement at every member unless all have the same digest. Collective over the group.
void check_same_survey(halyard_group group, uint64_t digest);

// The check that a team makes each time that it starts or has recovered, since a replacement reads the model afresh.
class Agreement {
 public:
  // Collective over the job. `confirmed` says that the whole job has just passed check_same_survey.
  Agreement(const Survey& survey, const Team& team, bool confirmed);

  // Collective over the team.
  void check();

 private:
  uint64_t ask_other_shots() const;

  const Survey& survey_;
  const Team& team_;
  uint64_t* confirmed_ = nullptr;  // symmetric: this rank's digest once it has passed a check, and 0 until then
};

}  // namespace seismic
