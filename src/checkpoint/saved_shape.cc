#include "checkpoint/saved_shape.h"

#include <unistd.h>

#include "bootstrap/grid_cuts.h"

namespace halyard::checkpoint {

void add_shape_fact(const Session& session, std::vector<archive::Entry>& entries) {
  const Launch& launch = session.launch();
  if (!launch.page || launch.page->is_resized == 0 || session.group().members().self() != 0) return;
  const Agent& agent = session.agent();
  ShapeWords shape{.cuts = launch.cuts};
  for (Rank rank = 0; rank < agent.size(); ++rank) {
    shape.counts.resize(std::max<size_t>(shape.counts.size(), agent.home_of(rank) + 1));
    ++shape.counts[agent.home_of(rank)];
  }
  entries.push_back({.name = std::string(archive::kShapeFact) + shape.text()});
}

Fd shape_named_by(const archive::Layout& layout) {
  Fd file;
  for (const archive::Entry& entry : layout.entries()) {
    if (entry.bytes != 0 || !entry.name.starts_with(archive::kShapeFact)) continue;
    const std::string_view text = std::string_view(entry.name).substr(archive::kShapeFact.size());
    error_of([&] { file = make_memory_file("halyard-shape", text.size()); });
    if (file && write(file.get(), text.data(), text.size()) != std::ssize(text)) file = {};
  }
  return file;
}

}  // namespace halyard::checkpoint
