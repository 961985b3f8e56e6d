// Recognizes the files of formats 3 and 4, which only `halyard checkpoint upgrade` reads. Each function throws
// std::system_error if the system refuses.
#pragma once

#include "archive/sealed_block.h"
#include "launcher/store/store_file.h"

namespace halyard::launcher::store {

constexpr archive::Magic kFormat3Magic{'H', 'A', 'L', 'Y', 'S', 'T', 'R', '3'};
constexpr archive::Magic kFormat4Magic{'H', 'A', 'L', 'Y', 'S', 'T', 'R', '4'};

// One whose trailer is damaged is as any other damaged file.
bool has_old_format(const Fd& file);

// The parts, shards and receipts in a launcher's folder, and in those that it was taking over.
std::vector<std::filesystem::path> files_in_folder(const std::filesystem::path& folder);
// Throws OldFormat, and names the cure, if one of those that can be read has an old format.
void refuse_old_folder(const std::filesystem::path& folder);

}  // namespace halyard::launcher::store
