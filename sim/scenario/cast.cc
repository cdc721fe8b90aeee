#include "sim/scenario/cast.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace vproc::sim {
namespace {

constexpr Uid artist{1000};
constexpr Duration longest_dawdle = 2ms;
constexpr std::string_view arrow = " -> ";

std::string_view deed_of(std::string_view line) { return line.substr(0, line.find(arrow)); }

std::string word_for(std::optional<Error> error) {
  if (!error) return "ok";
  switch (*error) {
    case Error::no_such_process: return "gone";
    case Error::no_children: return "childless";
    case Error::not_permitted: return "forbidden";
    case Error::limit_reached:
    case Error::queue_full: return "full";
    default: return is_retryable(*error) ? "retry" : "refused";
  }
}

std::string word_for(Status status) {
  switch (status.kind) {
    case Status::Kind::exited: return fmt::format("exited {}", status.code);
    case Status::Kind::out_of_memory: return "killed for memory";
    case Status::Kind::timed_out: return "timed out";
    case Status::Kind::evicted: return "evicted";
    case Status::Kind::dumped_core:
    case Status::Kind::lost_input:
    case Status::Kind::killed: return "killed " + signal_name(status.code);
    case Status::Kind::node_failure: return "lost";
    case Status::Kind::stopped: return "stopped";
    case Status::Kind::continued: break;
  }
  return "continued";
}

}  // namespace

void Cast::take_charge(Testbed& testbed, Clients& clients) {
  testbed_ = &testbed;
  clients_ = &clients;
}

void Cast::start_job(const std::string& leader, NodeId node) {
  clients_->start_job(node, artist, [=, this](const Process& process) { name(leader, process); });
}

void Cast::name(const std::string& name, const Process& process) {
  auto& entry = *roles_.try_emplace(name).first;
  entry.second.process = &process;
  by_pid_[process.pid] = &entry;
  testbed_->cluster().trace("{} is {}", name_of(process.pid), name);
}

void Cast::cue(const std::string& name, std::string_view line) {
  Role& role = roles_[name];
  role.lines.emplace_back(line);
  if (role.process != nullptr && role.lines.size() == 1) testbed_->wake(*role.process);
}

void Cast::cue_client(std::string_view line) try {
  Words words(deed_of(line));
  const NodeId via = words.skip("via") ? take_node(words) : no_node;
  const auto check_answer = [this, line = std::string(line)](std::optional<Error> error) {
    check("client", line, word_for(error));
  };
  const bool interrupt = words.skip("interrupt");
  if (interrupt || words.skip("kill")) {
    const auto signal = static_cast<std::uint8_t>(interrupt ? SIGINT : words.signal());
    const Scope target = take_scope(words);
    const Duration patience = words.skip("impatiently") ? 100us : 1s;
    clients_->kill(via, {target, {.signal = signal, .uid = artist}, interrupt}, patience, check_answer);
  } else if (words.skip("again")) {
    clients_->repeat_last_kill(via);
  } else if (words.skip("migrate")) {
    const Pid pid = take_process(words).pid;
    clients_->migrate(via, artist, pid, take_node(words), check_answer);
  } else if (words.skip("list")) {
    const Scope scope = words.empty() ? Scope::cluster() : take_scope(words);
    clients_->list(via, scope, false, [this, line = std::string(line)](const Result<Listing>& listing) {
      check("client", line,
            listing ? fmt::format("{} rows", listing->rows.size()) : word_for(listing.error()));
    });
  } else {
    words.reject("interrupt, kill, again, migrate or list");
  }
  words.finish();
} catch (const Unborn&) {
  check("client", line, "unborn");
}

Action Cast::next(const Process& process) {
  Role& role = by_pid_.at(process.pid)->second;
  Random& random = testbed_->cluster().random();
  while (!role.lines.empty()) {
    Words words(deed_of(role.lines.front()));
    if (words.skip("await")) {
      if (role.caught[words.signal()] == 0) break;
    } else if (random.percent(30)) {  // So that each seed runs the race differently.
      role.dawdling = true;
      return act::Sleep{random.any_scale(longest_dawdle, 6)};
    } else {
      try {
        Action deed = take_deed(role, words);
        words.finish();
        return deed;
      } catch (const Unborn&) {
        check(by_pid_.at(process.pid)->first, role.lines.front(), "unborn");
      }
    }
    role.lines.pop_front();
  }
  return act::Idle{};
}

Action Cast::take_deed(Role& role, Words& words) {
  if (words.skip("fork")) return take_fork(role, words);
  if (words.skip("wait")) return take_wait(words);
  if (words.skip("exec")) return act::Exec{true};
  if (words.skip("exit")) return act::Exit{words.number()};
  if (words.skip("sleep")) return act::Sleep{words.number() * 1ms};
  if (words.skip("catch")) return act::Handle{words.signal(), Disposition::caught};
  if (words.skip("reset")) return act::Handle{words.signal(), Disposition::default_action};
  if (words.skip("ignore")) return act::Handle{words.signal(), Disposition::ignored};
  if (words.skip("background")) return act::Handle{SIGINT, Disposition::ignored_in_background};
  if (words.skip("block")) return act::Block{bit_of(words.signal())};
  if (words.skip("unblock")) return act::Block{};
  if (words.skip("setsid")) return act::NewSession{};
  if (words.skip("orphaned")) return act::AskIfOrphaned{};
  if (words.skip("subreap")) return act::Subreap{};
  if (words.skip("unsubreap")) return act::Subreap{false};
  if (words.skip("watch-parent")) return act::WatchParent{};
  if (words.skip("getppid")) return act::GetPpid{};
  if (words.skip("getpgid")) return act::Inspect{take_process(words).pid.number};
  if (words.skip("setpgid"))
    return act::SetGroup{take_process(words).pid.number, take_process(words).pid.number};
  if (words.skip("migrate")) return act::Move{take_process(words).pid.number, take_node(words)};
  if (!words.skip("kill")) words.reject("a deed");
  const int signal = words.signal();
  return act::Signal{take_scope(words), signal};
}

