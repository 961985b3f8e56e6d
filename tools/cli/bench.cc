// `halyard bench`.
#include <memory>

#include "base/error.h"
#include "base/text.h"
#include "bench/benchmarks.h"
#include "bench/run.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace halyard::bench {
namespace {

struct Invocation {
  std::span<char*> command_line;
  int& exit_status;
};

// `prepare` runs in the launcher and in each rank, and throws if the options do not suit the job.
template <typename Options>
std::pair<CLI::App*, Options*> add_benchmark(CLI::App& bench, Invocation invocation, const char* name, const char* help,
                                             Rank default_ranks, void (*prepare)(Options&, const CommonOptions&),
                                             Json (*benchmark)(const Options&)) {
  const auto common = std::make_shared<CommonOptions>(CommonOptions{.job = {.ranks = default_ranks}});
  const auto options = std::make_shared<Options>();
  CLI::App* command = bench.add_subcommand(name, help);
  add_job_options(*command, common->job);
  add_json_flag(*command, common->json, "Print the result as a last line of JSON");
  command->add_option("--launched-at", common->launched_unix)->group("");
  // Not for users: the launcher passes it to the ranks when its own output is a terminal, which they cannot see. It has
  // no gain to measure, and no journal entry.
  command->add_flag("--terminal", common->terminal)->group("");
  command->option_defaults()->always_capture_default()->group("The benchmark");
  command->callback([=] {
    prepare(*options, *common);
    common->job.work = describe_work(*command, {"--json"});
    invocation.exit_status = run(*common, invocation.command_line, [&] { return benchmark(*options); });
  });
  return {command, options.get()};
}

template <typename T>
CLI::Option* add_count(CLI::App& command, const char* name, T& value, uint64_t least, const char* help) {
  const auto parse = [least](std::string_view text) { return parse_integer(text, least, INT32_MAX); };
  return add_parsed(command, name, value, parse, help)->type_name("N")->default_str(std::to_string(value));
}

CLI::Option* add_number(CLI::App& command, const char* name, double& value, double least, const char* help) {
  const auto parse = [least](std::string_view text) { return parse_number(text, least, 1e7); };
  return add_parsed(command, name, value, parse, help);
}

void add_bytes(CLI::App& command, size_t& bytes, const char* help) {
  const auto parse = [](std::string_view text) {
    if (parse_size(text) < 8) fail(HALYARD_INVALID_ARGUMENT, "it must be at least 8");
    return parse_size(text);
  };
  add_parsed(command, "--bytes", bytes, parse, help)->type_name("SIZE")->default_str(readable_bytes(bytes));
}

std::array<int, 3> parse_grid(std::string_view text) {
  const auto sides = split(text, 'x');
  if (sides.size() != 3) fail(HALYARD_INVALID_ARGUMENT, "'{}' is not a shape such as 4x4x2", text);
  std::array<int, 3> grid{};
  std::ranges::transform(sides, grid.begin(), [](std::string_view side) { return parse_integer(side, 1, 1 << 20); });
  return grid;
}

void need_ranks(const CommonOptions& common, Rank least) {
  if (common.job.ranks < least) fail(HALYARD_INVALID_ARGUMENT, "this benchmark needs at least {} ranks", least);
  if (common.job.restarts) fail(HALYARD_INVALID_ARGUMENT, "only the halo benchmark can go on after a restart");
}

void prepare_halo(HaloOptions& options, const CommonOptions& common) {
  const int64_t places = int64_t{1} * options.grid[0] * options.grid[1] * options.grid[2];
  if (places && places != common.job.ranks)
    fail(HALYARD_INVALID_ARGUMENT, "--grid has {} places, but -n is {}", places, common.job.ranks);
  if (options.wave && options.stamp)
    fail(HALYARD_INVALID_ARGUMENT, "--data wave writes every byte, so it excludes --stamp");
  if (options.wave && options.bytes % sizeof(float) != 0)
    fail(HALYARD_INVALID_ARGUMENT, "--data wave sends floats, so --bytes must be a multiple of 4");
  if (options.uneven && options.compute == Duration::zero()) options.compute = 200us;
  options.restarts = common.job.restarts > 0;
  options.terminal = common.terminal;
  options.launched_unix = common.launched_unix;
}

void add_halo(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark(
      bench, invocation, "halo", "Swap strips with six neighbours, and check every byte", 0, prepare_halo, run_halo);
  CLI::Option* steps = add_count(*command, "--steps", options->steps, 1, "How many steps to time");
  add_number(*command, "--seconds", options->seconds, 0.001, "Run for this long instead")
      ->type_name("S")
      ->excludes(steps);
  add_count(*command, "--warmup", options->warmup, 1, "Steps to make first, untimed");
  add_number(*command, "--rate", options->rate, 0, "Steps a second, on a fixed schedule; 0 is flat out")
      ->type_name("HZ")
      ->default_str("0");
  add_bytes(*command, options->bytes, "The size of a strip");
  add_parsed(*command, "--compute", options->compute, parse_duration,
             "Processor time between start and wait, as in 3ms")
      ->type_name("TIME");
  add_parsed(*command, "--grid", options->grid, parse_grid, "The periodic grid; by default the library proposes one")
      ->type_name("XxYxZ");
  const auto parse_data = [](std::string_view text) {
    if (text != "random" && text != "wave") fail(HALYARD_INVALID_ARGUMENT, "'{}' is neither random nor wave", text);
    return text == "wave";
  };
  add_parsed(*command, "--data", options->wave, parse_data,
             "Random bytes, or floats like a wavefield's, which compress")
      ->type_name("random|wave")
      ->default_str("random");
  // Leaves out nearly all the filling and checking: 27 ranks made 30,855 steps a second over shared memory, against
  // 5,183. Off because real programs touch every byte, and a torn strip would be missed. Turn it on to compare with
  // programs that stamp. See journal/benchmark-strips.md, and journal/performance-record.md for the figures.
  command->add_flag("--stamp", options->stamp, "Write and check only one word in each 4 KiB");
  // Shows what the copies of halyard_halo_outbox and halyard_halo_inbox cost. Off because the calls that lend are
  // faster. Turn it on to predict a program that keeps its pointers. See journal/fewer-passes.md.
  command->add_flag("--boxes", options->boxes, "Use the outboxes and inboxes, and not the calls that lend the strips");
  // These two show whether a speed depends on a regular job: together they undid the 13% that pinning had gained.
  // Neither was measured alone. Off because the job that the benchmark stands for is regular. Turn them on to try a
  // tuning. See journal/binding.md.
  command->add_flag("--shuffle", options->shuffle, "Place the ranks at random");
  command->add_flag("--uneven", options->uneven, "Random compute (200us on average, if not given), and odd sizes");
  // Shows what a quiet in each step would cost, which the journal has no figure for. Off because the exchange is safe
  // without one. Turn it on to compare with programs that need it. See journal/benchmark-strips.md.
  command->add_flag("--quiet", options->quiet, "End each step with a quiet");
  add_count(*command, "--seed", options->seed, 0, "For --shuffle and --uneven");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench halo -n 27 --rate 200 --compute 3ms --seconds 10");
}

void add_overtake(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<OvertakeOptions>(
      bench, invocation, "overtake", "Time a small put that is issued behind a large one", 2,
      [](OvertakeOptions&, const CommonOptions& common) { need_ranks(common, 2); }, run_overtake);
  add_bytes(*command, options->bytes, "The size of the large put");
  add_count(*command, "--rounds", options->rounds, 1, "How many times");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench overtake");
}

void add_incast(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<IncastOptions>(
      bench, invocation, "incast", "Flood a few ranks from all the others", 0,
      [](IncastOptions& chosen, const CommonOptions& common) { need_ranks(common, chosen.targets + 1); }, run_incast);
  add_count(*command, "--targets", options->targets, 1, "How many ranks are flooded");
  add_count(*command, "--seconds", options->seconds, 1, "For one sender alone, and then again for all");
  add_bytes(*command, options->bytes, "The size of a put");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench incast -n 27");
}

void add_progress(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<ProgressOptions>(
      bench, invocation, "progress", "Time a quiet while its target computes and makes no calls", 2,
      [](ProgressOptions&, const CommonOptions& common) { need_ranks(common, 2); }, run_progress);
  add_bytes(*command, options->bytes, "The size of a put");
  add_count(*command, "--rounds", options->rounds, 1, "How many times");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench progress");
}

}  // namespace
}  // namespace halyard::bench

void halyard::add_bench_command(CLI::App& app, int& exit_status, std::span<char*> command_line) {
  using namespace bench;
  CLI::App* bench = app.add_subcommand("bench", "Measure the library");
  bench->require_subcommand(1);
  bench->footer("Example:\n  halyard bench halo -n 8");
  for (const auto add : {add_halo, add_overtake, add_incast, add_progress}) add(*bench, {command_line, exit_status});
}
