// The checkpoint files that the members of a group can reach. Each member knows its own share of them: the folders in
// its care, and its own files on other machines. The members agree on what the shares amount to.
#pragma once

#include "checkpoint/agreement.h"
#include "checkpoint/remote_files.h"

namespace halyard::checkpoint {

class Catalog {
 public:
  struct File {
    FileName name;
    Member member;
    bool is_on_spare;
    std::optional<RemoteFile> remote;
  };

  Catalog(Store& store, Session& session, Agreement& agreement)
      : store_(store), session_(session), agreement_(agreement), self_(session.group().members().self()) {}

  // Reads the folders in this member's care, and throws if it cannot.
  void list_here();
  // Collective. Asks the job's other machines, and returns whether they have more files than the last time.
  bool list_elsewhere();
  // Collective. Asks again until every host of the job has answered, or has been lost. It returns as above, or throws.
  bool await_every_host();
  // Members on several machines that share their directory ask nobody, until this is called. Returns whether that was
  // so.
  bool look_beyond_shared_directory();
  bool has_other_format_on_spare() const { return has_other_format_on_spare_; }
  bool may_grow() const { return may_grow_; }
  // At the first member, names the hosts whose first machines had left the job at the last listing. Otherwise empty.
  const std::string& absence() const { return absence_; }

  std::span<const File> files() const { return files_; }
  // Collective. Returns the name of the file that has the greatest key, among those that `key_of` gives one.
  using Key = std::array<uint64_t, 4>;
  std::optional<FileName> greatest(FunctionRef<std::optional<Key>(const File&)> key_of);

  // Collective. Throws HALYARD_MISMATCH if a folder on one of the group's hosts has a checkpoint of another kind.
  void refuse_other_kinds(uint64_t kind);
  // Collective. The same, for one of another format that was written after that run began, and so may be further on.
  void refuse_other_formats_since(const Run& run);

  // Returns the member's part of the checkpoint, or null if this member knows of no undamaged file of it. Throws if a
  // read has failed and no other file serves.
  std::shared_ptr<Generation> load(Member member, GenerationId id) const;
  // Collective. Returns this member's, from any machine that has its note.
  Exchanged exchanged_after(GenerationId id);

 private:
  std::shared_ptr<Generation> load(const File& file) const;
  void refuse(Member member, const std::string& file, bool only_if_it_shows) const;

  Store& store_;
  Session& session_;
  Agreement& agreement_;
  const Member self_;
  // A group on one machine cannot tell whether other machines share its directory.
  bool looks_elsewhere_ = !store_.directory_is_shared || session_.is_on_one_machine();
  std::vector<File> files_;  // those on this machine come first
  std::vector<std::pair<Member, std::string>>
      saved_;  // all here that are named as checkpoints, and other hosts' of other formats
  std::vector<std::pair<Member, ExchangeNote>> notes_;
  uint64_t remote_files_ = 0;  // of all members
  bool may_grow_ = false;
  bool lacks_a_host_ = false;
  bool has_other_format_on_spare_ = false;
  std::string absence_;
  std::string silence_;  // at the first member, which
};

}  // namespace halyard::checkpoint
