#include "store/simulation/media.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/digest.h"

namespace halyard::launcher::store {
namespace {

class CountedBytes final : public Space {
 public:
  CountedBytes(size_t& used, Bytes bytes) : used_(used), bytes_(std::move(bytes)) { used_ += bytes_.size(); }
  ~CountedBytes() override { used_ -= bytes_.size(); }

  bool on_disk() const override { return false; }
  ByteView read(uint64_t offset, size_t bytes, Bytes&) const override {
    HALYARD_ASSERT(offset + bytes <= bytes_.size());
    return ByteView(bytes_).subspan(offset, bytes);
  }
  void write(uint64_t offset, ByteView bytes) override {
    HALYARD_ASSERT(offset + bytes.size() <= bytes_.size());
    copy_bytes(bytes, ByteSpan(bytes_).subspan(offset));
  }
  bool share_chunk(uint64_t chunk, const Space& other) override {
    if (other.on_disk()) return false;
    const uint64_t offset = chunk * kChunkBytes;
    Bytes buffer;
    write(offset, other.read(offset, std::min(kChunkBytes, bytes_.size() - offset), buffer));
    return true;
  }
  Fd share() const override { return {}; }

 private:
  size_t& used_;
  Bytes bytes_;
};

}  // namespace

std::unique_ptr<Space> FakeMemory::allocate(const Label& label) {
  if (is_full) throw std::runtime_error("it has no memory");
  return holding(Bytes(label.bytes()));
}

std::unique_ptr<Space> FakeMemory::holding(Bytes bytes) {
  return std::make_unique<CountedBytes>(used, std::move(bytes));
}

class FakeDisk::OpenFile final : public Space {
 public:
  OpenFile(FakeDisk& disk, std::shared_ptr<File> file, bool is_sealed)
      : disk_(disk),
        file_(std::move(file)),
        name_(encoding::encode(file_->receipt.has_value())),
        is_sealed_(is_sealed) {
    encoding::put(name_, file_->label.id());
    encoding::put(name_, file_->named_after);
  }

  Token named_after() const { return file_->named_after; }
  bool on_disk() const override { return true; }
  ByteView read(uint64_t offset, size_t bytes, Bytes&) const override {
    if (is_sealed_ && disk_.is_unreadable) throw std::runtime_error("Input/output error");
    if (is_sealed_ && !disk_.files.contains(name_)) throw std::runtime_error("No such file or directory");
    HALYARD_ASSERT(offset + bytes <= file_->bytes.size());
    return ByteView(file_->bytes).subspan(offset, bytes);
  }
  void write(uint64_t offset, ByteView bytes) override {
    if (disk_.is_full) throw std::runtime_error("has a full disk");
    HALYARD_ASSERT(offset + bytes.size() <= file_->bytes.size());
    disk_.spend_write();
    copy_bytes(bytes, ByteSpan(file_->bytes).subspan(offset));
  }
  void seal(const Label&, const std::vector<uint64_t>& digests) override {
    if (disk_.is_full || disk_.used() + file_->bytes.size() > disk_.room) throw std::runtime_error("has a full disk");
    if (disk_.is_unreadable && !file_->receipt) throw Unreadable("Input/output error");
    if (!disk_.spend_write()) return;
    if (disk_.spoils_data && !file_->bytes.empty()) file_->bytes.front() ^= std::byte{1};
    file_->digests = digests;
    disk_.files[name_] = file_;
    disk_.tenants.insert(disk_.tenant);
    if (file_->receipt) disk_.tenants.insert(file_->writer);
    disk_.sync();
    is_sealed_ = true;
  }
  void remove() override {
    if (!is_sealed_ || !disk_.spend_write()) return;
    disk_.removed.push_back(file_);
    disk_.unsynced_removals_.insert(disk_.files.extract(name_));
  }
  Fd share() const override { return {}; }

 private:
  FakeDisk& disk_;
  std::shared_ptr<File> file_;
  Bytes name_;
  bool is_sealed_;
};

bool FakeDisk::spend_write() { return has_power() && --writes_left > 0; }

Disk::Contents FakeDisk::open(JobId, HostIndex) {
  files.merge(std::exchange(unsynced_removals_, {}));
  Contents contents{.least_run = calendar, .tenants = tenants};
  for (const auto& [name, file] : files)
    contents.found.push_back(
        {file->label, file->digests, file->receipt, file->writer, std::make_unique<OpenFile>(*this, file, true)});
  return contents;
}

void FakeDisk::note_tenancy() {
  if (!tenants.contains(tenant) && spend_write()) tenants.insert(tenant);
}

void FakeDisk::add_tenant(Token launcher) {
  if (is_full) throw std::runtime_error("has a full disk");
  if (spend_write()) tenants.insert(launcher);
}

std::string FakeDisk::describe() const {
  std::set<std::string> lines;
  for (const auto& [name, file] : files) {
    const Checkpoint& its = file->label.checkpoint;
    std::string line =
        fmt::format("object {}, step {}, run {}, {}:", its.id.object, its.step, its.id.stamp.run,
                    file->receipt ? fmt::format("receipt {}", static_cast<int>(file->receipt->kind)) : "shards");
    line += fmt::format(" {:04x}/{}", its.label.point.timeline >> 48, its.label.point.count);
    for (const archive::Point& last : its.label.ancestry)
      line += fmt::format(" {:04x}/{}", last.timeline >> 48, last.count);
    if (const auto& receipt = file->receipt) {
      line += fmt::format("; by {:04x} in run {}, layout {}, of", file->writer >> 48, receipt->run, receipt->layout);
      for (const record::Witness& each : receipt->witnesses)
        line += fmt::format(" {:04x}{}", each.host >> 48, each.votes ? "" : " (no vote)");
      line += fmt::format("; {} voters; settled", receipt->voters);
      for (const record::Stamp& last : receipt->settled.last)
        line += fmt::format(" {}{}", last.run, last.count == UINT64_MAX ? "" : " in part");
    }
    lines.insert(line);
  }
  std::string text = "a disk of";
  for (const Token each : tenants) text += fmt::format(" {:04x}", each >> 48);
  return fmt::format("{}\n{}\n", text, fmt::join(lines, "\n"));
}

size_t FakeDisk::used() const {
  size_t bytes = 0;
  for (const auto& [name, file] : files) bytes += file->bytes.size();
  return bytes;
}

std::unique_ptr<Space> FakeDisk::allocate(const Label& label) {
  if (is_full || used() + label.bytes() > room) throw std::runtime_error("has a full disk");
  auto file = std::make_shared<File>(File{.label = label, .bytes = Bytes(label.bytes())});
  return std::make_unique<OpenFile>(*this, std::move(file), false);
}

std::unique_ptr<Space> FakeDisk::write_receipt(const Checkpoint& checkpoint, const record::Receipt& receipt,
                                               const Space* replaced, Token writer) {
  auto file = std::make_shared<File>(File{.label = {checkpoint}, .receipt = receipt, .writer = writer});
  file->named_after = replaced ? static_cast<const OpenFile*>(replaced)->named_after()
                               : mix(tenant, writer, receipt.kind == record::Receipt::Kind::kIntent);
  auto open = std::make_unique<OpenFile>(*this, std::move(file), false);
  open->seal({}, {});
  return open;
}

}  // namespace halyard::launcher::store
