// Memory and disks for simulated stores.
#pragma once

#include <map>

#include "launcher/store/medium.h"

namespace halyard::launcher::store {

class FakeMemory final : public Memory {
 public:
  std::unique_ptr<Space> allocate(const Label& label) override;
  std::unique_ptr<Space> holding(Bytes bytes);

  size_t used = 0;
  bool is_full = false;
};

// It outlives launchers and jobs. A file exists only once it has been sealed, and a removal lasts only once something
// else has been.
class FakeDisk final : public Disk {
 public:
  struct File {
    Label label;
    std::vector<uint64_t> digests;
    std::optional<record::Receipt> receipt;
    Bytes bytes;
    Token writer = kNoToken;  // these two are of a receipt
    Token named_after = kNoToken;
    JobId committed_by = 0;  // for the judge: the first job whose record has counted on this shard
  };

  Contents open(JobId job, HostIndex index) override;
  std::unique_ptr<Space> allocate(const Label& label) override;
  void note_tenancy() override;
  void add_tenant(Token launcher) override;
  std::unique_ptr<Space> write_receipt(const Checkpoint& checkpoint, const record::Receipt& receipt,
                                       const Space* replaced, Token writer) override;

  std::map<std::string, Bytes> notes(bool /*with_done_tasks*/) const override { return kept_notes; }
  void add_note(const std::string& name, ByteView bytes) override {
    if (spend_write()) kept_notes.try_emplace(name, bytes.begin(), bytes.end());
  }

  void sync() { unsynced_removals_.clear(); }
  size_t used() const;
  std::string describe() const;
  bool has_power() const { return writes_left > 0; }

  std::map<Bytes, std::shared_ptr<File>> files;
  std::vector<std::shared_ptr<File>> removed;  // since the judge last looked
  std::map<std::string, Bytes> kept_notes;
  std::set<Token> tenants;
  Token tenant = kNoToken;
  size_t room = SIZE_MAX;  // for parts and shards
  uint64_t calendar = record::kRunsPerSecond;
  uint64_t writes_left = UINT64_MAX;  // before the power fails
  bool is_full = false;
  bool is_unreadable = false;
  bool spoils_data = false;  // of each new file, and not its label

 private:
  class OpenFile;
  bool spend_write();

  std::map<Bytes, std::shared_ptr<File>> unsynced_removals_;
};

}  // namespace halyard::launcher::store
