#include "launcher/process/failure_trace.h"

#include <filesystem>

#include "inspect/trace.h"

namespace halyard::launcher {

using inspect::Detail;
using inspect::Reader;
using inspect::Snapshot;

void FailureTrace::keep(const Fd& page) {
  if (path_.empty() || writer_.joinable() || !page) return;
  try {
    if (std::optional<Reader> reader = Reader::open(page))
      readers_.insert_or_assign(reader->facts().rank, std::move(*reader));
  } catch (const Error&) {  // the job matters more than its trace
  }
}

void FailureTrace::on_failure(std::optional<HostIndex> host) {
  if (writer_.joinable() || readers_.empty()) return;
  if (std::filesystem::path name(path_); host)
    path_ = name.replace_extension(fmt::format(".host{}{}", *host, name.extension().string())).string();
  writer_ = start_thread("halyard-trace", [this] {
    try {
      std::vector<Snapshot> snapshots;
      for (const auto& [rank, reader] : std::exchange(readers_, {})) snapshots.push_back(reader.read(Detail::kEvents));
      write_trace(path_, snapshots);
      outcome_ = fmt::format("the operations that led up to the first failure are in {}", path_);
    } catch (const std::exception& error) {
      outcome_ = fmt::format("HALYARD_TRACE: {}", error.what());
    }
  });
}

std::optional<std::string> FailureTrace::finish() {
  if (writer_.joinable()) writer_.join();
  return outcome_;
}

}  // namespace halyard::launcher
