#include "archive/sharing.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>

#include "archive/durable_files.h"
#include "archive/patience.h"
#include "base/error.h"

namespace halyard::archive {
namespace {

constexpr const char* kProofOfSharing = "is-shared";
constexpr const char* kCureForNotSharing =
    "give the program a directory that all the hosts share, or give it none and keep the checkpoints on their own "
    "disks with halyard run --checkpoint-dir";

bool meets_another_host(const SharedDirectory::Options& options, const Folder& directory) {
  const std::string prefix = fmt::format("seen-{:x}-{}-host-", options.job, options.incarnation);
  const std::string of_this_host = fmt::format("{}{}-", prefix, options.host);
  const std::string own = of_this_host + std::to_string(options.owner.ranks.front());
  make_empty_file(directory, own);
  const bool has_met = comes_true(kLateNameOnADisk, [&] {
    return std::ranges::any_of(directory.names(), [&](const std::string& name) {
      return name == kProofOfSharing || (name.starts_with(prefix) && !name.starts_with(of_this_host));
    });
  });
  if (has_met) make_empty_file(directory, kProofOfSharing);  // first, since the other host may not have looked yet
  remove_file(directory, own);
  return has_met;
}

uint32_t kind_of_file_system(std::filesystem::path folder) {
  struct statfs system {};
  while (statfs(folder.c_str(), &system) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  return static_cast<uint32_t>(system.f_type);
}

}  // namespace

bool is_of_a_local_kind(std::filesystem::path folder) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr std::array<uint32_t, 8> kLocal{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,     F2FS_SUPER_MAGIC,
                                           TMPFS_MAGIC,      RAMFS_MAGIC,     OVERLAYFS_SUPER_MAGIC, kZfsMagic};
  return std::ranges::count(kLocal, kind_of_file_system(std::move(folder))) != 0;
}

bool is_of_a_network_kind(std::filesystem::path folder) {
  constexpr uint32_t kLustre = 0x0bd00bd0, kGpfs = 0x47504653, kBeeGfs = 0x19830326, kPanFs = 0xaad7aaea,
                     kCeph = 0x00c36400, kCifs = 0xff534d42, kSmb2 = 0xfe534d42;
  constexpr std::array<uint32_t, 8> kServed{NFS_SUPER_MAGIC, kLustre, kGpfs, kBeeGfs, kPanFs, kCeph, kCifs, kSmb2};
  return std::ranges::count(kServed, kind_of_file_system(std::move(folder))) != 0;
}

void await_file(const SharedDirectory::Options& options, const std::filesystem::path& file) {
  const Duration patience = is_of_a_local_kind(options.directory) ? kLateNameOnADisk : kLateNameOnANetwork;
  if (comes_true(patience, [&] { return static_cast<bool>(open_if_there(file)); })) return;
  fail(
      HALYARD_NO_RESOURCES,
      "the checkpoint directory {} is not shared, or not mounted: for {} s rank {} on host {} has not seen a file that "
      "another rank sees there; {}",
      options.directory.c_str(), patience / 1s, options.owner.ranks.at(options.member), options.host,
      kCureForNotSharing);
}

void require_sharing_beyond_the_group(const SharedDirectory::Options& options) {
  if (options.job_hosts == 1) return;
  const Folder directory = Folder::reach(options.directory);
  if (has_name(directory, kProofOfSharing)) return;
  if (options.group_hosts > 1 || !is_of_a_local_kind(options.directory)) {
    if_possible([&] { make_empty_file(directory, kProofOfSharing); });
  } else if (!meets_another_host(options, directory)) {
    fail(HALYARD_NO_RESOURCES,
         "the checkpoint directory {} is not shared: it is on a disk of host {}, and for {} s no other host of the job "
         "has used it; {}; if they do share it, make the empty file '{}' in it",
         options.directory.c_str(), options.host, kLateNameOnADisk / 1s, kCureForNotSharing, kProofOfSharing);
  }
}

}  // namespace halyard::archive
