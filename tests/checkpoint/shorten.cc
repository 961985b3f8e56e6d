// Takes the last byte off the state in the checkpoint file argv[1], and makes its checksums right again.
#include <fcntl.h>

#include "base/digest.h"
#include "base/private_files.h"
#include "checkpoint/checkpoint_file.h"

using namespace halyard;
using namespace halyard::checkpoint;

int main(int argc, char** argv) {
  const std::optional<CheckpointFile> file =
      argc == 2 ? CheckpointFile::open(open_privately(argv[1], O_RDONLY)) : std::nullopt;
  if (!file) return 1;
  BufferPool pool;
  const std::shared_ptr<Generation> generation = file->load(pool);
  --generation->label.bytes;
  generation->label.checksum = digest(generation->state());
  write_checkpoint_file(open_privately(argv[1], O_WRONLY | O_TRUNC), file->provenance(), *generation, generation->held);
}
