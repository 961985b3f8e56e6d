// A grid whose every cell, ghost cells included, has a value that follows from its place and the step. It checks them
// all at each step. It runs until the file `stop` is in its folder.
//
//   climb FOLDER [every=STEPS] [cells=N] [rigid=unmarked|functions|files|places|snapshots|group|rounded]
//   [refuses=RANKS:HOW] [rejoin=1] [rounds_late=1] [earlier=1] [dear=1]
//
// With directory=1 it saves in its folder too. With twin=CELLS it has a second grid, whose blocks are at least so
// thick. With dear=1 the cells at both ends of x take longer, and uneven blocks take longer still.
//
// While a file named `shared` is there, each step writes a file that all ranks share, and with `own` one for each rank.
// With a file no-RANKS, a step on so many ranks fails. With `bind`, an object that cannot be cut anew comes last.
// While a file named hold-MOMENT is there, the ranks wait at that moment: init, restore, steps or step.
#include <fmt/format.h>
#include <halyard.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

namespace {

std::filesystem::path folder;
std::map<std::string, std::string> arguments{{"every", "50"}, {"cells", "72"}};
int rank = -1, ranks = 0;
FILE* file = nullptr;

struct PeerFailed {};

void must(halyard_status status) {
  if (status == HALYARD_PEER_FAILED) throw PeerFailed();
  if (status != HALYARD_OK) fmt::print("{} failed: {}\n", rank, halyard_last_error()->message), _exit(3);
}

void hold_at(const std::string& moment) {
  if (exists(folder / ("hold-" + moment))) fmt::print("{} held at {}\n", rank, moment);
  while (exists(folder / ("hold-" + moment))) usleep(5000);
}

class Field {
 public:
  explicit Field(int64_t cells) : cells_(cells) {
    halyard_grid_options options{
        .size = sizeof options, .dimensions = 3, .cells = {cells, cells, cells}, .periodic = {1}};
    if (arguments.contains("dear")) options.blocks[1] = options.blocks[2] = 1;
    must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
    must(halyard_grid_block(grid, &block));
    values_.assign((block.cells[0] + 2) * (block.cells[1] + 2) * (block.cells[2] + 2), kOutside);
    const halyard_field field{.size = sizeof field,
                              .name = "u",
                              .type = HALYARD_FIELD_FLOAT,
                              .ghost = {{1, 1}, {1, 1}, {1, 1}},
                              .fill = HALYARD_FILL_CORNERS,
                              .data = values_.data()};
    must(halyard_grid_add_field(grid, &field, nullptr));
    must(halyard_grid_commit(grid));
    for_each_cell([](float& value, float start, bool) { value = start; });
  }

  void advance() {
    for_each_cell([](float& value, float, bool is_ghost) { value += !is_ghost; });
    must(halyard_grid_exchange(grid, nullptr, 0));
  }

  void check(uint64_t step) {
    size_t wrong = 0;
    for_each_cell([&](float& value, float start, bool) { wrong += value != start + (start == kOutside ? 0 : step); });
    if (wrong > 0) fmt::print("{} WRONG in {} cells at step {}\n", rank, wrong, step), halyard_abort(9);
  }

  // The work is sleep, so that other programs do not change it.
  useconds_t time_of_step() const {
    if (!arguments.contains("dear")) return 3000;
    useconds_t time = block.cells[0] != cells_ / ranks ? 150'000 : 0;
    for (int64_t x = block.first[0]; x < block.first[0] + block.cells[0]; ++x)
      time += std::min(x, cells_ - 1 - x) < cells_ / 6 ? 5000 : 200;
    return time;
  }

  halyard_grid grid = nullptr;
  halyard_block block{};

 private:
  static constexpr float kOutside = -5;

  void for_each_cell(auto visit) {
    const auto& [first, cells] = std::tie(block.first, block.cells);
    float* value = values_.data();
    for (int64_t i = -1; i <= cells[0]; ++i)
      for (int64_t j = -1; j <= cells[1]; ++j)
        for (int64_t k = -1; k <= cells[2]; ++k) {
          const int64_t x = (first[0] + i + cells_) % cells_, y = first[1] + j, z = first[2] + k;
          const bool is_inside = y >= 0 && y < cells_ && z >= 0 && z < cells_;
          visit(*value++, is_inside ? static_cast<float>((x * cells_ + y) * cells_ + z) : kOutside,
                std::min({i, j, k}) < 0 || i == cells[0] || j == cells[1] || k == cells[2]);
        }
  }

