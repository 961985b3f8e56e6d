#include <fcntl.h>
#include <fmt/format.h>

#include <map>

#include "archive/durable_files.h"
#include "base/digest.h"
#include "base/new_file.h"
#include "files/exclusive_use.h"
#include "files/old_trailer.h"
#include "files/report.h"
#include "files/upgrade_in_place.h"
#include "launcher/store/old_format.h"
#include "launcher/store/task_ledger.h"

namespace halyard::files {
namespace {

namespace store = launcher::store;

struct OldShare {
  OldSave save;
  std::vector<std::filesystem::path> files;
};
// The latest comes first.
using OldShares = std::map<launcher::record::Stamp, OldShare, std::greater<>>;

std::map<std::string, OldShares> old_shares_in(const std::filesystem::path& directory) {
  std::map<std::string, OldShares> objects;
  for (const std::filesystem::path& path : files_in_stores(directory)) try {
      const Fd file = open_privately(path, O_RDONLY);
      if (const std::optional<OldTrailer> old = OldTrailer::read(file)) {
        const store::CheckpointId& id = old->trailer.label.checkpoint.id;
        OldShare& share = objects[name_in_stores(id)][id.stamp];
        share.save = old->save;
        share.files.push_back(path);
      } else if (!store::read_trailer(file)) {
        fmt::print(stderr, "halyard: warning: {} is damaged, and stays as it is\n", path.c_str());
      }
    } catch (const std::system_error& error) {
      fmt::print(stderr, "halyard: warning: {} cannot be read, and stays as it is: {}\n", path.c_str(), error.what());
    }
  return objects;
}

// The digests of the part or shard are kept, so any damage to it shows afterwards as it would have before.
void replace_trailer(const std::filesystem::path& path, const archive::Label& label) {
  const Fd file = open_privately(path, O_RDONLY);
  const auto require = [&](bool is_there) {
    if (!is_there) throw std::system_error(EIO, std::generic_category(), path.string() + " has changed meanwhile");
  };
  std::optional<OldTrailer> old = OldTrailer::read(file);
  if (!old) return require(false);
  old->trailer.label.checkpoint.label = label;
  const Bytes trailer = store::encode_trailer(old->trailer);
  NewFile successor(path, old->offset + trailer.size());
  Bytes piece;
  for (size_t done = 0; done < old->offset; done += piece.size()) {
    piece.resize(std::min(old->offset - done, 4 * kMiB));
    require(archive::read_at(file, done, piece));
    successor.append(piece);
  }
  successor.append(trailer);
  successor.commit();
}

// The file was its format, its survey's words, its tasks and a digest. Now a command comes before the digest.
void upgrade_ledger(const std::filesystem::path& path) {
  Bytes page = archive::read_whole(open_privately(path, O_RDONLY));
  page.resize(page.size() - sizeof(uint64_t));
  copy_bytes(bytes_of(uint32_t{2}), page);
  launcher::encoding::put(page, CommandIdentity());
  launcher::encoding::put(page, digest(page));
  replace_file(path, page);
  fmt::print("upgraded the list of done tasks {}\n", path.c_str());
}

}  // namespace

void replace_file(const std::filesystem::path& path, ByteView contents) {
  NewFile file(path, contents.size());
  file.append(contents);
  file.commit();
}

// An object's latest goes first, while the one before can still show which way the steps count.
bool upgrade_local_disk(const std::filesystem::path& directory) {
  if (!stores_wait_for_upgrade(directory)) return false;
  const DiskUse use(directory);
  for (const auto& [object, shares] : old_shares_in(directory)) {
    std::vector<OldSave> saves;
    for (const auto& [stamp, share] : shares) saves.push_back(share.save);
    for (const auto& [stamp, share] : shares) {
      for (const std::filesystem::path& path : share.files) replace_trailer(path, label_of(share.save, saves));
      fmt::print("{}: upgraded this disk's share of step {}\n", object, share.save.own.step);
    }
  }
  std::ranges::for_each(store::old_ledgers_in(directory), upgrade_ledger);
  return true;
}

}  // namespace halyard::files
