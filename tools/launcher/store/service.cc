#include "launcher/store/service.h"

#include <malloc.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <future>
#include <list>
#include <mutex>

#include "base/digest.h"
#include "base/proc.h"
#include "base/threads.h"
#include "bootstrap/control.h"
#include "launcher/core/descriptors.h"
#include "launcher/store/ask_notes.h"
#include "launcher/store/calls.h"
#include "launcher/store/directory.h"
#include "launcher/store/finish_notes.h"
#include "launcher/store/host_memory.h"
#include "launcher/store/kept_claims.h"
#include "launcher/store/own_clock.h"
#include "launcher/store/same_work_notes.h"
#include "launcher/store/saturation.h"
#include "launcher/store/store.h"

namespace halyard::launcher::store {
namespace {

// The loop sends so much before it looks at anything else.
constexpr size_t kMostBytesInTurn = 1 * kMiB;
// Otherwise the heap gives its pages back after each burst of messages, and the kernel clears them for the next.
constexpr int kFreedBytesKept = 32 * kMiB;
// A launcher does not wait longer for a thread that a disk holds up.
constexpr Duration kTimeToStop = 1s;
// One delay of the store's own uses up only one part in so many of a deadline. A question and its answer take a busy
// store three turns, and a holder is complained of after a third of the deadline.
constexpr int kStepsInTimeout = 32;
constexpr int kLoopStepsInTimeout = 8;

}  // namespace

struct CallerIsBack {};
struct PeerMessage {
  Token from;
  std::vector<Body> bodies;
};
struct SlowArrival {
  Token from;
};
struct DamagedLink {
  Token peer;
};
using StoreInput = std::variant<std::shared_ptr<const record::Record>, Request, CallerIsBack, PeerMessage, SlowArrival,
                                DamagedLink, JobAsks>;

// What the loop and the store's thread hand each other.
struct Mailboxes {
  const Fd wake_loop = Fd::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an event descriptor");
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<StoreInput> inputs;
  std::deque<Outgoing> outbox;
  std::vector<std::string> warnings;
  std::optional<record::StoreReport> report;
  record::Version acted_on = 0;
  Time busy_since = kNever;  // when the thread last took its inputs, unless it waits for more
  bool stopping = false;
  bool stopped = false;
};

// Runs the store, and answers the ranks.
class StoreThread {
 public:
  explicit StoreThread(const Options& options)
      : directory_(options.directory.empty() ? nullptr : std::make_unique<Directory>(options.directory, options.self)),
        store_({options.self, options.timing.startup_timeout, options.window,
                digest(std::as_bytes(std::span(options.command))), options.forces_resumption},
               memory_, directory_.get()),
        clock_(now(), options.timing.startup_timeout / kStepsInTimeout),
        same_work_(options.directory),
        asks_(options.directory),
        disk_(options.directory) {}

  Mailboxes& mail() { return mail_; }
  Calls& calls() { return calls_; }
  HostMemory& memory() { return memory_; }

  void run() {
    mallopt(M_MMAP_THRESHOLD, kChunkBytes);
    mallopt(M_TRIM_THRESHOLD, kFreedBytesKept);
    for (Time next = kNever; wait_for_inputs(next);) {
      try {
        // A turn is one delay, however many inputs it has: whatever the others say meanwhile waits for the next.
        turn_began_ = own_time();
        for (; !inputs_.empty(); inputs_.pop_front()) std::visit([&](auto& input) { take(input); }, inputs_.front());
        if (may_be_relieved_ && saturation_.measure(now())) store_.note_load(saturation_.is_saturated(), free_memory());
        next = store_.poll(turn_began_);
        hand_out();
        next = std::max(next, own_time());
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(kFirstRetry);
        next = own_time();
      }
    }
  }

 private:
  Time own_time() { return clock_.read(now()); }

  bool wait_for_inputs(Time limit) {
    std::unique_lock lock(mail_.mutex);
    mail_.busy_since = kNever;
    mail_.changed.wait_until(lock, clock_.wait_until(limit), [&] { return mail_.stopping || !mail_.inputs.empty(); });
    mail_.busy_since = now();
    if (inputs_.empty()) inputs_.swap(mail_.inputs);
    mail_.stopped = mail_.stopping;
    if (mail_.stopped) mail_.changed.notify_all();
    return !mail_.stopped;
  }

