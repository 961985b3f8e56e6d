#include "checkpoint/catalog.h"

#include <sys/stat.h>

#include <algorithm>
#include <cctype>
#include <system_error>

#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

// Every format's names begin with a number and have the step. Any other file is the user's own.
bool is_of_other_format(const std::string& file) {
  return is_named_as_checkpoint(file) && !FileName::parse(file) && std::isdigit(static_cast<unsigned char>(file[0])) &&
         file.find("-step-") != std::string::npos;
}

// Since the epoch, or zero if that cannot be found out.
Duration written_at(const std::filesystem::path& file) {
  struct stat status {};
  if (lstat(file.c_str(), &status) != 0) return {};
  return std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
}

std::shared_ptr<Generation> load_part(const std::optional<CheckpointFile>& opened, const Catalog::File& file,
                                      bool is_own, Store& store) {
  if (!opened || opened->label().id != file.name.id || opened->provenance().member != file.member) return nullptr;
  if (is_own) store.memory.require_fit(opened->label().bytes, opened->label().layout);
  return opened->load(store.private_pool);
}

}  // namespace

void Catalog::list_here() {
  const Directory& directory = *store_.directory;
  const bool is_on_spare = session_.group().agent().bootstrap().is_on_spare();
  const auto list = [&](Member member) {
    return store_.disk.run(session_, [&directory, member] { return directory.list(member); });
  };
  list(self_);  // which makes the directory
  const auto machines = store_.machines_with_own_directories(session_.machines());
  for (const Member member :
       store_.disk.run(session_, [&directory, machines] { return directory.members_in_care(machines); })) {
    for (const std::string& file : list(member)) {
      if (const std::optional<FileName> name = FileName::parse(file))
        files_.push_back({*name, member, is_on_spare, std::nullopt});
      if (const std::optional<ExchangeNote> note = ExchangeNote::parse(file)) notes_.emplace_back(member, *note);
      if (is_named_as_checkpoint(file) && !is_on_spare) saved_.emplace_back(member, file);
      has_other_format_on_spare_ |= is_on_spare && is_of_other_format(file);
    }
  }
}

bool Catalog::look_beyond_shared_directory() { return !std::exchange(looks_elsewhere_, true); }

bool Catalog::list_elsewhere() {
  if (!looks_elsewhere_) return false;
  RemoteList list;
  if (self_ == 0) agreement_.attempt([&] { list = list_remote_files(session_, store_.options); });
  silence_ = list.silence;
  absence_ = list.absence;
  std::array<uint64_t, 3> words{list.files.size(), list.may_grow, !silence_.empty()};
  agreement_.maximum(words);
  may_grow_ = words[1] != 0;
  lacks_a_host_ = words[2] != 0;
  if (words[0] <= remote_files_) return false;
  remote_files_ = words[0];
  list.files.resize(remote_files_);
  broadcast(session_.group(), std::as_writable_bytes(std::span(list.files)), 0);
  std::erase_if(files_, [](const File& file) { return file.remote.has_value(); });
  for (const RemoteFile& file : list.files) {
    if (file.member != self_) continue;
    const std::string text(file.name.view());
    if (const std::optional<FileName> name = FileName::parse(text))
      files_.push_back({*name, self_, file.is_on_spare != 0, file});
    if (const std::optional<ExchangeNote> note = ExchangeNote::parse(text)) notes_.emplace_back(self_, *note);
    if (is_of_other_format(text) && !file.is_on_spare) saved_.emplace_back(self_, text);
    has_other_format_on_spare_ |= file.is_on_spare && is_of_other_format(text);
  }
  return true;
}

bool Catalog::await_every_host() {
  const Time deadline = now() + session_.group().agent().settings().startup_timeout;
  bool has_grown = false;
  while (lacks_a_host_) {
    agreement_.attempt([&] {
      if (!silence_.empty() && now() >= deadline)
        fail(HALYARD_NO_RESOURCES, "{}, within HALYARD_STARTUP_TIMEOUT; is its launcher stopped?", silence_);
    });
    agreement_.maximum_of_each({});
    has_grown |= list_elsewhere();
  }
  return has_grown;
}

