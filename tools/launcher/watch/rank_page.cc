#include "launcher/watch/rank_page.h"

#include "status/search.h"

namespace halyard::launcher {

std::optional<inspect::Reader> page_of(pid_t rank) {
  std::optional<inspect::Reader> found;
  search_for_page(rank, [&](const std::string&, const Fd& file) {
    std::optional<inspect::Reader> page = inspect::Reader::open(file, rank);
    if (page && page->facts().pid == rank) found = std::move(page);
    return found.has_value();
  });
  return found;
}

}  // namespace halyard::launcher
