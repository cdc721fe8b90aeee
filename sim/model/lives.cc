#include "sim/model/lives.h"

#include <algorithm>

namespace vproc::sim {
namespace {

void inherit(Affiliation& child, const Affiliation& parent, Pid id, Stamp born) {
  child.start(id, std::min(parent.sure_since(id), born));
}

}  // namespace

Process& Lives::start_job(const Vproc& leader, Incarnation at) {
  const Stamp now = world_.tick();
  Process process{.pid = leader.pid(), .job = job_led_by(leader.pid()), .uid = leader.job().uid, .born = now};
  process.max_processes = leader.job().max_processes;
  process.in_job_since = now;
  process.group.start(process.pid, now);
  process.session.start(process.pid, now);
  process.home = at;
  return add(std::move(process));
}

Process& Lives::fork(Process& parent, const Vproc& child, const ForkOptions& options) {
  const Stamp now = world_.tick();
  Process process{.pid = child.pid(), .parent = &parent, .job = parent.job, .uid = parent.uid, .born = now};
  PROMISE(world_, !parent.inbox.has_signal(), "Signals: {} forked with a signal to take",
          name_of(parent.pid));
  process.max_processes = parent.max_processes;
  process.in_job_since = parent.in_job_since;
  const Pid group = leader_of(child.pgid());
  if (options.group == ForkOptions::Group::inherit) {
    PROMISE(world_, parent.group.maybe_in(group, now), "{} did not inherit its group", name_of(process.pid));
    inherit(process.group, parent.group, group, now);
  } else {
    const std::uint32_t wanted =
        options.group == ForkOptions::Group::lead ? process.pid.number : options.join;
    PROMISE(world_, group.number == wanted, "{} was forked into the wrong group", name_of(process.pid));
    process.group.start(group, now);
  }
  inherit(process.session, parent.session, parent.session.latest(), now);
  process.home = parent.home;
  process.placeable = options.place;
  process.forked_into_group = options.group == ForkOptions::Group::join;
  process.inbox = parent.inbox.forked();
  if (parent.keeps_zombies_since == never) process.keeps_zombies_since = never;
  return *parent.children.emplace_back(&add(std::move(process)));
}

void Lives::fail_to_fork(const Process& parent, const ForkOptions& options, Error error) {
  const auto has_cause = [&] {
    switch (error) {
      case Error::interrupted:
        return parent.inbox.has_signal() || parent.inbox.stopped() != Inbox::Stopped::no;
      case Error::not_permitted:
        return options.group == ForkOptions::Group::join &&
               std::ranges::none_of(parent.children, [&](const Process* child) {
                 return !child->may_be_discarded() && child->adopted_at == never &&
                        surely_matches(*child, {WaitFor::Kind::group, options.join}) &&
                        child->session.sure_since(parent.session.latest()) != never;
               });
      case Error::limit_reached:
        return world_.cluster().options().node.kernel.serials < KernelOptions().serials ||
               world_.possible_members(Scope::of(parent.job), 0).size() >= parent.max_processes;
      default: return is_retryable(error) && !world_.is_calm();
    }
  };
  PROMISE(world_, has_cause(), "{} could not fork: {}", name_of(parent.pid), describe(error));
}

Process& Lives::add(Process process) {
  PROMISE(world_, process.pid.origin() == process.home.node, "IDs: {} does not encode its origin",
          name_of(process.pid));
  check_reuse(process.pid.number);
  process.birthplace = process.home;
  return world_.add(std::move(process));
}

void Lives::check_reuse(std::uint32_t number) {
  const Process* owner = world_.latest_owner(number);
  if (owner == nullptr) return;
  PROMISE(world_, owner->listed == never, "IDs: {} was reused while its job was listed", name_of(owner->pid));
  using enum Scope::Kind;
  for (const Scope::Kind kind : {process, group, session, job}) {
    world_.expect_empty({kind, {number, 0}}, world_.tick(), "IDs: a PID that it refers to was reused");
  }
}

void Lives::see(Process& process, const Vproc& self, Incarnation at) {
  if (at != process.home) {
    PROMISE(world_, at == process.bound, "One place: {} is on node {}, but belongs on node {}",
            name_of(process.pid), number_of(at.node), number_of(process.home.node));
    process.left.emplace_back(process.home.node, world_.tick());
    process.home = at;
    process.bound.reset();
  }
  PROMISE(world_, !world_.cluster().is_dead(at),
          "Node failure: {} is active on a node that was declared dead", name_of(process.pid));
  check_attributes(process, self);
}

void Lives::check_attributes(Process& process, const Vproc& self) {
  const Stamp now = world_.tick();
  const auto same = [&](bool holds, const char* attribute) {
    PROMISE(world_, holds, "{} has the wrong {}", name_of(process.pid), attribute);
  };
  same(self.job().id == process.job && self.job().uid == process.uid, "job or user");
  same(self.node() == process.home.node, "node");
  same(process.group.observe(leader_of(self.pgid()), now), "group");
  same(process.session.observe(leader_of(self.sid()), now), "session");
  same(self.blocked() == process.inbox.blocked(), "mask");
  for (const int signal : {SIGHUP, SIGINT, SIGUSR1, SIGUSR2, SIGTERM, SIGCHLD}) {
    same(self.disposition(signal) == process.inbox.disposition(signal), "disposition");
  }
  const ViewNumber view = world_.cluster().node(self.node())->roster().view().number;
  check_parent(process, self.ppid().number, now, self.is_sure_of_ppid() ? view : 0);
}

void Lives::check_parent(Process& process, std::uint32_t ppid, Stamp from, ViewNumber view) {
  if (ppid != init_pid.number) {
    PROMISE(world_, process.may_be_child_of(ppid, from, view), "{} has the wrong parent",
            name_of(process.pid));
  } else if (process.parent != nullptr) {
    world_.expect_dead(*process.parent, "Exits: its child was given to init");
  }
}

void Lives::run(Process& process, std::uint64_t steps_in_image) {
  const auto may_not = [&](bool happened, const char* when) {
    PROMISE(world_, !happened, "{} ran {}", name_of(process.pid), when);
  };
  may_not(steps_in_image != process.steps, "from an old image: it is in two places");
  may_not(process.bound.has_value(), "at its source while its image was on the way");
  may_not(process.exit || process.inbox.is_killed() || (process.is_dying() && !process.has_handlers),
          "after its exit or a fatal signal");
  may_not(process.inbox.stopped() == Inbox::Stopped::yes, "while stopped");
  PROMISE(world_, process.denial == nullptr, "{}, but {} ran afterwards", process.denial,
          name_of(process.pid));
  ++process.steps;
  process.host_stopped = false;
  process.placeable = false;
}

void Lives::stop(Process& process) {
  PROMISE(world_, process.inbox.stopped() != Inbox::Stopped::no, "{} was stopped without a signal",
          name_of(process.pid));
  process.host_stopped = true;
}

void Lives::set_disposition(Process& process, int signal, Disposition disposition) {
  process.inbox.set_disposition(signal, disposition);
  if (signal != SIGCHLD) return;
  Stamp& since = process.keeps_zombies_since;
  since = disposition == Disposition::ignored ? never : std::min(since, world_.tick());
}

void Lives::exit(Process& process, Status status) {
  if (!process.is_dying()) process.exit = status;
}

void Lives::finish(Process& process) {
  const bool may_be_overtaken =
      !process.has_handlers || process.has_dawdled || process.exit || process.inbox.is_killed();
  PROMISE(world_, may_be_overtaken || !process.inbox.has_signal_before_fatal(),
          "Signals: a fatal signal overtook one that {} had caught", name_of(process.pid));
  process.finished = std::min(process.finished, world_.tick());
}

void Lives::report(Process& process, Status status) {
  const auto truthful = [&] {
    if (!process.is_news) return status == *process.reported;
    if (status.kind == Status::Kind::node_failure) return world_.is_at_risk(process);
    if (process.finished == never) return false;
    if (process.exit) return status == *process.exit;
    return status.kind == Status::Kind::killed && (process.inbox.fatal() & bit_of(status.code)) != 0;
  };
  PROMISE(world_, truthful(), "Exits: {} was wrongly reported as {}", name_of(process.pid), name_of(status));
  process.denial = "Node failure: it was reported dead";
  process.reported = status;
  process.is_news = false;
  process.reported_at = std::min(process.reported_at, world_.tick());
}

void Lives::wait(Process& parent, const WaitFor& what, const Result<std::optional<Waited>>& answer) {
  if (answer && *answer) return take_report(parent, what, **answer);
  if (answer) {
    // A subreaper may first have to make sure that no orphan is on its way.
    if (parent.may_adopt) return;
    PROMISE(world_,
            std::ranges::any_of(parent.children,
                                [&](const Process* child) { return maybe_matches(*child, what); }),
            "Exits: {} was told to wait, but has no such child", name_of(parent.pid));
    return;
  }
  PROMISE(world_, answer.error() == Error::no_children, "wait failed: {}", describe(answer.error()));
  for (Process* child : parent.children) {
    if (surely_matches(*child, what)) world_.expect_gone(*child, "Exits: wait found no children");
  }
}

void Lives::take_report(Process& parent, const WaitFor& what, const Waited& waited) {
  Process& child = world_.at(waited.pid);
  PROMISE(world_, child.gone == never, "Exits: {} was reported twice", name_of(child.pid));
  PROMISE(world_, child.parent == &parent && maybe_matches(child, what), "Exits: {} did not wait for {}",
          name_of(parent.pid), name_of(child.pid));
  if (waited.status.is_final()) {
    report(child, waited.status);
    PROMISE(world_, child.sigchld_sent, "Exits: {} got no SIGCHLD for {}", name_of(parent.pid),
            name_of(child.pid));
    if (what.peek) return;
    child.gone = world_.tick();
    // Order is of no account here, and the youngest are usually taken first or last.
    const auto entry = std::find(parent.children.rbegin(), parent.children.rend(), &child);
    if (entry != parent.children.rend()) parent.children.erase(std::next(entry).base());
    return;
  }
  const bool stopped = waited.status.kind == Status::Kind::stopped;
  if (stopped && !what.peek) {
    ++child.stops_reported;
    child.stop_unreported = false;
  }
  PROMISE(world_,
          (stopped ? what.stopped : what.continued) &&
              (!stopped || child.continued_since == never || child.is_dying() || world_.is_at_risk(child)) &&
              child.inbox.stop_signals() >= std::max(child.stops_reported, 1),
          "Exits: {} was wrongly reported as {}", name_of(child.pid), name_of(waited.status));
}

bool Lives::surely_matches(const Process& child, const WaitFor& what) const {
  if (what.kind != WaitFor::Kind::group) return maybe_matches(child, what);
  return !child.group.is_changing() && child.group.sure_since({what.number, 0}) != never;
}

bool Lives::maybe_matches(const Process& child, const WaitFor& what) const {
  switch (what.kind) {
    case WaitFor::Kind::child: return child.pid.number == what.number;
    case WaitFor::Kind::group:
      return child.group.maybe_in({what.number, 0}, child.group.is_changing() ? 0 : never);
    case WaitFor::Kind::any: break;
  }
  return true;
}

bool Lives::has_news(const Process& parent, const WaitFor& what) const {
  bool can_wait = false;
  for (const Process* child : parent.children) {
    if (!maybe_matches(*child, what)) continue;
    const bool lost = child->reported == Status::node_failure();
    const bool has_ended = lost || child->finished != never;
    const bool is_in_doubt =
        child->group.sure_since({what.number, 0}) == never || (lost && child->group.is_changing());
    if (what.kind == WaitFor::Kind::group && is_in_doubt) {
      can_wait |= !has_ended && child->group.maybe_in({what.number, 0}, never);
    } else if (!has_ended) {
      if (what.stopped && child->stop_unreported) return true;
      can_wait = true;
    } else if (!child->may_be_discarded()) {
      return true;
    }
  }
  return !can_wait;
}

void Lives::close_accounts() {
  const Stamp now = world_.tick();
  for (Process& process : world_.processes()) {  // Parents come before their children.
    if (world_.is_at_risk(process)) process.finished = std::min(process.finished, now);
    const bool orphan = process.parent == nullptr || process.parent->finished != never;
    if (process.finished != never && orphan) process.gone = std::min(process.gone, now);
  }
}

}  // namespace vproc::sim
