// --checkpoint-dir, which may be local or shared. Every file in it has one owner: a launcher writes only in its own
// folder, which it keeps locked, and moves into that the files of launchers that have ended.
#pragma once

#include "launcher/store/store_file.h"

namespace halyard::launcher::store {

class Directory final : public Disk {
 public:
  // Makes the directory. Throws unless files in it can be locked, synced and renamed.
  Directory(const std::filesystem::path& path, Token self);
  Directory(const Directory&) = delete;
  ~Directory();

  // Whether a job takes up a folder of that name. One that has been renamed is no longer in use.
  static bool is_launchers_folder(std::string_view name) { return Tenant::parse(name).has_value(); }

  // Throws if another job is using the directory.
  Contents open(JobId job, HostIndex index) override;
  std::unique_ptr<Space> allocate(const Label& label) override;
  void note_tenancy() override;
  void add_tenant(Token launcher) override;
  std::unique_ptr<Space> write_receipt(const Checkpoint& checkpoint, const record::Receipt& receipt,
                                       const Space* replaced, Token writer) override;

  std::map<std::string, Bytes> notes(bool with_done_tasks) const override;
  void add_note(const std::string& name, ByteView bytes) override;

 private:
  // What a folder's name says of its launcher.
  struct Tenant {
    JobId job = 0;
    HostIndex index = kNoHost;
    uint32_t machine = 0;
    Token token = kNoToken;

    std::string name() const;
    static std::optional<Tenant> parse(std::string_view name);
  };

  void make_locked_folder(const std::string& name);
  bool adopt_folder(const std::string& old_name, const std::string& name);
  StoreFolder& own_folder();
  void remove_folder_if_empty();
  std::vector<Tenant> ended_tenants() const;
  void take_over_folders(Contents& contents);
  void gather(const std::filesystem::path& inner, Contents& contents);
  void read_file(const std::filesystem::path& name, Contents& contents);
  bool settle_duplicate(const std::filesystem::path& name);
  void read_folder(Contents& contents);

  std::filesystem::path path_;
  Tenant self_;
  std::string folder_name_;
  std::unique_ptr<StoreFolder> own_;
  Fd lock_;
  bool has_noted_tenancy_ = false;
};

}  // namespace halyard::launcher::store