std::optional<FileName> Catalog::greatest(FunctionRef<std::optional<Key>(const File&)> key_of) {
  std::optional<Key> key;
  FileName name;
  for (const File& file : files_) {
    if (const std::optional<Key> each = key_of(file); each > key) {
      key = each;
      name = file.name;
    }
  }
  for (size_t index = 0; index < Key().size(); ++index) {
    uint64_t word = key ? (*key)[index] : 0;
    agreement_.maximum(word);
    if (key && (*key)[index] != word) key.reset();
  }
  if (!key) name = {};
  struct {
    Run run;
    uint64_t id, progress, step, is_saved;
  } words{name.run, name.id, name.progress, name.step, name.state != FileName::State::kWritten};
  agreement_.maximum(words);
  if (words.id == kNoGeneration) return std::nullopt;
  return FileName{words.run, words.id, words.progress, words.step,
                  words.is_saved ? FileName::State::kSaved : FileName::State::kWritten};
}

// The difference may show only in some members' files, and the first error is the one that is reported.
void Catalog::refuse_other_kinds(uint64_t kind) {
  for (const bool only_if_it_shows : {true, false}) {
    agreement_.attempt([&] {
      for (const auto& [member, file] : saved_)
        if (const std::optional<FileName> name = FileName::parse(file); !name || name->run.kind != kind)
          refuse(member, file, only_if_it_shows);
    });
    agreement_.maximum_of_each({});
  }
}

void Catalog::refuse_other_formats_since(const Run& run) {
  agreement_.attempt([&] {
    for (const auto& [member, file] : saved_) {
      if (!is_of_other_format(file)) continue;
      const Duration written =
          store_.disk.run(session_, [path = store_.directory->folder_of(member) / file] { return written_at(path); });
      if (written > std::chrono::microseconds(run.began))
        fail(HALYARD_MISMATCH,
             "the checkpoint {} is not in the format of this version of Halyard, and is later than those that are; "
             "resume with the version that wrote it, or remove its files to resume from the earlier ones",
             (store_.directory->folder_of(member) / file).c_str());
    }
  });
  agreement_.maximum_of_each({});
}

void Catalog::refuse(Member member, const std::string& file, bool only_if_it_shows) const {
  const Directory& directory = *store_.directory;
  std::string difference = "is of another program, or of a group whose members keep other memory or blocks";
  if (!FileName::parse(file)) {
    difference = "is not in the format of this version of Halyard";
  } else if (only_if_it_shows) {
    const std::optional<Provenance> found = store_.disk.run(session_, [&directory, member, file] {
      std::optional<CheckpointFile> opened;
      capture_error([&] { opened = directory.open(member, file); });  // it is refused even if it cannot be read
      return opened ? std::optional(opened->provenance()) : std::nullopt;
    });
    if (!found) return;
    Provenance wanted = directory.provenance();
    wanted.member = member;
    if (member != self_) wanted.layout = found->layout;
    if (*found == wanted) return;
    difference = describe_difference(*found, wanted);
  }
  fail(HALYARD_MISMATCH,
       "the checkpoint {} {}; to resume, run the same job with the same numbers of ranks and hosts; to start afresh, "
       "give another directory",
       (directory.folder_of(member) / file).c_str(), difference);
}

std::shared_ptr<Generation> Catalog::load(Member member, GenerationId id) const {
  std::optional<Error> error;
  for (const File& file : files_) {
    if (file.member != member || file.name.id != id || file.name.state == FileName::State::kLeft) continue;
    try {
      if (std::shared_ptr<Generation> part = load(file)) return part;
    } catch (const std::system_error& failure) {
      error.emplace(HALYARD_NO_RESOURCES,
                    fmt::format("cannot read the checkpoint {}: {}; try again, or remove that file to do without it",
                                (store_.directory->folder_of(member) / file.name.text()).c_str(), failure.what()));
    }
  }
  if (error) throw Error(*error);
  return nullptr;
}

Exchanged Catalog::exchanged_after(GenerationId id) {
  std::vector<uint64_t> words(Exchanged().size() * session_.group().members().size());
  const auto words_of = [&](Member member) {
    return std::span(words).subspan(Exchanged().size() * member, Exchanged().size());
  };
  for (const auto& [member, note] : notes_)
    if (note.id == id) std::ranges::copy(note.exchanged, words_of(member).begin());
  agreement_.maximum_of_each(words);
  return {words_of(self_)[0], words_of(self_)[1]};
}

std::shared_ptr<Generation> Catalog::load(const File& file) const {
  const bool is_own = file.member == self_;
  if (file.remote)
    return load_part(CheckpointFile::open(fetch_remote_file(session_, store_.options, *file.remote)), file, is_own,
                     store_);
  return store_.disk.run(session_, [&store = store_, file, is_own] {
    return load_part(store.directory->open(file.member, file.name.text()), file, is_own, store);
  });
}

}  // namespace halyard::checkpoint
