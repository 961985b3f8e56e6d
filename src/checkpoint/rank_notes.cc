#include "checkpoint/rank_notes.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <set>
#include <sstream>

#include "base/digest.h"
#include "base/private_files.h"
#include "bootstrap/checkpoint_file_name.h"

namespace halyard::checkpoint {
namespace {

uint64_t digest_of_host_name() {
  char name[HOST_NAME_MAX + 1]{};
  gethostname(name, HOST_NAME_MAX);
  return digest(std::as_bytes(std::span(name)));
}

uint64_t digest_of_ranks_here(Agent& agent) {
  const auto machine = [&](Rank rank) { return machine_of(agent.view().endpoint(rank)); };
  const uint64_t here = machine(agent.self().rank);
  uint64_t sum = 0;
  for (Rank rank = 0; rank < agent.size(); ++rank)
    if (machine(rank) == here) sum = mix(sum, rank);
  return sum;
}

}  // namespace

RankNotes::RankNotes(std::filesystem::path directory, const Session& session, uint64_t command)
    : directory_(std::move(directory)),
      session_(session),
      own_{digest_of_host_name(), command, session.group().agent().size(), session.group().agent().self().rank,
           digest_of_ranks_here(session.group().agent())} {
  capture_error([&] {
    for (std::string name : list_privately(directory_ / "ranks")) {
      std::ranges::replace(name, '-', ' ');
      Note note;
      if (std::istringstream(name) >> std::hex >> note.host >> note.command >> std::dec >> note.ranks >> note.rank >>
          std::hex >> note.company)
        notes_.push_back(note);
    }
  });
}

bool RankNotes::shows_several_hosts() const {
  return std::ranges::any_of(notes_, [&](const Note& note) { return note.host != notes_.front().host; });
}

std::optional<Rank> RankNotes::displaced_rank(bool of_any_command) const {
  if (shows_several_hosts()) return std::nullopt;
  std::vector<Note> earlier = notes_;
  std::erase_if(earlier, [&](const Note& note) {
    return note.host != own_.host || note.ranks != own_.ranks || note.rank >= own_.ranks ||
           (!of_any_command && note.command != own_.command);
  });
  if (std::ranges::count(earlier, own_.rank, &Note::rank) > 0) return std::nullopt;
  std::set<uint64_t> tried;
  for (const Note& note : earlier) {
    const uint64_t machine = machine_of(session_.group().agent().view().endpoint(note.rank));
    if (std::ranges::count(session_.machines(), machine) > 0 && note.company == own_.company) continue;
    if (tried.insert(note.command).second && has_checkpoint_of(note.command)) return note.rank;
  }
  return std::nullopt;
}

bool RankNotes::has_checkpoint_of(uint64_t command) const {
  std::vector<std::string> folders;
  capture_error([&] { folders = names_in(directory_); });
  return std::ranges::any_of(folders, [&](const std::string& folder) {
    std::vector<std::string> files;
    capture_error([&] { files = list_privately(directory_ / folder); });
    return std::ranges::any_of(files, [&](const std::string& file) {
      const std::optional<FileName> name = FileName::parse(file);
      return name && name->state == FileName::State::kSaved && name->run.command == command;
    });
  });
}

void RankNotes::add_own() const {
  if (shows_several_hosts() || std::ranges::count(notes_, own_) > 0) return;
  capture_error([&] {
    const Folder folder = Folder::make_own(directory_ / "ranks");
    folder.open(
        fmt::format("{:016x}-{:016x}-{}-{}-{:016x}", own_.host, own_.command, own_.ranks, own_.rank, own_.company),
        O_WRONLY | O_CREAT);
    folder.sync();
  });
}

}  // namespace halyard::checkpoint
