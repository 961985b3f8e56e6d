// The ranks that run one shot. Unless they are the whole job, they are a group of their own.
#pragma once

#include <vector>

#include "errors.h"

namespace seismic {

struct Team {
  Team(int rank, int job_size, int shots) : size(job_size / shots), shot(rank / size), member(rank % size) {
    if (shots == 1) return;
    std::vector<int> ranks(size);
    for (int each = 0; each < size; ++each) ranks[each] = rank_of(each);
    must(halyard_group_create(ranks.data(), ranks.size(), 0, &group));
  }

  int rank_of(int other_member) const { return shot * size + other_member; }

  int size;
  int shot;
  int member;
  halyard_group group = HALYARD_WORLD;
};

}  // namespace seismic
