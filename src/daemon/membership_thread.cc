#include "daemon/membership_thread.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <future>

#include "daemon/crash_signals.h"

namespace vproc {
namespace {

constexpr Duration report_lead = 10ms;       // Before the heartbeat that is to carry it.
constexpr Duration between_reports = 600ms;  // At most. No lease may come to say when that heartbeat is due.
constexpr Duration longest_sleep = 600ms;
constexpr Duration between_guards = 250ms;
constexpr std::chrono::seconds longest_hold_up = 1s;
static_assert(between_guards + longest_sleep < longest_hold_up);
constexpr Duration look_at_hung_loop = 20ms;
constexpr Duration between_catch_ups = 10ms;  // Every packet from a later view asks for one.

// A coordinator of 4,000 nodes needs a third of a core, which is more than its share of a busy machine.
// Without the right to this priority the thread has the ordinary one, and not the batch class that a loop may
// have.
void go_ahead_of_other_work() {
  ::pthread_setname_np(::pthread_self(), "vpd-membership");
  const sched_param ordinary{}, above_any_loan{.sched_priority = 2};
  ::sched_setscheduler(0, SCHED_OTHER, &ordinary);
  ::sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &above_any_loan);
}

// Signals are for the loop's thread, but for those of a crash.
net::Outcome<std::thread> start_thread(std::function<void()> body) {
  sigset_t blocked, before;
  sigfillset(&blocked);
  for (const int signal : crash_signals) sigdelset(&blocked, signal);
  ::pthread_sigmask(SIG_SETMASK, &blocked, &before);
  net::Outcome<std::thread> thread;
  try {
    thread = std::thread(std::move(body));
  } catch (const std::system_error& error) {
    thread = net::failure("cannot start a thread: " + error.code().message());
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace

net::Outcome<std::unique_ptr<MembershipThread>> MembershipThread::start(net::Poller& poller,
                                                                        const MembershipOptions& options,
                                                                        Means means, Hooks hooks) {
  std::unique_ptr<MembershipThread> made(new MembershipThread(poller, options.node, means, std::move(hooks)));
  return made->launch(poller, options, std::move(means.etcd)).map([&] { return std::move(made); });
}

MembershipThread::MembershipThread(net::Poller& poller, NodeId node, Means& means, Hooks hooks)
    : loops_timers_(poller.timers()),
      hooks_(std::move(hooks)),
      path_reports_(
          loops_timers_, hooks_.data_path,
          [this](PathReport path) { orders_->leave([this, path = std::move(path)] { path_ = path; }); }),
      fault_injector_(timers_, std::move(means.faults), node),
      datagrams_(poller_, std::move(means.socket), means.credentials,
                 {.received = [this](std::string_view payload) { membership_->receive(payload); },
                  .rejected = std::bind_front(&MembershipThread::warn_of_datagram, this)}) {}

net::Outcome<> MembershipThread::launch(net::Poller& poller, const MembershipOptions& options,
                                        EtcdOptions etcd) {
  etcd.is_cut = [this] { return fault_injector_.is_cut_from(net::Faults::store); };
  etcd.log = [this](std::string_view line) {
    news_->post([text = std::string(line)] { spdlog::warn("{}", text); });
  };
  etcd.deliver = [this](const std::function<void()>& answer) {
    timers_.set_now(net::now());
    answer();
  };
  auto store = open_etcd_store(context_, std::move(etcd));
  if (!store) return net::failure(store.error());
  store_ = std::move(*store);
  auto news = net::Inbox::open(poller);
  if (!news) return net::failure(news.error());
  news_ = std::move(*news);
  auto orders = net::Inbox::open(poller_);
  if (!orders) return net::failure(orders.error());
  orders_ = std::move(*orders);

  timers_.set_now(net::now());
  membership_ = std::make_unique<Membership>(options, timers_, *store_, membership_hooks());
  report_timer_.set(between_reports);
  return start_thread([this] { run(); }).map([this](std::thread thread) { thread_ = std::move(thread); });
}

MembershipThread::~MembershipThread() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  orders_->post([] {});
  thread_.join();
}

void MembershipThread::take_news() {
  ++rounds_;
  note_progress();
  news_->run_all();
}

void MembershipThread::note_nodes_of_machine(std::size_t nodes) {
  nodes_per_core_ = static_cast<int>((nodes + cores_ - 1) / cores_);
}

void MembershipThread::report() {
  report_timer_.set(between_reports);
  orders_->leave([this, load = hooks_.load()] { load_ = load; });
  path_reports_.report();
}

template <class Question>
auto MembershipThread::ask(Question question) {
  const auto task = std::make_shared<std::packaged_task<decltype(question())()>>(std::move(question));
  auto answer = task->get_future();
  orders_->post([task] { (*task)(); });
  note_progress();  // After the post, so that a thread which stands still goes on, and finds it.
  return answer.get();
}

void MembershipThread::rekey(const net::Credentials& credentials, const EtcdKeys& etcd_keys) {
  ask([&] {
    datagrams_.rekey(credentials);
    store_->use_keys(etcd_keys);
    if (!obituary_.empty()) tell_of_will();
  });
}

const Member* MembershipThread::last_ended(NodeId node) const {
  const auto found = ended_.find(node);
  return found != ended_.end() ? &found->second : nullptr;
}

void MembershipThread::receive(std::string_view probe) {
  orders_->post([this, bytes = std::string(probe)] { membership_->receive(bytes); });
}

void MembershipThread::catch_up(ViewNumber view, NodeId peer) {
  if (view <= last_catch_up_.first && loops_timers_.now() < last_catch_up_.second + between_catch_ups) return;
  last_catch_up_ = {view, loops_timers_.now()};
  orders_->post([=, this] { membership_->catch_up(view, peer); });
}

void MembershipThread::prove_folders(FolderProof proof) {
  orders_->post([=, this] { membership_->prove_folders(proof); });
}

void MembershipThread::set_draining(bool draining) {
  orders_->post([=, this] { membership_->set_draining(draining); });
}

void MembershipThread::note_settled(ViewNumber view) {
  orders_->leave([=, this] { membership_->note_settled(view); });
}

void MembershipThread::note_ready(Incarnation self) {
  orders_->post([=, this] { membership_->note_ready(self); });
}

void MembershipThread::leave(std::function<void()> done, bool comes_back) {
  orders_->post([this, comes_back, done = std::move(done)] {
    membership_->leave([this, done] { news_->post(done); }, comes_back);
  });
}

bool MembershipThread::set_drain_reason(const std::string& reason) {
  return ask([&] { return membership_->set_drain_reason(reason); });
}

bool MembershipThread::set_setting(std::string key, std::string value, ViewNumber seen) {
  return ask([&] { return membership_->set_setting(std::move(key), std::move(value), seen); });
}

Result<ViewNumber> MembershipThread::edit_record(const RecordEdit& edit, const std::string& machine) {
  return ask([&] { return membership_->edit_record(edit, machine); });
}

std::string MembershipThread::drain_reason() {
  return ask([this] { return membership_->drain_reason(); });
}

std::optional<Member> MembershipThread::on_record(NodeId node) {
  return ask([&] {
    const Member* member = membership_->on_record(node);
    return member != nullptr ? std::optional(*member) : std::nullopt;
  });
}

std::vector<NodeRow> MembershipThread::table() {
  return ask([this] { return membership_->table(); });
}

MembershipHooks MembershipThread::membership_hooks() {
  MembershipHooks hooks;
  hooks.send = [this](NodeId to, const std::string& address, std::string_view datagram) {
    if (is_silent_) return;
    fault_injector_.carry(to, datagram,
                          [this, address](std::string_view bytes) { datagrams_.send(address, bytes); });
  };
  hooks.admitted = [this](Incarnation self) {
    go_ahead_of_other_work();  // Not sooner, or thousands of joiners would keep the store from its processor.
    news_->post([=, this] { hooks_.admitted(self); });
  };
  hooks.view_changed = std::bind_front(&MembershipThread::tell_of_view, this);
  hooks.expelled = [this] {
    told_lease_end_ = Instant::max();
    load_ = {};
    path_ = {};
    news_->post([this] {
      lease_end_ = Instant::min();
      hints_ = {};
      lossy_.reset();
      hooks_.expelled();
    });
  };
  hooks.displaced = [this] { news_->post([this] { hooks_.displaced(); }); };
  hooks.lease_extended = [this] { tell_of_lease(); };
  hooks.suspects_changed = [this](const NodeSet& suspects) {
    news_->post([=, this] { hooks_.suspects_changed(suspects); });
  };
  hooks.load = [this] { return load_; };
  hooks.is_in_demand = [this] { return is_in_demand_.load(); };
  hooks.keeps_up = [this] { return loop_aid_.keeps_up(timers_.now()); };
  // The log has a lock, which the loop may hold while it waits for a processor.
  hooks.log = [this](std::string_view line) {
    news_->post([text = std::string(line)] { spdlog::info("{}", text); });
  };
  hooks.will_changed = [this](std::string_view obituary, std::vector<std::string> addresses) {
    obituary_ = obituary;
    obituary_addresses_ = std::move(addresses);
    tell_of_will();
  };
  hooks.data_path = data_path_hooks();
  return hooks;
}

DataPathHooks MembershipThread::data_path_hooks() {
  DataPathHooks hooks;
  hooks.send = [this](NodeId to, std::string_view probe) {
    news_->post([this, to, bytes = std::string(probe)] { path_reports_.send_probe(to, bytes); });
  };
  hooks.disconnect = [this](NodeId node) { news_->post([=, this] { path_reports_.disconnect(node); }); };
  hooks.is_blocked = [this](NodeId node) { return path().blocked.test(number_of(node)); };
  hooks.holds_nothing = [this] { return path().holds_nothing; };
  hooks.stalls = [this](Duration) { return path().stalls; };
  return hooks;
}

const PathReport& MembershipThread::path() {
  if (timers_.now() > path_.good_until) path_ = {};
  return path_;
}

void MembershipThread::run() {
  loan_.emplace();
  for (; !is_stopping_; stand_still_while_loop_hangs()) {
    const auto time_left = [this] {
      const std::optional<Instant> deadline = timers_.next_deadline();
      return deadline ? std::min(*deadline - net::now(), longest_sleep) : longest_sleep;
    };
    timers_.set_now(net::now());
    guard_against_loops_locks();
    orders_->run_all();
    if (time_left() <= 0s) datagrams_.receive();  // We may have been the silent one.
    timers_.fire_due();
    aid_starved_loop();
    is_cut_off_ = membership_->is_cut_off();
    context_.run_one_for(time_left());
    // Enough for an answer of the store's, and bounded, since a flood of datagrams has no end.
    const Instant limit = net::now() + 50ms;
    for (int handlers = 0; handlers < 16 && net::now() < limit && context_.poll_one() != 0;) ++handlers;
  }
  loan_.reset();
}

LoopWatch::Effort MembershipThread::look_at_loop() const {
  return {loops_effort_.processor_time(), loops_effort_.is_runnable()};
}

void MembershipThread::aid_starved_loop() {
  loop_aid_.advance(timers_.now(), rounds_, nodes_per_core_);
  if (const auto next = loop_aid_.next_look()) loan_timer_.set(*next - timers_.now());
  os::PriorityLoan::set(loop_aid_.loan_ends() && membership_->holds_lease());
}

// The two threads share malloc's locks. A loop that lost its processor while it held one would keep this
// thread from its heartbeats.
void MembershipThread::guard_against_loops_locks() {
  if (timers_.now() < guarded_at_ + between_guards) return;
  guarded_at_ = timers_.now();
  loan_->lend_after(membership_->holds_lease() ? longest_hold_up : 0s);
}

// To the rest of the cluster this is a pause of the whole daemon.
void MembershipThread::stand_still_while_loop_hangs() {
  const auto is_hung = [this] {
    return !is_stopping_ && loop_watch_.is_hung(net::now(), steps_, nodes_per_core_);
  };
  if (!is_hung()) return;
  membership_->announce_standstill();
  loan_->lend_after(0s);
  os::PriorityLoan::set(false);
  spdlog::error("this node's work has hung, so it stops its heartbeats to be declared dead");
  while (is_hung()) std::this_thread::sleep_for(look_at_hung_loop);
}

void MembershipThread::tell_of_view(ViewNews news) {
  std::vector<Member> ended;
  for (const NodeId node : nodes_in(news.gone)) ended.push_back(*membership_->on_record(node));
  news_->post([this, news = std::move(news), ended = std::move(ended)]() mutable {
    for (const Member& member : ended) ended_[member.node] = member;
    hooks_.view_changed(std::move(news));
  });
}

void MembershipThread::tell_of_lease() {
  const Instant end = membership_->lease_end();
  const bool had_lapsed = std::exchange(told_lease_end_, end) < timers_.now();
  news_->post([=, this, hints = membership_->load_hints(), lossy = membership_->lossy(),
               next_beat = membership_->next_heartbeat()] {
    lease_end_ = end;
    hints_ = hints;
    lossy_ = lossy;
    report_timer_.set_within(next_beat - report_lead - loops_timers_.now());
    hooks_.lease_extended(had_lapsed);
  });
}

void MembershipThread::tell_of_will() {
  news_->post([this, obituary = datagrams_.sign(obituary_), addresses = obituary_addresses_] {
    hooks_.will_changed(obituary, addresses);
  });
}

// Anyone on the network can cause these, and must not be able to fill the disk.
void MembershipThread::warn_of_datagram(std::string_view why) {
  if (timers_.now() < next_warning_) return;
  next_warning_ = timers_.now() + 1s;
  news_->post([text = std::string(why)] { spdlog::warn("ignored a datagram: {}", text); });
}

}  // namespace vproc
