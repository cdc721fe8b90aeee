#include "sim/probe/clients.h"

#include <algorithm>

namespace vproc::sim {
namespace {

constexpr std::string_view end_of_job = "the end of a job";

template <class Answer>
std::optional<Error> error_of(const Answer& answer) {
  return answer ? std::nullopt : std::optional(answer.error());
}

std::string_view describe(std::optional<Error> error) { return error ? vproc::describe(*error) : "ok"; }

}  // namespace

struct Clients::KillInProgress {
  RequestId id;
  KillCall& call;
  Kill request;      // As a real client does, it resolves the number before its first attempt at the kill.
  NodeId first_via;  // That attempt goes here, whoever resolved it, so that a slow node has one to sit on.
  Done done;
};

bool Clients::attempt(NodeId via, const char* what, Call call) {
  const int nodes = cluster_.options().nodes;
  const int first = number_of(via == no_node ? cluster_.any_node() : via);
  for (int i = 0; i < nodes; ++i) {
    const auto id = static_cast<NodeId>((first - 1 + i) % nodes + 1);
    if (cluster_.node(id) == nullptr) continue;
    const std::uint64_t number = next_attempt_++;
    attempts_[number] = {what, cluster_.node(id)->roster().self()};
    cluster_.on(id, [=, this](Node& node) {
      call(node, [=, this] {
        const bool first_answer = attempts_.erase(number) == 1;
        PROMISE(testbed_.world(), first_answer, "{} was answered twice", what);
      });
    });
    return true;
  }
  return false;
}

void Clients::start_job(NodeId via, Uid uid, std::function<void(Process&)> started) {
  attempt(via, "the start of a job", [=, this](Node& node, const auto& answered) {
    answered();
    const auto leader = testbed_.start_job(node, uid);
    if (leader && started) started(**leader);
    const bool few_pids = cluster_.options().node.kernel.serials < KernelOptions().serials;
    PROMISE(testbed_.world(),
            leader || (leader.error() == Error::limit_reached ? few_pids : !node.kernel().is_ready()),
            "Jobs: one could not start: {}", vproc::describe(leader.error()));
  });
}

void Clients::kill(NodeId via, const Kill& request, Duration patience, Done done) {
  if (idle_callers_.empty()) idle_callers_.push_back({cluster_.random().next() | std::uint64_t{1} << 63, 0});
  RequestId id = idle_callers_.back();
  idle_callers_.pop_back();
  ++id.sequence;
  ++kills_in_progress_;
  KillCall& call = testbed_.model().kills.begin(nullptr, request);
  if (via == no_node) via = cluster_.any_node();
  const auto kill =
      std::make_shared<KillInProgress>(KillInProgress{id, call, call.request, via, std::move(done)});
  if (!request.target.id.is_bare())
    kill->request.begun_in = cluster_.view().number;  // As if it had just asked.
  try_kill(via, last_kill_ = kill, patience);
}

void Clients::repeat_last_kill(NodeId via) {
  if (last_kill_ == nullptr) return;
  last_kill_->request.begun_in = cluster_.view().number;
  last_kill_->call.retried = true;
  attempt_kill(via, last_kill_);
}

void Clients::try_kill(NodeId via, const std::shared_ptr<KillInProgress>& kill, Duration patience) {
  attempt_kill(via, kill);
  cluster_.after(patience, [=, this] {
    if (kill->call.end != never) return;
    kill->call.retried = true;
    NodeId other = via;
    while (other == via && cluster_.options().nodes > 1) other = cluster_.any_node();
    try_kill(other, kill, std::min<Duration>(patience * 2, 8s));
  });
}

void Clients::attempt_kill(NodeId via, const std::shared_ptr<KillInProgress>& kill) {
  attempt(via, "a kill", [=, this](Node& node, const auto& answered) {
    const Kill& request = kill->request;
    if (request.target.id.is_bare() && request.info.signal != 0) {
      return node.kernel().resolve(request.target, [=, this](Pid owner, ViewNumber view) {
        answered();
        if (!kill->request.target.id.is_bare()) return;
        kill->request.target.id = owner;
        kill->request.begun_in = view;
        cluster_.after(0ms, [=, this] { attempt_kill(kill->first_via, kill); });
      });
    }
    cluster_.trace("n{} client: kill #{} -{} {}", number_of(node.roster().here()), kill->call.value,
                   signal_name(request.info.signal), name_of(request.target));
    node.kernel().kill(kill->id, request, [=, this](Result<> answer) {
      answered();
      if (kill->call.end != never) return;
      cluster_.trace("client: kill #{} = {}", kill->call.value, describe(error_of(answer)));
      testbed_.model().end_kill(kill->call, answer);
      --kills_in_progress_;
      idle_callers_.push_back(kill->id);
      if (kill->done) kill->done(error_of(answer));
    });
  });
}

void Clients::migrate(NodeId via, Uid caller, Pid pid, NodeId to, Done done) {
  attempt(via, "a move", [=, this](Node& node, const auto& answered) {
    cluster_.trace("n{} client: migrate {} to n{}", number_of(node.roster().here()), name_of(pid),
                   number_of(to));
    const MoveCall& call = testbed_.model().moves.begin(caller, pid, to);
    node.kernel().migrate(caller, pid, to, [=, this, &call](const MoveResult& answer) {
      answered();
      const auto error = answer ? std::nullopt : std::optional(answer.error().error);
      cluster_.trace("client: migrate {} to n{} = {}", name_of(pid), number_of(to), describe(error));
      testbed_.model().moves.end(call, error);
      if (done) done(error);
    });
  });
}

void Clients::list(NodeId via, Scope scope, bool partial, std::function<void(const Result<Listing>&)> done,
                   Duration patience) {
  attempt(via, "a listing", [=, this](Node& node, const auto& answered) {
    cluster_.trace("n{} client: list {}", number_of(node.roster().here()), name_of(scope));
    const Stamp call = testbed_.world().tick();
    const ViewNumber view = node.roster().view().number;
    node.kernel().list(scope, patience, partial, [=, this](const Result<Listing>& answer) {
      answered();
      cluster_.trace("client: list {} = {}", name_of(scope), describe(error_of(answer)));
      PROMISE(testbed_.world(), partial || !answer || answer->gaps.empty(), "a full listing has gaps");
      check_listing(testbed_.world(), scope, call, view, answer);
      if (done) done(answer);
    });
  });
}

void Clients::await_job_end(NodeId via, JobId job) {
  attempt(via, end_of_job.data(), [=, this](Node& node, const auto& answered) {
    if (Ledger* ledger = testbed_.ledger(node.roster().here())) {
      ledger->await_end(job, [=, this, call = testbed_.world().tick()](const Result<JobRecord>& record) {
        answered();
        cluster_.trace("client: the ledger's last word on job {} = {}", name_of(leader_of(job)),
                       describe(error_of(record)));
        testbed_.model().jobs.check_record(job, call, record);
      });
      return;
    }
    const bool leader_gone = testbed_.world().at(leader_of(job)).reported.has_value();
    node.kernel().await_job_end(job, leader_gone, [=, this] {
      answered();
      cluster_.trace("client: job {} has ended", name_of(leader_of(job)));
      testbed_.model().jobs.end(job);
    });
  });
}

std::optional<std::string> Clients::unanswered() const {
  for (const auto& [number, attempt] : attempts_) {
    if (attempt.what == end_of_job || cluster_.is_dead(attempt.via)) continue;
    return fmt::format("{} through node {}", attempt.what, number_of(attempt.via.node));
  }
  if (kills_in_progress_ > 0) return "a kill that is being retried";
  return std::nullopt;
}

bool Clients::awaits_job_end() const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    return entry.second.what == end_of_job && !cluster_.is_dead(entry.second.via);
  });
}

}  // namespace vproc::sim
