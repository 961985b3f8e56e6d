#include "checkpoint/files/doubts.h"

#include <algorithm>
#include <cstdio>

#include "bootstrap/sources.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

void Doubts::announce(Agent* agent) {
  std::erase_if(all_, [&](const auto& each) { return is_ignored(each.first) && !announced_.contains(each.first); });
  std::vector<std::string> names;
  for (const auto& [name, doubt] : all_)
    if (announced_.insert(name).second) names.push_back(name);
  if (names.empty()) return;
  if (agent) rank_ = agent->self().rank;
  if (!announced_at_) announced_at_ = now();
  print(names);
  if (agent && agent->bootstrap().launch().page)
    agent->bootstrap().report({.kind = Report::Kind::kFileInDoubt}, {});
  else if (!report_to_own_launcher({.kind = Report::Kind::kFileInDoubt}))
    is_status_owed_ = true;
}

void Doubts::repeat() {
  if (announced_at_ && now() - *announced_at_ > kTimeToOverlookADoubt) print({announced_.begin(), announced_.end()});
}

void Doubts::print(const std::vector<std::string>& names) const {
  std::string text;
  for (const std::string& name : std::span(names).first(std::min(names.size(), kMostNamedFiles)))
    text += fmt::format("halyard: at rank {}, {}; if it does not matter, set HALYARD_IGNORE_FILES={}\n", rank_,
                        describe_doubt(name, all_.at(name)), name);
  if (names.size() > kMostNamedFiles)
    text += fmt::format("halyard: at rank {}, {} more files are in doubt\n", rank_, names.size() - kMostNamedFiles);
  std::fputs(text.c_str(), stderr);
}

}  // namespace halyard::checkpoint
