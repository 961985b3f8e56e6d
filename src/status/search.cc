#include "status/search.h"

#include "base/foreign_files.h"
#include "status/page.h"

namespace halyard {

void search_for_page(pid_t pid, FunctionRef<bool(const std::string& path, const Fd& file)> take) {
  search_for_memory_file(pid, StatusPage::kFileName, Mapping::Access::kRead, take);
}

}  // namespace halyard
