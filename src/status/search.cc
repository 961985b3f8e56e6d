#include "status/search.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>

#include "status/page.h"

namespace halyard {

void search_for_page(pid_t pid, FunctionRef<bool(const std::string& path, const Fd& file)> take) {
  namespace fs = std::filesystem;
  const std::string name = fmt::format("/memfd:{} ", StatusPage::kFileName);
  std::error_code gone;  // the process, or any of its descriptors, may go at any moment
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), gone); entry != fs::end(entry);
       entry.increment(gone)) {
    if (!fs::read_symlink(entry->path(), gone).native().starts_with(name)) continue;
    const Fd file(open(entry->path().c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (file && take(entry->path(), file)) return;
  }
}

}  // namespace halyard
