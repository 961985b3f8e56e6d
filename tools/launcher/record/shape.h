// A job's shape, and what the record knows of changing it. Growing, shrinking and balancing are all a move whose next
// incarnation has another shape. journal/resizing.md has the reasons.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/handles.h"
#include "bootstrap/grid_cuts.h"
#include "launcher/core/blocks.h"
#include "launcher/core/encoding.h"

namespace halyard::launcher::record {

// A resizing gives no host more. Its launcher has set aside room to watch over so many.
constexpr Rank kMostRanksByResizing = 4096;

struct Shape {
  static Shape even(Rank ranks, HostIndex hosts);
  // `counts` has the ranks of each host index.
  static Shape of(std::span<const Rank> counts, std::vector<GridCuts> cuts = {});
  // From the text of ShapeWords. It has no hosts if that is no shape.
  static Shape read(const Fd& file);

  std::vector<Rank> ends;  // for each host index, the rank after its last
  std::vector<GridCuts> cuts;
  HALYARD_FIELDS(ends, cuts)

  bool operator==(const Shape&) const = default;
  Rank ranks() const { return ends.empty() ? 0 : ends.back(); }
  HostIndex hosts() const { return static_cast<HostIndex>(ends.size()); }
  RankRange block_of(HostIndex index) const;
  Rank count_of(HostIndex index) const { return block_of(index).count; }
  HostIndex home_of(Rank rank) const;
  std::string text() const;  // such as "8 ranks on 2 hosts"
};

bool has_a_block_for_each_rank(const GridCuts& axes, Rank ranks);

// Within this a job follows the machines that it has. With zeros it keeps its size unless it is told otherwise.
struct HostRange {
  HostIndex least = 0;
  HostIndex most = 0;
  Rank ranks_each = 0;  // for a host that is added
};

// It is repeated until the record has an answer to `id`.
struct ResizeRequest {
  uint64_t id = 0;  // random
  // With no `shape.ends`, these ranks are spread evenly over these hosts. One that is zero follows from the job's
  // present shape.
  Rank ranks = 0;
  HostIndex hosts = 0;
  Shape shape;
  std::string why;                     // for the user
  std::optional<uint32_t> based_on{};  // it is refused unless Resizing::count is this
  HALYARD_FIELDS(id, ranks, hosts, shape, why, based_on)
};

// What the job's saves have shown of its state. The ranks say it before a save can be committed, and it stands for the
// rest of the job.
struct RecutFacts {
  bool has_saved = false;
  std::string obstacle;  // completes "the job cannot be resized, since ..."
  // The digest_of_grid_size of each grid that has been made and would take cuts. If there are more, any cuts may be
  // meant.
  static constexpr size_t kMostGrids = 64;
  std::vector<uint64_t> grids{};
  Shape needed{};  // an earlier job that was resized has saved on this what no other shape could restore
  HALYARD_FIELDS(has_saved, obstacle, grids, needed)

  void add_grid(uint64_t cells);
  bool has_grid_for(const GridCuts& axes) const;
  bool is_possible() const { return has_saved && obstacle.empty(); }
};

struct Resizing {
  // A shape is on trial until it has saved new work.
  struct Trial {
    Shape former;
    HostRange former_range;
    Incarnation since = 0;
    uint64_t request = 0;      // until that is answered
    uint32_t failures = 0;     // that the shape may have caused
    bool has_started = false;  // its ranks have made steps
    HALYARD_FIELDS(former, former_range, since, request, failures, has_started)
  };
  struct Answer {
    uint64_t request = 0;
    std::string refusal;  // empty if the job has begun to step in that shape
    HALYARD_FIELDS(request, refusal)
  };

  HostRange range;
  std::optional<ResizeRequest> wish;  // it has been accepted, and has a whole `shape`
  std::optional<Trial> trial;
  std::vector<HostIndex> failed;  // numbers of hosts that the range is not to try again
  std::vector<Answer> answers;    // the latest ones
  uint32_t count = 0;             // how often the shape has changed
  bool has_gone_back = false;     // the latest change undid one that had failed
  HostIndex most_hosts = 0;       // in any earlier shape; a lease must not become shorter than one that was given
  Shape first_shape;              // these two are as the job was started, or as its checkpoint has needed
  HostRange first_range;
  HALYARD_FIELDS(range, wish, trial, failed, answers, count, has_gone_back, most_hosts, first_shape, first_range)

  const Answer* answer_to(uint64_t request) const;
  void answer(uint64_t request, std::string refusal);
};

}  // namespace halyard::launcher::record