act::Fork Cast::take_fork(Role& role, Words& words) {
  act::Fork fork;
  role.child = words.next();
  if (words.skip("leading")) fork.options.group = ForkOptions::Group::lead;
  if (words.skip("joining")) fork.options = {ForkOptions::Group::join, take_process(words).pid.number};
  fork.options.place = words.skip("on");
  if (fork.options.place) fork.options.node = take_node(words, role.process->home.node);
  return fork;
}

act::Wait Cast::take_wait(Words& words) {
  act::Wait wait;
  if (!words.skip("any") && !words.skip("all")) {
    wait.what.kind = words.skip("group") ? WaitFor::Kind::group : WaitFor::Kind::child;
    wait.what.number = take_process(words).pid.number;
  }
  wait.what.stopped = words.skip("stopped");
  wait.what.continued = words.skip("continued");
  wait.what.peek = words.skip("peek");
  wait.hang = !words.skip("nohang");
  return wait;
}

Scope Cast::take_scope(Words& words) {
  using enum Scope::Kind;
  const Scope::Kind kind = words.skip("group")     ? group
                           : words.skip("session") ? session
                           : words.skip("job")     ? job
                                                   : process;
  return {kind, {take_process(words).pid.number}};
}

const Process& Cast::take_process(Words& words) {
  std::string wanted(words.next());
  if (const std::size_t mark = wanted.find('?'); mark != std::string::npos) {
    const int count = Words(std::string_view(wanted).substr(mark + 1)).number();
    wanted = wanted.substr(0, mark) + std::to_string(testbed_->cluster().random().between(1, count));
  }
  const Process* process = find(wanted);
  if (process == nullptr) throw Unborn{};
  return *process;
}

NodeId Cast::take_node(Words& words, NodeId near) {
  Random& random = testbed_->cluster().random();
  const int nodes = testbed_->cluster().options().nodes;
  if (words.skip("any")) return testbed_->cluster().any_node();
  if (words.skip("near")) return static_cast<NodeId>((number_of(near) + random.between(0, 3)) % nodes + 1);
  if (!words.skip("seatless")) return static_cast<NodeId>(words.number());
  std::uint16_t first = 1;
  while (std::ranges::count(testbed_->cluster().view().coordinators, NodeId{first}) != 0) ++first;
  return NodeId{first};
}

void Cast::done(const Process& process, const Action&, const Outcome& outcome) {
  auto& [who, role] = *by_pid_.at(process.pid);
  if (outcome.child) name(role.child, testbed_->world().at(*outcome.child));
  if (std::exchange(role.dawdling, false) || role.lines.empty()) return;
  if (outcome.call.error == Error::interrupted) return;
  if (role.lines.front().starts_with("wait all") && outcome.waited) return;
  check(who, role.lines.front(), describe(outcome));
  role.lines.pop_front();
}

void Cast::caught(const Process& process, const SignalInfo& info) {
  ++by_pid_.at(process.pid)->second.caught[info.signal];
}

std::string Cast::describe(const Outcome& outcome) const {
  if (outcome.waited) return by_pid_.at(outcome.waited->pid)->first + " " + word_for(outcome.waited->status);
  return outcome.call.orphaned ? "orphaned" : word_for(outcome.call.error);
}

void Cast::check(std::string_view who, std::string_view line, const std::string& outcome) {
  const std::size_t at = line.find(arrow);
  if (!strict_ || (at == std::string_view::npos && outcome != "unborn")) return;
  const std::vector<std::string> allowed = absl::StrSplit(std::string(line.substr(at + arrow.size())), " | ");
  PROMISE(testbed_->world(), std::ranges::count(allowed, outcome) != 0, "'{}: {}' gave: {}", who, line,
          outcome);
}

void Cast::check_all_done() {
  for (const auto& [who, role] : roles_) {
    for (const std::string& line : role.lines) {
      PROMISE(testbed_->world(), !strict_ || line.find(arrow) == std::string::npos, "'{}: {}' never returned",
              who, line);
    }
  }
}

void Cast::dismiss() {
  for (auto& [who, role] : roles_) role.lines.clear();
}

const Process* Cast::find(const std::string& name) const {
  const auto role = roles_.find(name);
  return role == roles_.end() ? nullptr : role->second.process;
}

int Cast::times_caught(const std::string& name, int signal) const {
  const std::map<int, int>& caught = roles_.at(name).caught;
  return caught.contains(signal) ? caught.at(signal) : 0;
}

}  // namespace vproc::sim