  void take(const std::shared_ptr<const record::Record>& record) {
    same_work_.follow(*record);
    store_.set_record(record, turn_began_);
    version_ = record->version;
    may_be_relieved_ = record->catalog.latest_ring().size() >= record::kLeastRingForRelief;
  }

  void take(PeerMessage& message) try {
    for (Body& body : message.bodies) store_.handle(message.from, std::move(body), turn_began_);
  } catch (const std::exception&) {
    return;  // it counts as lost
  }

  void take(const SlowArrival& news) { store_.note_slow_arrival(news.from, turn_began_); }
  void take(const DamagedLink& news) { store_.note_damage(news.peer, turn_began_); }
  void take(const JobAsks& own) { asks_.add(own); }
  void take(Request& request) {
    if (request.asked.kind == StoreRequest::Kind::kAskAt)
      return answers_.push_back({.id = request.id, .answer = asks_.serve(request.asked)});
    if (request.asked.kind != StoreRequest::Kind::kIsFinished) return store_.serve(std::move(request), turn_began_);
    answers_.push_back({.id = request.id, .answer = look_for_finish_mark(disk_, request.asked)});
  }
  void take(const CallerIsBack& /*news*/) {}

  static void reply(const Fd& socket, const Answer& answer) try {
    const Fd file = answer.part ? answer.part->space().share() : Fd();
    send_packet(socket, bytes_of(answer.answer), file ? &file : nullptr);
  } catch (const std::runtime_error& error) {
    const std::string reason = fmt::format("the store cannot open the checkpoint: {}", error.what());
    send_packet(socket, bytes_of(refusal(HALYARD_NO_RESOURCES, reason)));
  }

  // The warnings go first, so that the launcher has them before any rank can end.
  void hand_out() {
    record::StoreReport report = store_.report();
    report.same_work = same_work_.known();
    Bytes encoded = encoding::encode(report);
    std::vector<Outgoing> messages = bundle(store_.take_outbox());
    {
      const std::lock_guard lock(mail_.mutex);
      std::ranges::move(messages, std::back_inserter(mail_.outbox));
      std::ranges::move(store_.take_warnings(), std::back_inserter(mail_.warnings));
      if (encoded != reported_) mail_.report = std::move(report);
      reported_ = std::move(encoded);
      if (std::exchange(mail_.acted_on, version_) != version_ || mail_.report || !mail_.outbox.empty() ||
          !mail_.warnings.empty())
        eventfd_write(mail_.wake_loop.get(), 1);
    }
    std::ranges::move(store_.take_answers(), std::back_inserter(answers_));
    answers_.remove_if([&](const Answer& answer) {
      const std::optional<Fd> socket = calls_.end(answer.id);
      if (socket && *socket) reply(*socket, answer);
      return socket.has_value();
    });
  }

  Mailboxes mail_;
  HostMemory memory_;
  std::unique_ptr<Directory> directory_;
  Store store_;
  OwnClock clock_;
  Saturation saturation_;
  bool may_be_relieved_ = false;
  SameWorkNotes same_work_;
  AskNotes asks_;
  const std::filesystem::path disk_;
  Time turn_began_{};
  std::deque<StoreInput> inputs_;
  record::Version version_ = 0;
  Bytes reported_;
  Calls calls_;
  std::list<Answer> answers_;  // whose callers are away
};

// Making one tries the disk out, which may never return.
static std::shared_ptr<StoreThread> make_store_thread(const Options& options) {
  const auto make = [options] { return std::make_shared<StoreThread>(options); };
  if (options.directory.empty()) return make();
  const auto task = std::make_shared<std::packaged_task<std::shared_ptr<StoreThread>()>>(make);
  std::future<std::shared_ptr<StoreThread>> made = task->get_future();
  Thread thread = start_thread("halyard-store", [task] { (*task)(); });
  if (made.wait_for(options.timing.startup_timeout) == std::future_status::ready) return made.get();
  thread.detach();
  fail(HALYARD_NO_RESOURCES,
       "cannot use {} as --checkpoint-dir: it does not answer within HALYARD_STARTUP_TIMEOUT; check its disk",
       options.directory);
}

// The loop's side of the mailboxes.
class Service::Worker {
 public:
  Worker(Loop& loop, Transport& transport, const Options& options, Listener listener)
      : transport_(transport),
        listener_(std::move(listener)),
        finish_notes_(options.directory),
        self_(options.self),
        timeout_(options.timing.startup_timeout),
        clock_(now(), timeout_ / kLoopStepsInTimeout),
        has_disk_(!options.directory.empty()),
        report_{.searching = has_disk_},
        store_(make_store_thread(options)),
        mail_(store_->mail()),
        watch_(loop, mail_.wake_loop.get(), [this] { collect(); }) {
    for (const Channel channel : {Channel::kStore, Channel::kShards})
      transport.subscribe(channel, [this](Token from, Bytes message) {
        post(PeerMessage{from, unbundle(std::move(message))});
        excuse_delay(from);
      });
    transport.watch_slow_arrivals([this](Token from) { post(SlowArrival{from}); });
    transport.watch_damage([this](Token peer) {
      if (thread_.joinable()) post(DamagedLink{peer});
    });
  }
  Worker(const Worker&) = delete;

