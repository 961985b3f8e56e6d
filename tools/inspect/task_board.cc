#include "inspect/task_board.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "base/digest.h"
#include "base/foreign_files.h"
#include "inspect/commands.h"
#include "inspect/metrics.h"
#include "inspect/proc.h"
#include "inspect/terminal.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

// What this machine's launchers of one job say.
struct PoolView {
  JobId job = 0;
  uint64_t version = 0;
  pid_t launcher = 0;  // one that has that version
  TaskProgress progress;
  std::vector<TaskBoard::Row> rows;
};

bool is_chosen(const TaskBoard& board, const JobChoice& choice) {
  const char* secret = choice.job.empty() && choice.pid == 0 ? std::getenv("HALYARD_SECRET") : nullptr;
  return board.job != 0 && fmt::format("{:016x}", board.job).starts_with(choice.job) &&
         (!secret || board.secret_digest == digest(std::as_bytes(std::span(std::string_view(secret)))));
}

std::optional<PoolView> look_at_pool(const JobChoice& choice) {
  std::map<JobId, PoolView> pools;
  const auto board = std::make_unique<TaskBoard>();
  pid_t launcher = 0;
  const auto take = [&](const std::string& /*path*/, const Fd& file) {
    if (pread(file.get(), board.get(), sizeof *board, 0) != sizeof *board || !is_chosen(*board, choice)) return false;
    PoolView& pool = pools[board->job];
    if (board->version >= pool.version)
      pool = {board->job, board->version, launcher, board->progress, std::move(pool.rows)};
    std::copy_n(board->rows.begin(), std::min<size_t>(board->row_count, board->rows.size()),
                std::back_inserter(pool.rows));
    return true;
  };
  for (const pid_t pid : choice.pid != 0 ? std::vector{choice.pid} : all_processes())
    search_for_memory_file(launcher = pid, TaskBoard::kFileName, Mapping::Access::kRead, take);
  if (pools.empty()) return std::nullopt;
  std::string list;
  for (const auto& [job, pool] : pools) list += fmt::format("\n  --job {}   {}", job_text(job), pool.progress.text());
  if (pools.size() > 1) fail(HALYARD_INVALID_ARGUMENT, "several jobs of tasks are running here; choose one:{}", list);
  PoolView& pool = pools.begin()->second;
  std::ranges::sort(pool.rows, {}, [](const TaskBoard::Row& row) { return std::pair(row.task, row.host); });
  return std::move(pool);
}

constexpr size_t kTaskHeadingLine = 2;

std::vector<std::string> lines_of(const PoolView& pool) {
  std::vector<std::string> lines{
      fmt::format("job {}, {}", job_text(pool.job), pool.progress.text()),
      "On this machine; give --job ID to see a task's ranks:", "    TASK  HOST  RANKS  RESTARTS       FOR  ID"};
  for (const TaskBoard::Row& row : pool.rows)
    lines.push_back(fmt::format("{:8} {:5} {:6} {:9} {:>9}  {}", row.task, row.host, row.ranks, row.failures,
                                duration_text(row.age), job_text(row.job)));
  return lines;
}

Json json_of(const PoolView& pool) {
  const auto& [done, running, waiting, failed, left] = pool.progress;
  Json here = Json::array();
  for (const TaskBoard::Row& row : pool.rows)
    here.push_back({{"task", row.task},
                    {"host", row.host},
                    {"ranks", row.ranks},
                    {"restarts", row.failures},
                    {"seconds", in_seconds(row.age)},
                    {"job", job_text(row.job)}});
  return {{"job", job_text(pool.job)},
          {"tasks", {{"done", done}, {"running", running}, {"waiting", waiting}, {"failed", failed}}},
          {"seconds_left", left == Duration::max() ? Json() : Json(in_seconds(left))},
          {"here", here},
          {"metrics", metrics_in_json(pool.launcher)}};
}

// This and `print_pool` return false if the job ended first.
bool show_pool(const JobChoice& choice, Duration interval) {
  Terminal terminal;
  while (const std::optional<PoolView> pool = look_at_pool(choice)) {
    std::vector<std::string> lines = lines_of(*pool);
    lines.resize(std::max<size_t>(terminal.height(), 2) - 1);
    lines.emplace_back("q quits");
    terminal.draw(lines, kTaskHeadingLine);
    if (terminal.await_key(now() + interval) == 'q') return true;
  }
  return false;
}

bool print_pool(const JobChoice& choice, const Options& options) {
  const unsigned count = options.count.value_or(1);
  for (unsigned printed = 0; count == 0 || printed < count; ++printed) {
    if (printed > 0) std::this_thread::sleep_for(options.interval);
    const std::optional<PoolView> pool = look_at_pool(choice);
    if (!pool) return false;
    if (options.json)
      fmt::print("{}\n", json_of(*pool).dump());
    else
      fmt::print("{}{}\n", printed > 0 ? "\n" : "", fmt::join(lines_of(*pool), "\n"));
    std::fflush(stdout);
  }
  return true;
}

}  // namespace

std::string TaskProgress::text() const {
  const bool has_estimate = left != Duration::max() && running + waiting > 0;
  return fmt::format("tasks: {} done, {} running, {} waiting, {} failed{}", done, running, waiting, failed,
                     has_estimate ? fmt::format("; about {} left", duration_text(std::max<Duration>(left, 1s))) : "");
}

bool show_tasks(const Options& options) {
  const std::optional<PoolView> pool = look_at_pool(options.choice);
  if (!pool) return false;
  JobChoice choice = options.choice;
  choice.job = fmt::format("{:016x}", pool->job);
  const bool live = is_live(options);
  if (!(live ? show_pool(choice, options.interval) : print_pool(choice, options))) report_end_of_job(options);
  return true;
}

}  // namespace halyard::inspect
