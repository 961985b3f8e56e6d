// `halyard bench`.
#include <fmt/ranges.h>

#include <filesystem>
#include <map>
#include <memory>

#include "base/error.h"
#include "base/settings.h"
#include "base/text.h"
#include "bench/benchmarks.h"
#include "bench/run.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "codec/element.h"

namespace halyard::bench {
namespace {

struct Invocation {
  std::span<char*> command_line;
  int& exit_status;
};

// `prepare` runs in the launcher and in each rank, and throws if the options do not suit the job.
template <typename Options>
std::pair<CLI::App*, Options*> add_benchmark(CLI::App& bench, Invocation invocation, const char* name, const char* help,
                                             Rank default_ranks, void (*prepare)(Options&, CommonOptions&),
                                             Json (*benchmark)(const Options&)) {
  const auto common = std::make_shared<CommonOptions>(CommonOptions{.job = {.ranks = default_ranks}});
  const auto options = std::make_shared<Options>();
  CLI::App* command = bench.add_subcommand(name, help);
  add_job_options(*command, common->job);
  add_json_flag(*command, common->json, "Print the result as a last line of JSON");
  command->add_option("--launched-at", common->launched_unix)->group("");
  command->add_option("--pipes-in", common->side.folder)->group("");
  command->add_option("--serve", common->side.served)->group("");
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

// The options in which variants may differ.
void add_exchange_options(CLI::App& command, HaloOptions& options) {
  add_bytes(command, options.bytes, "The size of a strip");
  add_parsed(command, "--compute", options.compute, parse_duration, "Processor time between start and wait, as in 3ms")
      ->type_name("TIME");
  add_parsed(command, "--grid", options.grid, parse_grid, "The periodic grid; by default the library proposes one")
      ->type_name("XxYxZ");
  const auto parse_data = [](std::string_view text) {
    if (text != "random" && text != "wave") fail(HALYARD_INVALID_ARGUMENT, "'{}' is neither random nor wave", text);
    return text == "wave";
  };
  add_parsed(command, "--data", options.wave, parse_data, "Random bytes, or floats like a wavefield's, which compress")
      ->type_name("random|wave")
      ->default_str("random");
  // Shows what a program gains by asking for rounded strips. Off because that is not the same exchange. See
  // journal/rounded-strips.md.
  command.add_option("--bits", options.bits, "Round the wavefield to so many bits; 0 keeps it exact")
      ->check(CLI::Range(0, kMostRoundedBits))
      ->type_name("N");
  // Leaves out nearly all the filling and checking: 27 ranks made 30,855 steps a second over shared memory, against
  // 5,183. Off because real programs touch every byte, and a torn strip would be missed. Turn it on to compare with
  // programs that stamp. See journal/benchmark-strips.md, and journal/performance-record.md for the figures.
  command.add_flag("--stamp", options.stamp, "Write and check only one word in each 4 KiB");
  // Shows what the copies of halyard_halo_outbox and halyard_halo_inbox cost. Off because the calls that lend are
  // faster. Turn it on to predict a program that keeps its pointers. See journal/fewer-passes.md.
  command.add_flag("--boxes", options.boxes, "Use the outboxes and inboxes, and not the calls that lend the strips");
  // Shows what halyard_halo_wait_each gains. Off because that call is faster. Turn it on to predict a program that
  // needs its strips in a fixed order. See journal/strips-as-they-come.md.
  command.add_flag("--in-order", options.in_order, "Unpack no strip until all have come");
  // These two show whether a speed depends on a regular job: together they undid the 13% that pinning had gained.
  // Neither was measured alone. Off because the job that the benchmark stands for is regular. Turn them on to try a
  // tuning. See journal/binding.md.
  command.add_flag("--shuffle", options.shuffle, "Place the ranks at random");
  command.add_flag("--uneven", options.uneven, "Random compute (200us on average, if not given), and odd sizes");
  // Shows what a quiet in each step would cost, which the journal has no figure for. Off because the exchange is safe
  // without one. Turn it on to compare with programs that need it. See journal/benchmark-strips.md.
  command.add_flag("--quiet", options.quiet, "End each step with a quiet");
  add_count(command, "--seed", options.seed, 0, "For --shuffle and --uneven");
  // These measure the machines in place of the library, and so are off. --spin saves the wake-ups, and burns a core:
  // turn it on with --bind when each rank has one. --short-rto is for lossy networks. See journal/taking-turns.md.
  command.add_flag("--floor", options.floor.on, "Use bare sockets and memcpy, in place of the library");
  command.add_flag("--spin", options.floor.spin, "The floor never sleeps");
  command.add_flag("--short-rto", options.floor.short_rto, "The floor has TCP's shortest retransmit timeout");
  command.add_option("--congestion", options.floor.congestion, "The floor's congestion control, such as cubic or bbr")
      ->type_name("NAME");
}

void prepare_exchange(HaloOptions& options, const CommonOptions& common) {
  const int64_t places = int64_t{1} * options.grid[0] * options.grid[1] * options.grid[2];
  if (places && places != common.job.ranks)
    fail(HALYARD_INVALID_ARGUMENT, "--grid has {} places, but -n is {}", places, common.job.ranks);
  if (options.wave && options.stamp)
    fail(HALYARD_INVALID_ARGUMENT, "--data wave writes every byte, so it excludes --stamp");
  if (options.wave && options.bytes % sizeof(float) != 0)
    fail(HALYARD_INVALID_ARGUMENT, "--data wave sends floats, so --bytes must be a multiple of 4");
  if (options.bits != 0 && (!options.wave || options.floor.on || options.bytes < 256))
    fail(HALYARD_INVALID_ARGUMENT, "--bits needs --data wave and strips of at least 256 bytes, and excludes --floor");
  if (options.uneven && options.compute == Duration::zero()) options.compute = 200us;
  const FloorOptions& floor = options.floor;
  if (floor.on && (options.boxes || options.quiet || common.job.restarts))
    fail(HALYARD_INVALID_ARGUMENT, "--floor has no library under it, so it excludes --boxes, --quiet and --restarts");
  if (!floor.on && (floor.spin || floor.short_rto || !floor.congestion.empty()))
    fail(HALYARD_INVALID_ARGUMENT, "--spin, --short-rto and --congestion need --floor");
}

// The variants that need only be named. In a variant's words, one of these names stands for its own.
const std::map<std::string_view, std::string_view> kKnownVariants{
    {"halyard", ""},
    {"on", "HALYARD_COMPRESS=on"},
    {"off", "HALYARD_COMPRESS=off"},
    {"sealed", "HALYARD_SEAL_LOCAL=on"},
    {"rounded", "--data wave --bits 15"},
    {"floor", "--floor --bits 0 --stamp --congestion cubic"},
    {"floor-20K", "floor --bytes 20K"},
    {"floor-4K", "floor --bytes 4K"},
    {"floor-bbr", "floor --congestion bbr"},
    {"floor-reno", "floor --congestion reno"},
    {"floor-rto", "floor --short-rto"},
    {"floor-spin", "floor --spin"},
};

void read_words(std::string_view words, Variant& variant, std::vector<std::string>& arguments) {
  for (const std::string_view word : split(words, ' ')) {
    const bool is_value = !arguments.empty() && (arguments.back() == "--build" || arguments.back() == "--data");
    if (const auto known = kKnownVariants.find(word); known != kKnownVariants.end() && !is_value)
      read_words(known->second, variant, arguments);
    else if (word.find('=') != std::string_view::npos && std::isupper(static_cast<unsigned char>(word[0])))
      variant.environment.emplace_back(word);
    else if (!word.empty())
      arguments.emplace_back(word);
  }
}

// `text` is NAME: WORDS, or only the words, which are then its name.
Variant parse_variant(const std::string& text, const HaloOptions& base, const CommonOptions& common) try {
  const size_t colon = text.find(": ");
  Variant variant{text.substr(0, colon), colon == std::string::npos ? text : text.substr(colon + 2), base};
  std::vector<std::string> arguments;
  read_words(variant.words, variant, arguments);
  std::ranges::reverse(arguments);

  CLI::App parser;
  parser.set_help_flag();
  parser.option_defaults()->take_last();
  constexpr double kMostLoss = 0.1;
  add_exchange_options(parser, variant.options);
  parser.add_option("--build", variant.build);
  parser.add_option("--loss", variant.options.loss);
  parser.parse(arguments);
  if (!(variant.options.loss >= 0 && variant.options.loss <= kMostLoss))
    fail(HALYARD_INVALID_ARGUMENT, "--loss is the share of packets to drop, from 0 to {}", kMostLoss);
  if (parser.count("--stamp") && !parser.count("--data")) variant.options.wave = false;
  prepare_exchange(variant.options, common);
  Settings::parse(std::vector<std::string_view>(variant.environment.begin(), variant.environment.end()));
  if (!variant.build.empty() && !std::filesystem::exists(variant.build + "/bin/halyard"))
    fail(HALYARD_INVALID_ARGUMENT, "there is no {}/bin/halyard", variant.build);
  if (std::ranges::count(common.variants, variant.name, &Variant::name))
    fail(HALYARD_INVALID_ARGUMENT, "another has that name; give one as 'NAME: WORDS'");
  return variant;
} catch (const std::runtime_error& error) {
  fail(HALYARD_INVALID_ARGUMENT, "--variant '{}': {}", text, error.what());
}

struct HaloCommand : HaloOptions {
  std::vector<std::string> variant_texts;
  const CommonOptions* common = nullptr;
};

void prepare_halo(HaloCommand& options, CommonOptions& common) {
  prepare_exchange(options, common);
  options.restarts = common.job.restarts > 0;
  options.terminal = common.terminal;
  options.launched_unix = common.launched_unix;
  options.common = &common;
  if (!options.variant_texts.empty() && (options.rate > 0 || options.restarts || common.job.spare))
    fail(HALYARD_INVALID_ARGUMENT, "--variant excludes --rate, --restarts and --spare");
  HaloOptions base = options;
  base.seconds = 0;  // the rounds are counted, and not the steps
  for (const std::string& text : options.variant_texts) common.variants.push_back(parse_variant(text, base, common));
}

Json run_halo_command(const HaloCommand& options) {
  const CommonOptions& common = *options.common;
  return common.variants.empty() ? run_halo(options) : run_variants(options, common.variants, common.side);
}

void add_halo(CLI::App& bench, Invocation invocation) {
  const auto [command, options] =
      add_benchmark(bench, invocation, "halo", "Swap strips with six neighbours, and check every byte", 0, prepare_halo,
                    run_halo_command);
  CLI::Option* steps = add_count(*command, "--steps", options->steps, 1, "How many steps to time");
  add_number(*command, "--seconds", options->seconds, 0.001, "Run for this long instead")
      ->type_name("S")
      ->excludes(steps);
  add_count(*command, "--warmup", options->warmup, 1, "Steps to make first, untimed");
  add_number(*command, "--rate", options->rate, 0, "Steps a second, on a fixed schedule; 0 is flat out")
      ->type_name("HZ")
      ->default_str("0");
  add_exchange_options(*command, *options);
  std::vector<std::string_view> known;
  known.reserve(kKnownVariants.size());
  for (const auto& [name, words] : kKnownVariants) known.push_back(name);
  command
      ->add_option("--variant", options->variant_texts,
                   fmt::format("Take turns between variants. The words are options from --bytes on, SETTING=VALUE, "
                               "--build PREFIX, --loss SHARE, and {}",
                               fmt::join(known, ", ")))
      ->type_name("'[NAME: ]WORDS'")
      ->default_str("");
  add_count(*command, "--turn", options->turn, 1, "A variant's timed steps at a time; each turn has the warm-up too");
  command->footer(
      "Examples:\n  HALYARD_PATHS=tcp halyard bench halo -n 27 --rate 200 --compute 3ms --seconds 10\n"
      "  HALYARD_PATHS=tcp halyard bench halo -n 27 --data wave --variant on off floor 'small: on --bytes 8K'");
}

void add_overtake(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<OvertakeOptions>(
      bench, invocation, "overtake", "Time a small put that is issued behind a large one", 2,
      [](OvertakeOptions&, CommonOptions& common) { need_ranks(common, 2); }, run_overtake);
  add_bytes(*command, options->bytes, "The size of the large put");
  add_count(*command, "--rounds", options->rounds, 1, "How many times");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench overtake");
}

void add_incast(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<IncastOptions>(
      bench, invocation, "incast", "Flood a few ranks from all the others", 0,
      [](IncastOptions& chosen, CommonOptions& common) { need_ranks(common, chosen.targets + 1); }, run_incast);
  add_count(*command, "--targets", options->targets, 1, "How many ranks are flooded");
  add_count(*command, "--seconds", options->seconds, 1, "For one sender alone, and then again for all");
  add_bytes(*command, options->bytes, "The size of a put");
  command->footer("Example:\n  HALYARD_PATHS=tcp halyard bench incast -n 27");
}

void add_progress(CLI::App& bench, Invocation invocation) {
  const auto [command, options] = add_benchmark<ProgressOptions>(
      bench, invocation, "progress", "Time a quiet while its target computes and makes no calls", 2,
      [](ProgressOptions&, CommonOptions& common) { need_ranks(common, 2); }, run_progress);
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