  ~Worker() {
    if (!thread_.joinable()) return;
    std::unique_lock lock(mail_.mutex);
    mail_.stopping = true;
    mail_.changed.notify_all();
    if (!mail_.changed.wait_for(lock, kTimeToStop, [&] { return mail_.stopped; })) thread_.detach();
  }

  void set_record(const record::Record& record) {
    unposted_ = std::make_shared<record::Record>(record);
    version_ = record.version;
    claims_.drop_ended(record);
    finish_notes_.follow(record);
    const record::Member* self = record.member(self_);
    should_yield_ranks_ = self && self->sick && record.restarts > 0;
    Rank ranks = 0;
    for (const auto& [id, world] : record.worlds)
      for (const record::Share& share : world.placement) ranks += share.host == self_ ? share.ranks.count : 0;
    const size_t descriptors = descriptors_for_store(ranks);
    store_->calls().follow(record, descriptors / 2);
    store_->memory().set_most_descriptors(descriptors / 2);
    if (thread_.joinable() || has_disk_ || !record.catalog.worlds.empty()) post(std::exchange(unposted_, nullptr));
  }

  // It is read here, so that its descriptors do not wait for the thread.
  void serve(Fd socket, Request request, uint64_t series) {
    Fd file;
    if (!receive_packet(socket, writable_bytes_of(request.asked), file)) {
      constexpr const char* kWhy =
          "the store cannot read the request; use the library that came with this `halyard run`";
      send_packet(socket, bytes_of(refusal(HALYARD_MISMATCH, kWhy)));
      return;
    }
    if (request.asked.kind == StoreRequest::Kind::kCollect) {
      if (store_->calls().call_again(std::move(socket), request)) post(CallerIsBack{});
      return;
    }
    if (const auto answer = finish_notes_.serve(request.asked, file, series)) {
      send_packet(socket, bytes_of(*answer));
      return;
    }
    auto& [former, oldest] = request.asked.former_objects;
    for (uint64_t* object : {&request.asked.object, &former, &oldest, &request.asked.outer_object, &request.asked.name})
      if (series != 0 && *object != 0) *object = mix(*object, series);
    if (const auto answer = claims_.serve(request.world, request.rank, request.asked, file)) {
      send_packet(socket, bytes_of(*answer));
      return;
    }
    try {
      if (request.asked.kind == StoreRequest::Kind::kSave)
        request.part = store_->memory().map_part(std::move(file), request.asked.bytes);
    } catch (const Error& error) {
      request.error = error.what();
    }
    request.id = store_->calls().add(std::move(socket), request);
    post(std::move(request));
  }

  void drop_claims() { claims_.drop_all(); }
  void mark_finished() {
    for (const std::string& warning : finish_notes_.write()) listener_.on_warning(warning);
  }

  void post(StoreInput input) {
    if (!thread_.joinable()) thread_ = start_thread("halyard-store", [store = store_] { store->run(); });
    {
      const std::lock_guard lock(mail_.mutex);
      if (unposted_) mail_.inputs.emplace_back(std::exchange(unposted_, nullptr));
      mail_.inputs.push_back(std::move(input));
    }
    mail_.changed.notify_all();
  }

  record::StoreReport report() {
    record::StoreReport report = report_;
    report.is_stalled = is_stalled();
    if (report.is_stalled && std::exchange(report.searching, false))
      report.search_error = "a host cannot search its --checkpoint-dir, since its disk does not answer";
    return report;
  }