  int64_t cells_;
  std::vector<float> values_;
};

void make_twin_of(const Field& field, int64_t cells, int64_t thinnest) {
  halyard_grid_options options{
      .size = sizeof options, .dimensions = 3, .cells = {cells, cells, cells}, .periodic = {1}};
  options.min_block_cells = thinnest;
  halyard_grid twin = nullptr;
  halyard_block block{};
  must(halyard_grid_create(HALYARD_WORLD, &options, &twin));
  must(halyard_grid_block(twin, &block));
  if (!std::ranges::equal(block.cells, field.block.cells))
    fmt::print("{} WRONG: its grids are cut differently\n", rank);
  must(halyard_grid_destroy(twin));
}

void refuse_size() {
  const std::string& refusal = arguments["refuses"];
  if (!refusal.starts_with(fmt::format("{}:", ranks)) || refusal.ends_with("description") ||
      refusal.ends_with("late") || refusal.ends_with("name"))
    return;
  if (refusal.ends_with("abort")) halyard_abort(4);
  if (refusal.ends_with("crash")) _exit(4);
  halyard_finalize();
  _exit(refusal.ends_with("zero") ? 0 : 4);
}

void make_rounded_halo() {
  const halyard_edge edge{rank, 0, 0, sizeof(float), sizeof(float)};
  const halyard_strip_type type = HALYARD_STRIP_FLOAT;
  const int bits = 15;
  halyard_halo halo = nullptr;
  must(halyard_halo_create_rounded(HALYARD_WORLD, &edge, &type, &bits, 1, &halo));
}

void add_obstacle(halyard_checkpoint checkpoint) {
  static uint64_t own = 0;
  const std::string& kind = arguments["rigid"];
  const std::string path = folder / fmt::format("output-{}", rank);
  if (kind == "unmarked" && rank == ranks - 1) must(halyard_checkpoint_add(checkpoint, "own", &own, sizeof own));
  if (kind == "rounded") make_rounded_halo();
  if (kind == "functions")
    must(halyard_checkpoint_add_functions(
        checkpoint, "own", [](void*, halyard_state_writer) { return 0; }, [](void*, const void*, size_t) { return 0; },
        nullptr));
  if (!file && (kind == "files" || rank == 0)) must(halyard_file_open(path.c_str(), &file));
  if (kind == "places")
    std::ofstream(path + ".h5", std::ios::app), must(halyard_file_add((path + ".h5").c_str(), {}, {}));
  if (kind != "group") return;
  halyard_group alone = nullptr;
  halyard_checkpoint its = nullptr;
  must(halyard_group_create(&rank, 1, 0, &alone));
  must(halyard_checkpoint_create(alone, nullptr, &its));
  must(halyard_checkpoint_add(its, "own", &own, sizeof own));
  must(halyard_checkpoint_mark_alike(its, "own"));
  if (uint64_t step = 0; halyard_checkpoint_restore(its, &step) == HALYARD_NO_CHECKPOINT)
    must(halyard_checkpoint_save(its, 0)), must(halyard_checkpoint_wait(its));
}

void run_earlier_loop() {
  static uint64_t nothing = 0;
  const halyard_checkpoint_options options{.size = sizeof options, .name = "earlier", .interval_steps = 1000};
  halyard_checkpoint earlier = nullptr;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &earlier));
  must(halyard_checkpoint_add(earlier, "nothing", &nothing, sizeof nothing));
  must(halyard_checkpoint_mark_alike(earlier, "nothing"));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(earlier, &status, &step);)
    while (step < 5 && status == HALYARD_OK) status = halyard_checkpoint_step(earlier, step++);
  must(status);
}

void write_snapshots(uint64_t step) {
  if (arguments["rigid"] == "snapshots" || exists(folder / "own"))
    std::ofstream(folder / fmt::format("block-{}", rank)) << step;
  if (!exists(folder / "shared")) return;
  if (rank == 0) std::ofstream(folder / "progress") << step;
  std::ofstream(folder / fmt::format("snapshot-{}", step / 20)) << "the same at every rank";
}

