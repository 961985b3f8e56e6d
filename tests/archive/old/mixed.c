/* usage: mixed ORDER DIRECTORY STEPS
 * Each letter of ORDER adds an entry: a is an array, z one that stays zero, p a pointer, and g a grid. */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kMostEntries = 8, kMostCells = 64 };

static uint64_t arrays[kMostEntries][kMostCells];
static uint64_t* pointers[kMostEntries];

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static int cells_of(int entry) { return 11 + 5 * entry; }

static void add(halyard_checkpoint checkpoint, char kind, int entry) {
  const char name[] = {kind, (char)('0' + entry), 0};
  const size_t bytes = cells_of(entry) * sizeof(uint64_t);
  pointers[entry] = arrays[entry];
  if (kind == 'a' || kind == 'z') must(halyard_checkpoint_add(checkpoint, name, arrays[entry], bytes));
  if (kind == 'p') must(halyard_checkpoint_add_pointer(checkpoint, name, &pointers[entry], bytes));
  if (kind != 'g') return;
  halyard_grid grid;
  const halyard_grid_options rod = {.size = sizeof rod, .dimensions = 1, .cells = {cells_of(entry) - 2}};
  must(halyard_grid_create(HALYARD_WORLD, &rod, &grid));
  const halyard_field field = {
      .size = sizeof field, .name = name, .type = HALYARD_FIELD_INT64, .ghost = {{1, 1}}, .data = arrays[entry]};
  must(halyard_grid_add_field(grid, &field, NULL));
  must(halyard_grid_commit(grid));
  must(halyard_checkpoint_add_grid(checkpoint, grid));
}

int main(int count, char** arguments) {
  const char* order = arguments[1];
  const uint64_t steps = strtoull(arguments[count - 1], NULL, 10);
  must(halyard_init_resilient(NULL));
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {
      .size = sizeof options, .directory = arguments[2], .program = "mixed", .interval_steps = 5};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  for (int entry = 0; order[entry]; ++entry) add(checkpoint, order[entry], entry);

  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    const uint64_t first = step;
    uint64_t total = 0;
    for (; step < steps && !status; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      total = step + 1;
      for (int entry = 0; order[entry]; ++entry)
        for (int i = 0; i < cells_of(entry); ++i) {
          total = total * 31 + arrays[entry][i];
          if (order[entry] != 'z') arrays[entry][i] = total;
        }
    }
    if (!status) printf("from %" PRIu64 " to %" PRIx64 "\n", first, total);
  }
  must(status);
  must(halyard_finalize());
}