  std::string_view obstacle_to(record::WorldId world, Incarnation incarnation) {
    const bool has_stalled = is_stalled();
    if (!(has_stalled || (should_yield_ranks_ && report_.is_stuck)) || !store_->calls().holds_up(world, incarnation))
      return {};
    return has_stalled ? "has had no answer from its --checkpoint-dir within HALYARD_STARTUP_TIMEOUT"
                       : "cannot exchange checkpoints with the other hosts";
  }

  bool is_writing() const { return has_disk_ && acted_on_ != version_; }
  uint64_t count_shortages() const { return store_ ? store_->memory().count_shortages() : 0; }

 private:
  bool is_stalled() {
    const std::lock_guard lock(mail_.mutex);
    const Time time = clock_.read(now());
    const std::pair work(mail_.busy_since, operations_so_far());
    if (std::exchange(work_, work) != work || work.first == kNever) worked_at_ = time;
    return has_disk_ && time - worked_at_ >= timeout_;
  }

  // Whoever waits for a store keeps asking, and so keeps hearing this for as long as the disk gets on.
  void excuse_delay(Token to) {
    std::unique_lock lock(mail_.mutex);
    const bool is_late = mail_.busy_since < now() - kFirstRetry;
    lock.unlock();
    if (!is_late) return excused_.clear();
    if (const uint64_t done = operations_so_far(); std::exchange(excused_[to], done) != done)
      transport_.send(to, Channel::kStore, encoding::encode(Body(Working{})));
  }

  void collect() {
    std::unique_lock lock(mail_.mutex);
    std::vector<Outgoing> messages;
    for (size_t bytes = 0; !mail_.outbox.empty() && bytes < kMostBytesInTurn; mail_.outbox.pop_front())
      bytes += messages.emplace_back(std::move(mail_.outbox.front())).message.size();
    if (eventfd_t count = 0; mail_.outbox.empty()) eventfd_read(mail_.wake_loop.get(), &count);
    const std::vector<std::string> warnings = std::exchange(mail_.warnings, {});
    std::optional<record::StoreReport> report = std::exchange(mail_.report, std::nullopt);
    const bool was_writing = is_writing();
    acted_on_ = mail_.acted_on;
    lock.unlock();

    for (Outgoing& each : messages) transport_.send(each.to, each.channel, std::move(each.message));
    for (const std::string& warning : warnings) listener_.on_warning(warning);
    if (report) report_ = std::move(*report);
    if (report || was_writing != is_writing()) listener_.on_change();
  }

  Transport& transport_;
  Listener listener_;
  KeptClaims claims_;
  FinishNotes finish_notes_;
  Token self_;
  Duration timeout_;
  OwnClock clock_;
  std::pair<Time, uint64_t> work_;  // Mailboxes::busy_since, and `operations_so_far`
  Time worked_at_{};                // when that last changed
  bool should_yield_ranks_ = false;
  bool has_disk_;
  record::StoreReport report_;
  record::Version version_ = 0;
  record::Version acted_on_ = 0;
  std::shared_ptr<const record::Record> unposted_;
  std::map<Token, uint64_t> excused_;  // `operations_so_far`, when each was last sent Working
  std::shared_ptr<StoreThread> store_;
  Mailboxes& mail_;
  FdWatch watch_;
  Thread thread_;
};

Service::Service(Loop& loop, Transport& transport, const Options& options, Listener listener)
    : worker_(std::make_unique<Worker>(loop, transport, options, std::move(listener))) {}
Service::~Service() = default;

void Service::set_record(const record::Record& record) { worker_->set_record(record); }

void Service::serve(Fd socket, record::WorldId world, Incarnation incarnation, Rank rank, uint64_t series) {
  worker_->serve(std::move(socket), {.world = world, .incarnation = incarnation, .rank = rank}, series);
}

uint64_t Service::count_shortages() const { return worker_->count_shortages(); }

std::string_view Service::obstacle_to(record::WorldId world, Incarnation incarnation) {
  return worker_->obstacle_to(world, incarnation);
}

record::StoreReport Service::report() { return worker_->report(); }
void Service::note_asks(archive::Asks asks, bool is_founder) {
  has_asks_ = true;
  worker_->post(JobAsks{std::move(asks), is_founder});
}
void Service::drop_claims() { worker_->drop_claims(); }
void Service::mark_finished() { worker_->mark_finished(); }
bool Service::is_writing() const { return worker_->is_writing(); }

}  // namespace halyard::launcher::store