void make_steps(halyard_checkpoint checkpoint, Field& field, uint64_t& step, uint64_t& time) {
  fmt::print("{} restored {} of {} with {}x{}x{}\n", rank, step, ranks, field.block.cells[0], field.block.cells[1],
             field.block.cells[2]);
  hold_at("steps");
  for (int stops = 0; !stops; ++step, ++time) {
    field.check(time == step ? step : step + 1);
    if (rank == 0) hold_at("step");
    must(halyard_checkpoint_step(checkpoint, step));
    if (exists(folder / fmt::format("no-{}", ranks))) _exit(4);
    field.advance();
    write_snapshots(step);
    stops = rank == 0 && exists(folder / "stop");
    must(halyard_broadcast(HALYARD_WORLD, &stops, sizeof stops, 0));
    if (rank == 0) fmt::print("step {} of {}\n", step, ranks);
    usleep(field.time_of_step());
  }
}

void run_bound_loop(Field& field, uint64_t step) {
  static uint64_t own = 0;
  const halyard_checkpoint_options options{
      .size = sizeof options, .directory = folder.c_str(), .name = "bound", .description = "any size"};
  halyard_checkpoint bound = nullptr;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &bound));
  must(halyard_checkpoint_add(bound, "own", &own, sizeof own));
  must(halyard_checkpoint_add_grid(bound, field.grid));
  if (halyard_status status = halyard_checkpoint_restore(bound, &step); status != HALYARD_NO_CHECKPOINT) {
    must(status);
    field.check(step);
    return fmt::print("{} has its own state on {} ranks\n", rank, ranks);
  }
  must(halyard_checkpoint_save(bound, step));
  must(halyard_checkpoint_wait(bound));
}

void run() {
  static int first_size = 0;
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  if (first_size != 0 && first_size != ranks) fmt::print("{} WRONG: it has rejoined a job of another size\n", rank);
  first_size = ranks;
  refuse_size();
  Field field(std::stoi(arguments["cells"]));
  if (arguments.contains("twin")) make_twin_of(field, std::stoi(arguments["cells"]), std::stoi(arguments["twin"]));
  uint64_t time = 0, step = 0;
  const std::string description = arguments["refuses"].ends_with("description") ? std::to_string(ranks) : "any size";
  halyard_checkpoint_options options{
      .size = sizeof options, .description = description.c_str(), .interval_steps = std::stoull(arguments["every"])};
  const std::string name = fmt::format("climb-{}", ranks);
  if (arguments["refuses"].ends_with("name")) options.name = name.c_str();
  if (arguments.contains("directory")) options.directory = folder.c_str();
  halyard_checkpoint checkpoint = nullptr;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "time", &time, sizeof time));
  must(halyard_checkpoint_mark_alike(checkpoint, "time"));
  must(halyard_checkpoint_add_grid(checkpoint, field.grid));
  add_obstacle(checkpoint);
  if (arguments["refuses"].ends_with("late")) {
    must(halyard_checkpoint_add(checkpoint, "rank", &rank, sizeof rank));
    must(halyard_checkpoint_mark_alike(checkpoint, "rank"));
    run_earlier_loop();
  }
  if (arguments.contains("earlier")) run_earlier_loop();
  hold_at("restore");
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) try {
      make_steps(checkpoint, field, step, time);
    } catch (const PeerFailed&) {
      status = HALYARD_PEER_FAILED;
    }
  if (status == HALYARD_MISMATCH) halyard_finalize();
  must(status);
  if (exists(folder / "bind")) run_bound_loop(field, step);
  if (arguments.contains("rounds_late")) make_rounded_halo();
  if (file) fclose(file);
  fmt::print("{} done\n", rank);
  must(halyard_finalize());
}

}  // namespace

int main(int count, char** words) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  folder = words[1];
  for (int index = 2; index < count; ++index) {
    const std::string word = words[index];
    arguments[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  hold_at("init");
  const halyard_init_options options{.size = sizeof options, .will_rejoin = arguments.contains("rejoin")};
  for (halyard_status status = halyard_init_resilient(&options);; status = halyard_rejoin()) try {
      return must(status), run(), 0;
    } catch (const PeerFailed&) {
      if (!options.will_rejoin) return 75;
    }
}
