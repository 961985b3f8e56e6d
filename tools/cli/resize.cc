// `halyard resize`.
#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "launcher/drain/drain_command.h"

namespace halyard {
namespace {

using launcher::record::kMostRanksByResizing;
using launcher::record::ResizeRequest;
using launcher::record::Shape;

std::vector<Rank> parse_shares(std::string_view text) {
  std::vector<Rank> counts;
  for (const std::string_view word : split(text, ','))
    counts.push_back(static_cast<Rank>(parse_integer(word, 1, kMostRanksByResizing)));
  return Shape::of(counts).ends;
}

std::vector<GridCuts> parse_cuts(std::string_view text) {
  std::vector<GridCuts> grids;
  for (const std::string_view grid : split(text, '/')) {
    GridCuts& axes = grids.emplace_back();
    for (const std::string_view axis : split(grid, 'x')) {
      std::vector<int64_t>& lengths = axes.emplace_back();
      for (const std::string_view word : split(axis, ','))
        lengths.push_back(static_cast<int64_t>(parse_integer(word, 1, uint64_t{1} << 40)));
    }
  }
  return grids;
}

}  // namespace

void add_resize_command(CLI::App& app) {
  const auto request =
      std::make_shared<ResizeRequest>(ResizeRequest{.why = "halyard resize has asked for another shape"});
  const auto pid = std::make_shared<pid_t>();
  CLI::App* command =
      app.add_subcommand("resize", "Give a running job other numbers of ranks or hosts, at a checkpoint");
  CLI::Option* ranks = command->add_option("-n,--ranks", request->ranks, "How many ranks the whole job is to have")
                           ->type_name("N")
                           ->check(CLI::Range(1, 1 << 20).description(""));
  CLI::Option* hosts =
      command->add_option("--hosts", request->hosts, "How many hosts; without -n, each gets as many ranks as now")
          ->type_name("H")
          ->check(CLI::Range(1, kMostHosts).description(""));
  CLI::Option* shares = add_parsed(*command, "--shares", request->shape.ends, parse_shares, "The ranks of each host")
                            ->type_name("N,N,...")
                            ->excludes(ranks, hosts);
  CLI::Option* cuts = add_parsed(*command, "--cuts", request->shape.cuts, parse_cuts,
                                 "The lengths of a grid's blocks along each axis; / goes between grids")
                          ->type_name("L,L,...xL,...");
  command->add_option("--pid", *pid, "A launcher of the job, if several jobs run on this machine")->type_name("PID");
  command->footer(
      "Run it on any machine of the job. Further hosts are taken from its spares, and those that it gives up become\n"
      "spares. Other blocks can change the last bits of a sum over the ranks.\n\n"
      "Examples:\n"
      "  halyard resize --hosts 16\n"
      "  halyard resize -n 6\n"
      "  halyard resize --shares 4,4,2\n"
      "  halyard resize --cuts 80,120x100,100");
  command->callback([=] {
    if (!*ranks && !*hosts && !*shares && !*cuts)
      throw CLI::ValidationError("resize", "give -n, --hosts, --shares or --cuts");
    resize(*request, *pid);
  });
}

}  // namespace halyard
