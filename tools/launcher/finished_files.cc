#include "launcher/finished_files.h"

#include "bootstrap/checkpoint_file_name.h"

namespace halyard::launcher {

void FinishedFiles::note(const FileQuery& query) {
  if (query.search == FileQuery::Search::kEveryLikelyPath) {
    fewest_members_ = std::min<size_t>(fewest_members_, query.members);
    return;
  }
  Directory& directory = of_one_machine_[std::string(query.directory.view())];
  if (query.part.generation == 0) return;
  directory.latest = query;
  directory.is_probed = false;
}

std::vector<FileQuery> FinishedFiles::take_probes() {
  std::vector<FileQuery> probes;
  for (auto& [path, directory] : of_one_machine_)
    if (directory.latest.part.generation != 0 && directory.seen_by.empty() && !std::exchange(directory.is_probed, true))
      probes.push_back(directory.latest);
  return probes;
}

// That generation was written on this machine alone, so whoever has it shares the directory.
void FinishedFiles::on_list(const FileQuery& probe, Token from, std::span<const RemoteFile> files) {
  const auto is_that_generation = [&](const RemoteFile& file) {
    const std::optional<checkpoint::FileName> name = checkpoint::FileName::parse(file.name.view());
    return name && name->id == probe.part.generation;
  };
  if (std::ranges::any_of(files, is_that_generation))
    of_one_machine_[std::string(probe.directory.view())].seen_by.insert(from);
}

bool FinishedFiles::are_only_here() const {
  const auto stays = [&](Token launcher) {
    const auto host = self_.placement->index_of(launcher);
    return host && *host != self_.host && !self_.placement->is_leaving(*host);
  };
  return std::ranges::any_of(of_one_machine_,
                             [&](const auto& each) { return std::ranges::none_of(each.second.seen_by, stays); });
}

}  // namespace halyard::launcher
