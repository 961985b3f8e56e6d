// A job whose shape changes, by requests and by its range, while something fails at a random moment of each change.
#include "record/pool.h"
#include "record/trial.h"

namespace halyard::sim {
namespace {

using Stage = Processes::Stage;

class ResizingTrial {
 public:
  ResizingTrial(Dice& dice, bool traces) : dice_(dice) {
    pool_.traces = traces;
    pool_.save_interval = dice.chance(0.5) ? 1s : 20s;
    pool_.add_to_report = [this](Machine& machine) { play_program(machine); };
  }

  bool run() {
    pool_.run_for(dice_.up_to(2s));
    for (int changes = dice_.between(1, 6); changes > 0; --changes) {
      is_rigid_ |= dice_.chance(0.05);
      dice_.chance(0.5) ? ask() : add_spares();
      run_for(dice_.chance(0.5) ? dice_.between(1s, 1300ms) : dice_.up_to(4s));  // a move comes after a second
      const uint32_t failures = world().failures;
      const bool has_fault = dice_.chance(0.7) && strike();
      run_for(25s);
      for (const auto& each : pool_.machines()) each->is_beyond_cut = false;
      run_for(15s);
      demand(has_fault || world().failures == failures, "neither a resizing nor going back uses a restart");
      judge_calm();
    }
    pool_.work_ends_at = pool_.now();
    pool_.run_for(10s);
    demand(record().ending && record().ending->exit_status == 0, "the job succeeds");
    return true;
  }

 private:
  const Record& record() const { return pool_.record(); }
  const World& world() const { return record().worlds.at(0); }

  void play_program(Machine& machine) {
    const Record& known = *machine.node->record();
    std::erase_if(machine.report.resizes, [&](const ResizeRequest& each) { return known.resizing.answer_to(each.id); });
    Part* part = machine.part_in({0, known.worlds.at(0).incarnation});
    if (!part || part->processes.stage < Stage::kMet || part->processes.stage > Stage::kStepping) return;
    if (known.ranks % refused_factor_ == 0) {
      if (part->processes.stage != Stage::kStepping) return;
      part->processes.stage = Stage::kNone;
      return part->duties.note_failure({.kind = refusal_, .host = machine.token, .exit_status = 2, .text = "refused"});
    }
    if (part->processes.stage != Stage::kStepping) return;
    part->duties.note_progress(WorldReport::Progress::kStepping);
    machine.report.recut = {true, is_rigid_ ? "it is rigid" : ""};
  }

  void run_for(Duration span) {
    for (const Time end = pool_.now() + span; pool_.now() < end;) {
      pool_.run_for(std::min<Duration>(end - pool_.now(), 100ms));
      demand(!record().ending, "no shape ends the job");
      if (!record().recut.obstacle.empty() && !rigid_shape_) rigid_shape_ = record().shape;
      demand(!rigid_shape_ || record().shape == rigid_shape_, "a job that cannot be recut keeps its shape");
      demand(record().ranks == world().ranks && record().shape.ranks() == record().ranks, "there is one size");
    }
  }

  std::vector<Machine*> members() {
    std::vector<Machine*> found;
    for (const auto& each : pool_.machines())
      if (each->is_on && record().member(each->token)) found.push_back(each.get());
    return found;
  }

  void ask() {
    std::vector<Rank> counts(dice_.between(3, static_cast<int>(members().size())));
    for (Rank& count : counts) count = dice_.between(1, 5);
    Machine& asker = *dice_.one_of(members());
    asker.report.resizes.push_back({.id = dice_.word() | 1, .shape = Shape::of(counts), .why = "asked"});
    pool_.run_launcher(asker);
    has_asked_ = true;
  }

  void add_spares() {
    for (int count = dice_.between(1, 4); count > 0; --count) pool_.add_spare();
  }

  // One host at a time, so that the keepers never lose their majority.
  bool strike() {
    Machine& victim = *dice_.one_of(members());
    const int kind = dice_.between(0, 3);
    if (kind == 0 && members().size() > 3) pool_.switch_off(victim);
    if (kind == 1) victim.is_beyond_cut = true;
    if (kind == 2) pool_.pause(victim, dice_.up_to(8s));
    if (Part* part = victim.part_in({0, world().incarnation}); kind == 3 && part) {
      part->processes.stage = Stage::kNone;
      part->duties.note_failure({.kind = Cause::Kind::kExit, .host = victim.token, .exit_status = 128 + SIGKILL});
      pool_.run_launcher(victim);
    }
    return true;
  }

  void judge_calm() {
    demand(pool_.all_step() && world().move == 0, "the job steps again, and has come to rest");
    demand(record().ranks % refused_factor_ != 0, "a shape that the program refuses is undone");
    for (const Machine* each : members()) demand(each->report.resizes.empty(), "every request is answered");
    const Resizing& resizing = record().resizing;
    if (resizing.range.most == 0) return demand(has_asked_ || resizing.count == 0, "no job is resized unasked");
    demand(record().hosts >= resizing.range.least && record().hosts <= resizing.range.most, "the range is kept");
    const auto is_usable = [](const auto& each) { return !each.second.shunned; };
    const auto usable = static_cast<HostIndex>(std::ranges::count_if(record().members, is_usable));
    const HostIndex wanted = std::clamp(usable, resizing.range.least, resizing.range.most);
    demand(record().hosts == wanted || rigid_shape_ || std::ranges::count(resizing.failed, wanted) > 0,
           "the job has the machines that its range allows");
  }

  Dice& dice_;
  const int hosts_ = dice_.between(3, 8);
  const bool has_range_ = dice_.chance(0.6);
  Pool pool_{dice_, hosts_, 3, {}, 2 * hosts_, has_range_ ? HostRange{3, 12, 2} : HostRange()};
  // The program fails on a multiple of this, which the first size never is.
  const Rank refused_factor_ = dice_.chance(0.5) ? 1'000'000 : hosts_ % 3 != 0 ? 3 : 5;
  const Cause::Kind refusal_ = dice_.one_of(std::vector{Cause::Kind::kExit, Cause::Kind::kFatal, Cause::Kind::kAbort});
  bool is_rigid_ = false;
  bool has_asked_ = false;
  std::optional<Shape> rigid_shape_;
};

}  // namespace

bool run_resizing(uint64_t seed, bool traces) {
  Dice dice(seed);
  return ResizingTrial(dice, traces).run();
}

}  // namespace halyard::sim
