#include "daemon/job_service.h"

#include <fmt/core.h>

#include <climits>
#include <filesystem>
#include <random>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "client/limits.h"
#include "daemon/need_program.h"
#include "daemon/revocations.h"
#include "daemon/ticket_jobs.h"
#include "frames/redos.h"
#include "jobs/diagnosis.h"
#include "jobs/request_ids.h"
#include "link/restores.h"
#include "room/shares.h"
#include "shell/run/submitted_script.h"

namespace vproc {
namespace {

using namespace client;

constexpr Duration patience_at_gate = 3s;  // Of a first attempt, whose user waits for the answer.
constexpr Duration pause_at_gate = 50ms;
constexpr Duration ledger_patience = 10s;
constexpr Duration longest_hold = 1s;  // Less than a client waits for the answer to a ping.
constexpr Duration patience_with_gateway = 2s;
constexpr Duration start_patience = 2s;
constexpr std::size_t most_given_up = 256;
constexpr std::string_view one_job = "a connection carries one job at a time";

constexpr int cannot_run = 126;  // As a shell says of a command that it found.

bool is_sane(Duration grace) { return grace >= Duration::zero() && grace <= max_grace; }

bool is_sane_output(const std::string& path) {
  return path.empty() || (path.starts_with('/') && path.size() < PATH_MAX);
}

bool are_sane(const std::vector<SharedLog>& logs) {
  return logs.size() <= 2 && std::ranges::all_of(logs, [](const SharedLog& log) {
           return (log.descriptor == STDOUT_FILENO || log.descriptor == STDERR_FILENO) &&
                  is_sane_output(log.status.path);
         });
}

void set_variable(std::vector<std::string>& environment, const std::string& name, std::uint32_t value) {
  std::erase_if(environment, [&](const std::string& variable) { return variable.starts_with(name + '='); });
  environment.push_back(fmt::format("{}={}", name, value));
}

std::string output_of(JobId job, const StartJob& request) {
  if (!request.output.empty()) return request.output;
  return std::filesystem::path(physical_directory(request.launch)) / fmt::format("vp-{}.out", job.number);
}

// Other machines may know the directory only by the path with links.
std::string as_named(const std::string& output, const client::Launch& launch) {
  const std::string inside = physical_directory(launch) + '/';
  if (inside == launch.directory + '/' || !output.starts_with(inside)) return {};
  return std::filesystem::path(launch.directory) / output.substr(inside.size());
}

constexpr std::size_t most_waits_per_user = 4096;

template <class Request>
void fail_to_find(const ClientCall<Request>& call, Error error) {
  call.fail(error, error == Error::no_such_process ? "no such job" : "");
}

void add_progress(JobRow& row, const progress::Collector::Summaries* summaries) {
  if (summaries != nullptr || row.record.ended) row.activity.emplace();
  if (summaries == nullptr) row.record.progress.ensure().is_in_doubt = true;
  if (summaries == nullptr || !summaries->contains(row.record.id)) return;
  const progress::Summary& summary = summaries->at(row.record.id);
  summary.apply_to(row.record);
  row.record.progress->is_in_doubt |= summary.lacks_a_dead_node(*row.record.progress);
  if (row.record.ended) {
    row.record.progress->is_in_doubt |= summary.awaits_reports;
    return;
  }
  row.activity = summary.activity;
  if (row.waiting_for.empty()) row.waiting_for = summary.hindrance;
}

void add_queue_wait(JobRow& row, const std::optional<QueueWaits::Reasons>& reasons) {
  if (!row.waiting_for.empty() || !row.activity || row.activity->queued == 0) return;
  if (!reasons) row.waiting_for = "the coordinator that grants room, which is not answering";
  if (reasons && reasons->contains(row.record.id)) row.waiting_for = reasons->at(row.record.id);
}

void add_stall(JobRow& row, const Stalls::Table& stalls) {
  const auto stall = stalls.find(row.record.id);
  if (row.record.ended || stall == stalls.end()) return;
  row.waiting_for += (row.waiting_for.empty() ? "" : "; ") + stall->second.describe();
}

// The record of such a hang-up has no notice, since a client that has exited misses nothing.
bool was_taken_for_exited(const JobRecord& job) {
  return job.client.is_detached() && job.kill_after && !job.background && job.notices.exit_code(0) == 0;
}

std::optional<Failure> objection_to_account(const Caller& caller, bool is_operator, std::string_view name,
                                            const View& view) {
  const room::Shares shares = room::shares_in(view);
  const auto share = shares.find(name);
  if (share == shares.end())
    return Failure{Error::refused,
                   fmt::format("the farm has no account '{:.40}'; 'vp share' lists those it has", name)};
  const std::optional<std::uint32_t> group = share->second.group;
  if (!group || is_operator || caller.gid == group || std::ranges::count(caller.groups, *group) != 0)
    return std::nullopt;
  return Failure{
      Error::not_permitted,
      fmt::format("only members of group {} may use the account '{}'; see 'vp share'", *group, name)};
}

std::string describe_rerun(const JobRecord& ended, std::uint32_t attempt) {
  if (ended.has_not_begun() && !ended.is_being_resumed())
    return fmt::format("it takes the place of job {}, whose node was lost while that was queued",
                       ended.id.number);
  const std::string_view cause = ended.is_being_resumed() ? "it resumes"
                                 : ended.status == Status::node_failure()
                                     ? "node failure killed the first process of"
                                     : "work was lost in";
  return fmt::format("this is attempt {}: {} job {}", attempt, cause, ended.id.number);
}

NodeSet nodes_passed_over(const JobRecord& job, const View& view) {
  std::set<std::string_view> machines;
  for (const Notice& notice : job.notices.all()) {
    if (!notice.text.starts_with(machine_passed_over)) continue;
    for (const Member& member : view.members) {
      if (std::ranges::binary_search(notice.nodes, member.node)) machines.insert(member.machine);
    }
  }
  NodeSet nodes;
  for (const Member& member : view.members)
    nodes.set(number_of(member.node), machines.contains(member.machine));
  return nodes;
}

// A node on each of some machines that could keep the job's script.
std::vector<NodeId> seats_for(JobId job, const View& view) {
  constexpr std::size_t most = 16;
  std::set<std::string_view> machines;
  std::vector<NodeId> seats, chosen;
  for (const Member& member : view.members) {
    if (member.is_open() && !member.capacity.is_transient && machines.insert(member.machine).second)
      seats.push_back(member.node);
  }
  std::ranges::sample(seats, std::back_inserter(chosen), most, std::mt19937(job.number));
  return chosen;
}

std::string why_it_cannot_start(NodeId here, const std::string& reason) {
  return fmt::format("node {} takes no work, and the job cannot leave it: {}", number_of(here),
                     reason.empty() ? "no other node takes work now" : reason);
}

constexpr const char* too_long_to_keep =
    "the script and environment are too long to keep for --retry: put the script in a file";

JobPlan plan_first_attempt(const Session& session, StartJob request, const ProgramNeeds& usual_needs) {
  JobPlan plan{session.caller(), std::move(request), "", usual_needs};
  plan.was_operator = session.is_operator();
  plan.begun_by = session.caller().uid;
  const std::optional<std::string>& script = plan.request.launch.script;
  if (plan.request.has_attempts() && script) plan.script_copy = shell::name_of_copy("script", *script);
  const std::string& input = plan.request.launch.input;
  if (!input.empty()) plan.input_copy = shell::name_of_copy("input", input);
  return plan;
}

Gate::Entrant entrant_after(const JobRecord& last, const JobPlan& next) {
  return {last.is_being_resumed() ? Gate::Entrant::Kind::resumed : Gate::Entrant::Kind::automatic,
          next.caller.uid,
          {next.caller.gid, next.caller.groups},
          next.request.command,
          next.request.launch.directory,
          &last};
}

// Since the backup it may have finished or been killed, and later work may be in its files.
std::optional<Gate::Bar> bar_after_restore(const Roster& roster, const Gate::Entrant& entrant) {
  if (entrant.record == nullptr || !entrant.record->is_from_backup(restored_in(roster.view())))
    return std::nullopt;
  return Gate::Bar{
      entrant.record->background
          ? "etcd has been restored since it was asked for. If it is still wanted, use 'vp resume'"
          : "etcd has been restored since it was asked for",
      true};
}

// A node that is kept from work by its mounts may lack the farm's `scratch`.
Incarnation choose_keeper_of_scratch(Node& node) {
  const Roster& roster = node.roster();
  const Member& self = *roster.find(roster.here());
  const NodeId peer =
      !self.takes_work && self.is_meant_to_work() ? node.balance().placer().next_peer() : no_node;
  return peer != no_node ? roster.incarnation_of(peer) : roster.self();
}

Steering::Order first_order(const Session& session, const StartJob& request) {
  return {session.caller().uid, session.is_operator(), {.priority = request.priority}};
}

void give_job(Session& session, const JobRecord& job, std::uint64_t client) {
  session.own_job = job.id;
  session.own_job_may_overlap = job.background ? job.may_overlap : !job.overlapped.empty();
  session.owner_of_own_job = job.uid;
  if (session.job_ticket && (session.has_passport || session.is_remote()))
    session.announce(session.job_ticket(job.id, client));
}

}  // namespace

template <class Request>
void JobService::serve(Sessions& sessions,
                       void (JobService::*handler)(Session&, Request, const ClientCall<Request>&)) {
  sessions.on<Request>(std::bind_front(handler, this));
}

JobService::JobService(Sessions& sessions, Ledger& ledger, Streams& streams, ShellHost& shell,
                       ScratchFolders& scratch, HostFacts host)
    : node_(sessions.node()),
      ledger_(ledger),
      streams_(streams),
      shell_(shell),
      scratch_(scratch),
      host_(std::move(host)),
      interrupts_(node_.roster(), node_.timers(), node_.kernel(), ledger),
      stalls_(node_.roster(), node_.timers(), node_.post()),
      clients_(sessions, ledger, streams, interrupts_, scratch, stalls_),
      send_off_(node_.roster(), node_.kernel(), [this] { return node_.balance().placer().next_peer(); }),
      reruns_(node_.roster(), node_.timers(), node_.kernel(), ledger,
              std::bind_front(&JobService::run_again, this)),
      reporter_(node_.roster(), node_.timers(), node_.post(), node_.kernel(), node_.room()),
      collector_(node_.roster(), node_.timers(), node_.post(), node_.barrier().musters(), ledger) {
  serve(sessions, &JobService::may_start);
  serve(sessions, &JobService::judge_start);
  serve(sessions, &JobService::start);
  serve(sessions, &JobService::settle_start);
  serve(sessions, &JobService::may_overlap);
  sessions.limit_each_user<MayOverlap>(most_waits_per_user);
  serve(sessions, &JobService::report_result);
  sessions.limit_each_user<ReportResult>(most_waits_per_user);
  gate_.add(std::bind_front(&JobService::bar_for_want_of_node, this));
  gate_.add(std::bind_front(bar_after_restore, std::cref(node_.roster())));
  gate_.add(std::bind_front(&PresentRights::bar_to_queued, &rights_));
  serve(sessions, &JobService::find_latest);
  sessions.limit_each_user<FindLatestAttempt>(most_waits_per_user);
  serve(sessions, &JobService::confirm_control);
  sessions.limit_each_user<ConfirmJobControl>(most_waits_per_user);
  serve(sessions, &JobService::attach);
  serve(sessions, &JobService::resume);
  serve(sessions, &JobService::interrupt);
  serve(sessions, &JobService::explain_job);
  serve(sessions, &JobService::wait);
  sessions.limit_each_user<WaitJob>(most_waits_per_user);
  serve(sessions, &JobService::list);
  serve(sessions, &JobService::resume_ended);
  sessions.limit_each_user<RunJobAgain>(most_waits_per_user);
  serve(sessions, &JobService::steer);
  sessions.limit_each_user<SteerJob>(most_waits_per_user);
  add_listener(node_.kernel().hooks().leader_exited,
               [this](const LeaderExit& exit) { streams_.leader_exited(exit); });
  ledger.on_store_full([this] {
    Notices warning;
    warning.add({.text = Ledger::store_is_full, .forbids_success = false});
    for (const auto& [starter, start] : starting_) start.call.send(warning);
    clients_.warn_all(warning);
  });
  node_.kernel().hooks().first_group_stops = std::bind_front(&Streams::first_group_stops, &streams_);
}

void JobService::provide(ProgramNeeds needs, std::string folder_of_need, const net::Farm& farm) {
  usual_needs_ = std::move(needs);
  folder_of_need_ = std::move(folder_of_need);
  farm_ = farm;
}

// When a deadline is at hand, clients that are still here go on as they would after this node's failure.
std::string_view JobService::unfinished_duty(bool is_late) const {
  if (!is_late && clients_.is_needed()) return "its clients to go to other nodes";
  if (is_late ? interrupts_.has_unrecorded_grace() : interrupts_.graces_running() != 0)
    return "the grace of a job that was interrupted through it";
  if (expects_start()) return "a client that is about to start a job";
  return reporter_.is_flushed() ? "" : "its jobs' progress to be reported";
}

std::optional<std::string> JobService::reason_to_start_elsewhere() {
  const auto here = number_of(node_.roster().here());
  if (node_.roster().is_draining(node_.roster().here())) return fmt::format("node {} is draining", here);
  if (!node_.kernel().is_ready()) return fmt::format("node {} is starting", here);
  if (!takes_work() && node_.balance().placer().next_peer() == no_node)
    return fmt::format("node {} takes no work, and no other does now", here);
  return std::nullopt;
}

// A drain waits for the request that follows, since its client could not tell what became of it.
void JobService::may_start(Session& session, MayStart request, const ClientCall<MayStart>& call) {
  if (node_.roster().is_draining(node_.roster().here()))
    return call.fail(Error::unavailable, *reason_to_start_elsewhere());
  if (ledger_.is_store_full()) return call.fail(Error::refused, Ledger::store_is_full);
  const bool is_from_afar = session.is_remote() && request.host != host_.name;
  if (const auto objection = object_to_path(request.output, request.host, host_, is_from_afar))
    return call.fail(Error::refused, *objection);
  starts_expected_ = expects_start() ? starts_expected_ + 1 : 1;
  starts_expected_until_ = node_.timers().now() + start_patience;
  call.reply();
}

std::optional<Failure> JobService::objection_to_terms(const Session& session, const StartJob& request) {
  if (const auto objection = steering_.objection_to(first_order(session, request)))
    return Failure{objection->error, objection->reason};
  return objection_to_account(session.caller(), session.is_operator(), room::account_name(request.account),
                              node_.roster().view());
}

void JobService::judge_start(Session& session, client::JudgeStart request,
                             const ClientCall<client::JudgeStart>& call) {
  const JobPlan plan = plan_first_attempt(session, std::move(request.start), usual_needs_);
  const StartJob& start = plan.request;
  std::optional<Failure> objection = objection_to_terms(session, start);
  if (!objection) objection = objection_to_starting(session, session.caller().uid);
  if (objection) return call.fail(objection->error, objection->message);
  if (const auto reason = reason_to_start_elsewhere()) return call.fail(Error::unavailable, *reason);
  const bool is_from_afar = session.is_remote() && start.launch.host != host_.name;
  if (const auto reason = object_to_paths(start.launch, host_, is_from_afar))
    return call.fail(Error::refused, *reason);
  if (const std::string tie = reason_to_start_here(start.launch, host_); !tie.empty() && !takes_work())
    return call.fail(Error::refused, why_it_cannot_start(node_.roster().here(), tie));
  if (start.has_attempts() && encode_stored_plan(plan).size() > JobRecord::max_plan)
    return call.fail(Error::refused, too_long_to_keep);
  call.reply();
}

void JobService::start(Session& session, StartJob request, const ClientCall<StartJob>& call) {
  if (starts_expected_ != 0) --starts_expected_;
  if (request.follows) return start_next_attempt(session, std::move(request), call);
  start_through_gate(node_.timers().now() + patience_at_gate, session, std::move(request), call);
}

void JobService::start_through_gate(Instant until, Session& session, StartJob request,
                                    const ClientCall<StartJob>& call) {
  const Caller& user = session.caller();
  const std::optional<Gate::Bar> bar = gate_.ask({Gate::Entrant::Kind::submitted,
                                                  user.uid,
                                                  {user.gid, user.groups},
                                                  request.command,
                                                  request.launch.directory});
  if (!bar) return start_first_attempt(session, std::move(request), call);
  if (bar->is_final) return call.fail(Error::refused, bar->reason);
  if (node_.timers().now() > until)
    return call.fail(Error::refused, "it would have to wait for " + bar->reason);
  second_looks_.emplace_back([=, this, &session] {
    if (call.is_open()) start_through_gate(until, session, request, call);  // Or `session` may be gone.
  });
  second_look_timer_.set_within(pause_at_gate);
}

// A client tries another node by itself. A drain moves a queued job, or else waits for it.
std::optional<Gate::Bar> JobService::bar_for_want_of_node(const Gate::Entrant& entrant) {
  const bool is_queued = entrant.kind == Gate::Entrant::Kind::queued;
  if (entrant.record == nullptr || !entrant.record->background) return std::nullopt;
  const Roster& roster = node_.roster();
  if (is_queued ? roster.find(roster.here())->takes_work : roster.is_open(roster.here())) return std::nullopt;
  const NodeId peer = node_.balance().placer().next_peer();
  if (peer == no_node) return Gate::Bar{"a node that takes work"};
  if (!is_queued) return std::nullopt;  // It is sent off before it runs.
  node_.kernel().migrate(root_uid, leader_of(entrant.record->id), peer, [](const MoveResult&) {});
  return Gate::Bar{
      fmt::format("node {} to take work again, or the job to leave it", number_of(roster.here()))};
}

void JobService::start_first_attempt(Session& session, StartJob request, const ClientCall<StartJob>& call) {
  const bool is_from_afar = session.is_remote() && request.launch.host != host_.name;
  if (const auto objection = objection_to_terms(session, request))
    return call.fail(objection->error, objection->message);
  if (request.account == room::default_account) request.account.clear();
  JobPlan plan = plan_first_attempt(session, std::move(request), usual_needs_);
  plan.settings.apply(first_order(session, plan.request).change, 1);
  plan.ticket_stamp = stamp_for_job_of(session, node_.kernel(), node_.roster());
  plan.submitted_on = session.is_remote() || !takes_work() ? "" : node_.roster().machine();
  start_planned(session, std::move(plan), is_from_afar, call);
}

// A client that did not wait for this could harm only its own job.
void JobService::may_overlap(Session& session, MayOverlap request, const ClientCall<MayOverlap>& call) {
  ledger_.get(request.job, ledger_patience,
              [this, call, caller = session.caller()](const Result<JobRecord>& job) {
                if (!job) return fail_to_find(call, job.error());
                if (!caller.may_control(job->uid)) return call.fail(Error::not_permitted);
                if (!job->may_overlap || job->background || job->ended || !job->is_lost_with_retries())
                  return call.fail(Error::refused);
                if (job->is_stopped()) return call.reply(false);
                reruns_.sweep_for_overlap(*job, [call](bool is_swept) { call.reply(is_swept); });
              });
}

// Only the job's last client may ask, and it never asks twice, so the job gets one successor.
void JobService::start_next_attempt(Session& session, StartJob request, const ClientCall<StartJob>& call) {
  const auto [job, last_token] = *request.follows;
  ledger_.get_with_plan(
      job, ledger_patience, [=, this, &session, token = last_token](Result<JobRecord> lost) {
        if (!call.is_open()) return;  // `session` may be gone.
        if (!lost) return fail_to_find(call, lost.error());
        if (!session.caller().may_control(lost->uid)) return call.fail(Error::not_permitted);
        if (lost->background || (!lost->ended && !lost->may_overlap) || !lost->is_lost_with_retries() ||
            ClientToken{lost->client.session} != token)
          return call.fail(Error::refused, "its last attempt has been killed, or was another client's");
        if (lost->is_stopped()) return call.fail(Error::unavailable, "its last attempt has been stopped");
        auto plan = plan_next_attempt(*lost);
        if (!plan) return call.fail(Error::refused, plan.error());
        std::optional<Gate::Bar> bar;
        if (session.caller().uid == plan->caller.uid) {
          keep_only_groups_of(session.caller(), plan->caller);
          const auto objection = objection_to_account(
              plan->caller, session.is_operator(), room::account_name(lost->account), node_.roster().view());
          if (objection && objection->error == Error::not_permitted) bar = {objection->message, true};
        }
        if (!bar) bar = gate_.ask(entrant_after(*lost, *plan));
        if (bar && bar->is_final) {
          lost->drop_secrets();
          lost->notices.add({std::string(cannot_run_again) + bar->reason, true});
          lost->call_off_rerun();
          ledger_.amend(*lost);
          return call.fail(Error::refused, bar->reason);
        }
        if (bar) {
          second_looks_.emplace_back([=, this, &session] {
            if (call.is_open()) start_next_attempt(session, request, call);
          });
          return second_look_timer_.set_within(pause_at_gate);
        }
        StartJob& next = plan->request;
        next.client = request.client;
        next.layout = request.layout;
        next.logs = request.logs;
        next.follows = request.follows;
        next.checks_result = request.checks_result;
        next.has_terminal = request.has_terminal;
        const bool is_from_afar = (session.is_remote() || request.launch.host != next.launch.host) &&
                                  next.launch.host != host_.name;
        plan->home.clear();
        plan->overlapped = reruns_.unfinished_attempts(*lost);
        if (const std::optional<JobId> successor =
                start_planned(session, std::move(*plan), is_from_afar, call)) {
          lost->drop_secrets();
          lost->note_successor(*successor);
          ledger_.amend(*lost, [this, id = lost->id, successor] { steering_.pass_on(id, *successor); });
        }
      });
}

// Invariant: once a client has been given up, no attempt of its runs. The status was final if that was stored
// before the successor was. So we store the successor, and then read.
void JobService::begin_unless_given_up(JobId lost, JobId next, const std::string& tie) {
  const auto decide = [=, this](const Result<JobRecord>& last) {
    if (!last || !last->is_client_given_up) return begin(next, tie);
    RARE("a client asks for the next attempt as it is given up");
    node_.kernel().add_notice(next, {"the job is not run again, since its client was away for too long"});
    node_.kernel().cancel_start(next, Status::exited(last->exit_code()));
  };
  ledger_.amend({.id = lost, .successor = next}, [=, this] { ledger_.await_client(lost, {}, decide); });
}

void JobService::report_result(Session& session, ReportResult request, const ClientCall<ReportResult>& call) {
  ledger_.get(request.job, ledger_patience, [=, this, caller = session.caller()](Result<JobRecord> job) {
    if (!job) return fail_to_find(call, job.error());
    if (!caller.may_control(job->uid)) return call.fail(Error::not_permitted);
    if (!job->ended) return call.fail(Error::refused, "it has not ended");
    if (job->result_check != ResultCheck::due) return call.reply(job->exit_code());
    job->result_check = ResultCheck::done;
    if (request.has_repeats) job->notices.add({"its client's stdout holds a lost attempt's output as well"});
    ledger_.amend(*job, [call, code = job->exit_code()] { call.reply(code); });
  });
}

std::optional<Failure> JobService::objection_to_starting(const Session& session, Uid user) {
  if (const auto ban = session.restrictions.ban ? session.restrictions.ban() : std::nullopt)
    return Failure{Error::refused, *ban};
  if (auto objection = objection_of_revocation(session, node_.kernel(), node_.roster())) return objection;
  if (ledger_.is_store_full()) return Failure{Error::refused, Ledger::store_is_full};
  const Excess excess = ledger_.excess_of(user);
  if (excess == Excess::written) return Failure{Error::unavailable, std::string(AttachedClients::too_fast)};
  if (excess == Excess::none) return std::nullopt;
  return Failure{Error::refused,
                 "your unfinished jobs have all the room in the cluster's records that one user may; "
                 "those with --detach or --retry take most, since their environment is kept"};
}

// Gives the job, unless the call has failed.
std::optional<JobId> JobService::start_planned(Session& session, JobPlan plan, bool is_from_afar,
                                               const ClientCall<StartJob>& call) {
  const auto fail = [&call](Error error, std::string message = {}) {
    call.fail(error, std::move(message));
    return std::nullopt;
  };
  const StartJob& request = plan.request;
  if (request.place > PlacePolicy::here || request.launch.arguments.empty() ||
      !request.launch.directory.starts_with('/') || !is_sane(request.grace) ||
      !is_sane_output(request.output) || request.launch.directory.size() >= PATH_MAX ||
      request.label.size() > JobRecord::max_name || request.launch.input.size() > Launch::longest_input ||
      !are_sane(request.logs) || request.after.size() > (request.detached ? Prerequisite::most : 0)) {
    return fail(Error::invalid);
  }
  if (clients_.is_attached(session)) return fail(Error::invalid, std::string(one_job));
  if (const auto objection = objection_to_starting(session, plan.caller.uid))
    return fail(objection->error, objection->message);
  if (const auto reason = reason_to_start_elsewhere()) return fail(Error::unavailable, *reason);

  const Starter starter{session.caller().uid, request.client};
  if (std::ranges::count(given_up_, starter) != 0) return fail(Error::refused, "its client has given it up");
  auto job = create(plan, is_from_afar);
  if (!job) return fail(job.error().error, job.error().message);
  const std::string tie = job->output_host.empty() || !host_.places.has_farms_tmp
                              ? reason_to_start_here(request.launch, host_)
                              : "its output is " + job->output;
  if (request.detached) {
    const Attached attached{job->id, request.grace, job->output};
    job->client.session = static_cast<std::uint64_t>(request.client);
    starting_.try_emplace(starter, Starting{call});
    open(*job, std::nullopt,
         [=, this, place = request.place] { begin_detached(attached, starter, place, tie, call); });
    return job->id;
  }
  JobRecord record = open(*job, AttachedClients::attacher(session, request.client),
                          [this, tie, id = job->id, follows = request.follows] {
                            follows ? begin_unless_given_up(follows->first, id, tie) : begin(id, tie);
                          });
  record.drop_secrets();
  give_job(session, record, static_cast<std::uint64_t>(request.client));
  clients_.attach(session, record, call.as<AttachJob>());
  // A client that may run the job again must count what is written, to take it back.
  if (record.retries == 0) clients_.offer_outputs(session, request.layout);
  return job->id;
}

// Starts the first process, held back, and gives the record that must be opened in this turn.
tl::expected<JobRecord, Failure> JobService::create(JobPlan plan, bool is_from_afar,
                                                    const std::string& earlier_output) {
  const Caller& caller = plan.caller;
  StartJob& request = plan.request;
  if (const auto objection = object_to_paths(request.launch, host_, is_from_afar))
    return failure(Error::refused, *objection);
  const std::vector<std::string> names_in_tmp = take_names_in_tmp(request.launch, host_);
  if (plan.home.empty()) plan.has_jury = host_.places.has_farms_tmp && (is_from_afar || !takes_work());
  JobRecord job{.uid = caller.uid,
                .command = request.command,
                .started = ledger_.options().wall_clock(),
                .grace = std::chrono::ceil<WallTime>(request.grace),
                .name = request.label,
                .retries = request.retries,
                .account = request.account,
                .settings = plan.settings,
                .programs = plan.programs,
                .allows_loss = request.allows_loss};
  job.may_overlap = request.may_overlap && request.has_attempts();
  job.overlapped = plan.overlapped;
  job.counts_losses = request.has_retry_option || request.retries > 0 || !request.needs.empty();
  job.begun_by = plan.begun_by;
  if (request.follows && request.checks_result) job.result_check = ResultCheck::due;
  const bool copies_script = plan.lacks_script();
  if (copies_script) job.script_copy.ensure();
  if (plan.has_jury) plan.model_log_since_ns = 0;  // A client may run it again through another node.
  job.model_log = plan.model_log;
  if (plan.model_log_since_ns == 0 && request.has_attempts() && streams_.are_machines_apart() &&
      !plan.has_jury)
    plan.model_log_since_ns = Duration(job.started).count();
  if (!request.after.empty()) job.after = request.after;
  const bool has_input = request.detached && !(request.launch.input.empty() && plan.input_copy.empty());
  if (request.has_attempts() || request.detached) {
    // On a farm with no scratch folder, the job's directory is all that is known to be shared.
    if (plan.receipts.empty())
      plan.receipts = scratch_.choose_for_receipts(streams_.are_machines_apart() ? request.launch.directory
                                                                                 : host_.places.disk());
    job.receipts = JobScratch{plan.receipts, caller.gid, caller.groups};
    JobPlan kept = plan;
    if (!request.has_attempts())
      kept.request.launch.script.reset();  // Only `vp resume` can follow, and reads it anew.
    if (kept.home.empty()) kept.home = node_.roster().machine();
    if (std::string submitted = encode_submitted(kept); !submitted.empty())
      job.submitted = std::move(submitted);
    job.plan = encode_stored_plan(std::move(kept));
    if (job.plan.size() <= JobRecord::max_plan) {
      job.attempt = request.attempt;
    } else if (request.has_attempts()) {
      return failure(Error::refused, too_long_to_keep);
    } else {
      job.plan.clear();
    }
  }
  const bool has_prologue = request.detached || is_from_afar || !takes_work();
  Briefing briefing = take_briefing(request.launch, has_prologue);
  // The file may change as soon as a detached job's caller has its ID, or between two attempts.
  if (has_prologue && !request.detached && !request.has_attempts()) briefing.script.reset();
  if (!plan.script_copy.empty() &&
      (!request.launch.script || request.launch.script->size() > longest_stored_script))
    briefing.script_copy = plan.receipts + '/' + plan.script_copy;
  briefing.heeds_first_line = plan.heeds_first_line || request.launch.heeds_first_line;
  if (has_input) {
    briefing.input = std::move(request.launch.input);
    briefing.input_copy =
        plan.receipts + '/' +
        (plan.input_copy.empty() ? shell::name_of_copy("input", briefing.input) : plan.input_copy);
  }
  briefing.takes_namesake = plan.was_resumed;
  if (plan.was_resumed) {
    NamedFiles& files = briefing.resumed_files.ensure() = request.launch.named_files;
    if (!plan.script_copy.empty()) std::erase(files.paths, files.program);
    briefing.is_resumed_by_other = plan.is_resumed_by_other;
  }
  briefing.plain_path = request.plain_path;
  if (streams_.are_machines_apart()) briefing.logs = std::move(request.logs);
  if (request.detached) request.layout.kinds[STDIN_FILENO] = ClientLayout::Kind::null;
  const SignalMask ignored = take_number(request.launch, ignored_signals_variable);
  if (request.has_attempts()) set_variable(request.launch.environment, "VP_ATTEMPT", request.attempt);
  room::Parsed<ProgramNeeds> needs = room::parse_program_needs(request.needs);
  if (!needs) return failure(Error::invalid, needs.error());
  needs->insert(plan.usual_needs.begin(), plan.usual_needs.end());
  const bool has_added_to_path = add_to_path(request.launch.environment, folder_of_need_);
  net::name_farm_in(request.launch.environment, farm_);
  const bool has_default_output = request.output.empty();
  if (!earlier_output.empty()) request.output = earlier_output;
  if (has_prologue)
    add_prologue(request, {has_default_output, has_input || request.launch.lacks_input, plan.awaits_directory,
                           copies_script, plan.other_seats});

  const Job owner{.uid = caller.uid,
                  .gid = caller.gid,
                  .groups = caller.groups,
                  .place = request.place,
                  .needs = std::move(*needs),
                  .has_terminal = request.has_terminal ||
                                  std::ranges::count(request.layout.kinds, ClientLayout::Kind::terminal) != 0,
                  .home = plan.home,
                  .began_ns = Duration(job.started).count(),
                  .is_detached = request.detached,
                  .tmpdir = scratch_.choose(),
                  .clients_files = streams_.are_machines_apart() ? request.layout.output_files
                                                                 : ClientLayout{}.output_files,
                  .has_result = request.layout.kinds[STDOUT_FILENO] == ClientLayout::Kind::result,
                  .attempt = request.has_attempts() ? job.attempt : 0,
                  .is_automatic = !plan.begun_by,
                  .receipts = job.attempt != 0 ? plan.receipts : "",
                  .redos = plan.redos,
                  .added_to_path = has_added_to_path ? folder_of_need_ : "",
                  .account = request.account,
                  .earlier_programs = plan.programs,
                  .submitted_on = plan.submitted_on.value_or(plan.home),
                  .has_jury = plan.has_jury,
                  .may_overlap = job.may_overlap,
                  .overlapped = job.overlapped,
                  .ticket_stamp = plan.ticket_stamp,
                  .model_log_since_ns = plan.model_log_since_ns,
                  .model_log = plan.model_log,
                  .submitted = as_submitted(request.launch, host_)};
  std::vector<std::string>& environment = request.launch.environment;
  if (!owner.tmpdir.empty() || host_.places.has_farms_tmp)
    std::erase_if(environment, [](const std::string& variable) { return variable.starts_with("TMPDIR="); });
  if (host_.places.has_farms_tmp) std::erase_if(environment, names_clients_tmp);
  if (host_.places.has_farms_tmp) replace_runtime_folder(environment, owner.tmpdir);
  if (!owner.tmpdir.empty()) {
    environment.push_back("TMPDIR=" + owner.tmpdir);
    job.scratch = JobScratch{owner.tmpdir, owner.gid, owner.groups, choose_keeper_of_scratch(node_)};
  }
  Program program{.arguments = std::move(request.launch.arguments),
                  .environment = std::move(request.launch.environment),
                  .directory = request.launch.directory,
                  .umask = request.launch.umask & 0777,
                  .limits = limits_unlike_own(request.launch.limits),
                  .niceness = std::clamp(request.launch.niceness, 0, 19),
                  .descriptors = streams_.client_descriptors(request.layout, owner)};
  const Result<Vproc*> leader =
      node_.kernel().start_job(owner, shell_.start_briefed(std::move(program), briefing));
  if (!leader) return failure(leader.error());
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((ignored & bit_of(signal)) != 0) (*leader)->set_disposition(signal, Disposition::ignored);
  }
  if (std::string file = local_file_given(request.launch, host_); !file.empty())
    Kernel::change_ties(**leader).add(Thing::at(std::move(file)), {.owner = (*leader)->pid()},
                                      (*leader)->memory());

  job.id = (*leader)->job().id;
  on_started(job.id);
  (request.detached ? job.output : job.spare_output) = output_of(job.id, request);
  if (std::string named = as_named(job.output, request.launch); !named.empty())
    job.output_as_named = std::move(named);
  if (request.detached)
    job.output_host = owner_of_output(request.real_output.empty() ? job.output : request.real_output,
                                      request.launch, owner, host_);
  // Invariant: a job that has done anything is listed. Were it to run at once, this node could die with the
  // only record of a job that has shown its ID and has children elsewhere.
  node_.kernel().hold_back(job.id);
  if (host_.can_see_farms_tmp) scratch_.warn_of_twins((*leader)->job(), request.launch.host, names_in_tmp);
  // Starting a process takes milliseconds, so it waits for the next turn, by when the record is on its way.
  if (has_prologue && takes_work() && !job.after)
    node_.submit([this, owner = (*leader)->job()] { start_agent_(owner); });
  return job;
}

JobRecord JobService::open(const JobRecord& job, std::optional<Attacher> client,
                           std::function<void()> prepared) {
  const JobRecord brief{.id = job.id, .uid = job.uid, .scratch = job.scratch};
  const Vproc* leader = node_.kernel().find(leader_of(job.id));
  INVARIANT(leader != nullptr, "a job's record is opened in a later turn than its first process began");
  return ledger_.open(job, client, [this, brief, owner = leader->job(), prepared = std::move(prepared)] {
    scratch_.make(brief, owner, [this, id = brief.id, prepared] { scratch_.await_twins(id, prepared); });
  });
}

tl::expected<JobId, Reruns::Refusal> JobService::run_again(const JobRecord& ended) {
  if (!rights_.are_known(ended)) return tl::unexpected(Reruns::Refusal{Error::unavailable});
  auto plan = plan_next_attempt(ended);
  if (!plan) return tl::unexpected(Reruns::Refusal{Error::refused, plan.error()});
  const PresentRights::Standing standing = rights_.bring_up_to_date(plan->caller, ended);
  if (standing.is_in_doubt)
    return tl::unexpected(Reruns::Refusal{Error::unavailable, "its user's account to be found"});
  if (standing.ban) return tl::unexpected(Reruns::Refusal{Error::refused, *standing.ban});
  const auto objection = objection_to_account(plan->caller, standing.is_operator,
                                              room::account_name(ended.account), node_.roster().view());
  if (objection && objection->error == Error::not_permitted)
    return tl::unexpected(Reruns::Refusal{Error::refused, objection->message});
  const bool is_former_operator =
      standing.has_ceased_to_be_operator || (plan->was_operator && !standing.is_operator);
  plan->was_operator |= standing.is_operator;
  // Two users' stamps have nothing in common.
  if (ended.is_being_resumed() && plan->is_resumed_by_other && plan->ticket_stamp)
    plan->ticket_stamp = latest_revocation(node_.roster().view(), ended.uid).stamp;
  if (ended.is_being_resumed() && is_former_operator && plan->settings.priority.value > 0)
    plan->settings.apply({.priority = 0}, steering_.next_revision(ended));
  plan->overlapped = reruns_.unfinished_attempts(ended);
  if (const std::optional<Gate::Bar> bar = gate_.ask(entrant_after(ended, *plan)))
    return tl::unexpected(Reruns::Refusal{bar->is_final ? Error::refused : Error::unavailable, bar->reason});
  const StartJob& request = plan->request;
  const Roster& roster = node_.roster();
  // A job whose first process is tied to its machine must begin there. One that only uses `local_places` goes
  // home by itself.
  const std::string& home = plan->submitted_on.value_or("").empty() ? plan->home : *plan->submitted_on;
  const bool is_from_afar = home != roster.machine() || roster.find(roster.here())->capacity.awaits_folders;
  const std::string output = ties::normal_path(ended.output);
  const bool is_tied = is_from_afar && (object_to_paths(request.launch, host_, is_from_afar) ||
                                        (host_.places.ties(output) && !host_.places.is_at_home(output)));
  const NodeId at_home = is_tied ? roster.peer_on(home, ended.id.number) : no_node;
  if (is_tied && at_home == no_node)
    return tl::unexpected(Reruns::Refusal{Error::unavailable, "a node of its own machine that takes work"});
  if (!is_tied && streams_.are_machines_apart()) plan->other_seats = seats_for(ended.id, roster.view());
  auto job = create(*plan, /*is_from_afar=*/false, ended.output);
  if (!job) return tl::unexpected(Reruns::Refusal{job.error().error, job.error().message});
  if (!standing.account_seen_on.empty()) job->account_seen_on = standing.account_seen_on;
  std::set<std::string> due_redos =
      ended.is_being_resumed() ? frames::layers_of(ended.redos) : ended.unmet_redos();
  if (!due_redos.empty()) job->due_redos = std::move(due_redos);
  job->notices.add({.text = describe_rerun(ended, request.attempt), .forbids_success = false});
  if (ended.is_being_resumed() && ended.resumer.value_or(ended.uid) != ended.uid)
    job->notices.add(notice_of_operator(*ended.resumer, "resumed the job"));
  open(*job, std::nullopt, [this, id = job->id, at_home, unlike = nodes_passed_over(ended, roster.view())] {
    if (at_home == no_node) return begin_again(id, unlike);
    begin_again_on(id, at_home);
  });
  return job->id;
}

void JobService::resume_ended(Session& session, RunJobAgain request, const ClientCall<RunJobAgain>& call) {
  const Caller& caller = session.caller();
  Reruns::Resumer resumer{caller.uid,
                          {caller.gid, caller.groups},
                          session.is_operator(),
                          std::move(request.redos),
                          stamp_for_job_of(session, node_.kernel(), node_.roster())};
  if (const auto objection = objection_to_starting(session, caller.uid)) {
    const bool is_of_own_jobs =
        !ledger_.is_store_full() && !objection_of_revocation(session, node_.kernel(), node_.roster());
    if (!session.is_operator() || !is_of_own_jobs) return call.fail(objection->error, objection->message);
    resumer.ban = {objection->error, objection->message};
  }
  reruns_.resume(request.job, resumer, [call](const tl::expected<JobId, Reruns::Refusal>& next) {
    if (next) return call.reply(*next);
    if (next.error().reason.empty()) return fail_to_find(call, next.error().error);
    call.fail(next.error().error, next.error().reason);
  });
}

void JobService::steer(Session& session, SteerJob request, const ClientCall<SteerJob>& call) {
  const Steering::Order order{session.caller().uid, session.is_operator(), request.change, request.revision};
  steering_.steer(request.job, order, [this, call](const tl::expected<JobRecord, Steering::Refusal>& job) {
    if (!job) return call.fail(job.error().error, job.error().reason);
    call.reply({job->id, job->settings, steering_.next_revision(*job)});
  });
}

// If the job's model has gone, the machine of its first process stands in for that.
void JobService::begin_again(JobId job, const NodeSet& unlike_model) {
  send_off_.begin(job, unlike_model, [this, job](bool is_here, const std::string& reason) {
    if (!is_here) return;
    if (takes_work()) return node_.kernel().let_go(job);
    turn_back(job, reason);
  });
}

// The move is forced, since the job's paths would seem to tie it to this machine.
void JobService::begin_again_on(JobId job, NodeId node) {
  Kernel& kernel = node_.kernel();
  const auto unless_moved = [&kernel, job](const MoveResult& moved) {
    if (moved || moved.error().error == Error::no_such_process) return;
    kernel.add_notice(job, {"the job cannot be run again on its own machine: " + moved.error().reason});
    kernel.cancel_start(job, Status::exited(cannot_run));
  };
  kernel.let_move(job);
  kernel.migrate(root_uid, leader_of(job), node, unless_moved, /*force=*/true);
}

bool JobService::takes_work() const {
  const Member& self = *node_.roster().find(node_.roster().here());
  return self.takes_work && !self.capacity.is_transient;
}

void JobService::begin(JobId job, const std::string& tie) {
  if (takes_work()) return node_.kernel().let_go(job);
  if (!tie.empty()) {
    turn_back(job, tie);
    return;
  }
  send_off_.begin(job, {}, [this, job](bool is_here, const std::string& reason) {
    if (is_here) turn_back(job, reason);
  });
}

// The client hears of the job only once this node's death could not harm it.
void JobService::begin_detached(const Attached& job, Starter starter, PlacePolicy place,
                                const std::string& tie, const ClientCall<StartJob>& call) {
  const auto settled = [this, job, starter, call](bool is_here, const std::string& reason) {
    if (const auto start = starting_.extract(starter); start && start.mapped().question)
      start.mapped().question->reply(true);
    if (is_here && !takes_work()) return call.fail(Error::refused, turn_back(job.job, reason));
    if (is_here) node_.kernel().let_go(job.job);
    if (!reason.empty()) {
      Notices warning;
      warning.add({fmt::format("job {} depends on this machine, since {}", job.job.number, reason)});
      call.send(warning);
    }
    call.send(job);
    call.reply();
  };
  if (place == PlacePolicy::here && takes_work()) return settled(true, "");
  if (!tie.empty()) return settled(true, tie);
  send_off_.begin(job.job, {}, settled);
}

void JobService::settle_start(Session& session, SettleStart request, const ClientCall<SettleStart>& call) {
  if (request.node != node_.roster().here()) return call.reply(false);
  const Starter starter{session.caller().uid, request.client};
  if (const auto start = starting_.find(starter); start != starting_.end()) {
    if (const auto earlier = std::exchange(start->second.question, call)) earlier->fail(Error::unavailable);
    return;
  }
  given_up_.push_back(starter);
  if (given_up_.size() > most_given_up) given_up_.pop_front();
  call.reply(true);
}

// Ends a job that can run neither here nor elsewhere, and gives the reason for its user.
std::string JobService::turn_back(JobId job, const std::string& reason) {
  std::string why = why_it_cannot_start(node_.roster().here(), reason);
  node_.kernel().add_notice(job, {why, true});
  node_.kernel().cancel_start(job, Status::exited(cannot_run));
  return why;
}

void JobService::confirm_control(Session& session, ConfirmJobControl request,
                                 const ClientCall<ConfirmJobControl>& call) {
  const Uid caller = session.is_operator() ? root_uid : session.caller().uid;
  reruns_.stops().confirm(request.job, caller, request.is_stop, [call](Result<> stored) {
    if (stored) return call.reply();
    call.fail(stored.error(),
              "it has had the signal, but that is not stored yet, so a failure could undo it");
  });
}

void JobService::find_latest(Session&, FindLatestAttempt request, const ClientCall<FindLatestAttempt>& call) {
  reruns_.find_latest(request.job, ledger_patience, [call](const Result<JobRecord>& latest) {
    if (!latest) return fail_to_find(call, latest.error());
    call.reply(latest->id);
  });
}

void JobService::attach(Session& session, AttachJob request, const ClientCall<AttachJob>& call) {
  ledger_.get_to_attach(request.job, ledger_patience,
                        [this, &session, request, call](const Result<JobRecord>& job) {
                          if (!call.is_open()) return;  // `session` may be gone.
                          Attacher client = AttachedClients::attacher(session, request.client);
                          client.takes_over = job && job->client.session != client.session;
                          take_over(session, client, clients_.bring_up_to_date(job), call);
                        });
}

// The signals that follow are for the job only if it is still this client's. But Ctrl-C must not wait long
// for the ledger.
void JobService::resume(Session& session, ResumeJob request, const ClientCall<ResumeJob>& call) {
  const auto decide = [this, &session, request, call](const Result<JobRecord>& stored) {
    if (!call.is_open()) return;
    const Result<JobRecord> job = clients_.bring_up_to_date(stored);
    const bool is_anothers =
        job && !job->client.is_detached() && ClientToken{job->client.session} != request.client;
    if (is_anothers) return call.fail_and_dismiss({Error::refused, AttachedClients::taken_over});
    // A job's ticket gives no right to a job that has since lost its client, or to a later one with that ID.
    if (job && session.restrictions.resumable && ClientToken{job->client.session} != request.client)
      return call.fail_and_dismiss({Error::refused, *session.restrictions.lapse()});
    if (job && was_taken_for_exited(*job) && session.caller().may_control(job->uid)) {
      Notices loss;
      loss.add({"the job was hung up, and its later output lost, because its client's connection broke"});
      call.send(loss);
    }
    take_over(session, AttachedClients::attacher(session, request.client), job, call.as<AttachJob>());
  };
  session.hold_requests(true);
  ledger_.get_to_attach(request.job, longest_hold, [=, this, &session](const Result<JobRecord>& job) {
    if (!call.is_open()) return;
    session.hold_requests(false);
    if (job || !is_retryable(job.error())) return decide(job);
    ledger_.get_to_attach(request.job, ledger_patience, decide);
  });
}

void JobService::take_over(Session& session, const Attacher& client, const Result<JobRecord>& job,
                           const AttachedClients::JobCall& call) {
  if (!job) return fail_to_find(call, job.error());
  if (!session.caller().may_control(job->uid)) return call.fail(Error::not_permitted);
  if (job->ended) return AttachedClients::tell_end(*job, call);
  if (clients_.is_attached(session)) return call.fail(Error::invalid, std::string(one_job));
  if (ledger_.excess_of(job->uid) == Excess::written)
    return call.fail(Error::unavailable, AttachedClients::too_fast);
  give_job(session, *job, client.session);
  clients_.take_over(session, client, *job, call);
}

// The kill itself checks permission, so Ctrl-C waits for no word from the ledger.
void JobService::interrupt(Session& session, InterruptJob request, const ClientCall<InterruptJob>& call) {
  if (request.signal > max_signal || request.id.sequence == 0 || !is_sane(request.grace)) {
    return call.fail(Error::invalid);
  }
  const Caller& caller = session.caller();
  // A repeated ID is answered from memory, so the ID must name the job too.
  const RequestId id{request_named(caller.uid, request.id.caller, request.job.number).caller,
                     request.id.sequence};
  const auto send = [this, request, user = caller.uid](RequestId next, JobId attempt, JobKills::Done sent) {
    interrupts_.interrupt({next, attempt, user, request.signal, request.grace}, std::move(sent));
  };
  if (JobKills::ends_job(request.signal) && !clients_.has_job_without_retries(session, request.job))
    reruns_.kills().call_off(id, request.job, {.signal = request.signal, .uid = caller.uid}, send);
  send(id, request.job, [call](Result<> result) {
    if (result) {
      call.reply();
    } else {
      call.fail(result.error());
    }
  });
}

// A node that is cut off finds all others silent, and its signals die with it.
void JobService::explain_kill(const Session& session, JobId job, const ClientCall<ExplainJob>& call) {
  const auto explained = [=, this, caller = session.caller()](const std::string& silent) {
    if (silent.empty()) return call.reply(silent);
    ledger_.get(job, ledger_patience, [=, this](const Result<JobRecord>& record) {
      if (!record) return fail_to_find(call, record.error());
      if (!caller.may_control(record->uid)) return call.fail(Error::not_permitted);
      if (record->ended || record->kill_after) return call.reply(silent);
      ledger_.amend({.id = record->id, .kill_after = WallTime()}, [call, silent] { call.reply(silent); });
    });
  };
  explain_silence(node_.roster(), node_.kernel(), job, ExplainJob::patience, explained);
}

void JobService::explain_job(Session& session, ExplainJob request, const ClientCall<ExplainJob>& call) {
  if (!is_valid(request.job.origin())) return call.fail(Error::invalid);
  if (request.only_silence) return explain_kill(session, request.job, call);
  struct Causes {
    std::string delay, stall;
  };
  const auto causes = std::make_shared<Causes>();
  const auto one_less = after_all(2, [call, causes] { call.reply(causes->stall + causes->delay); });
  explain_delay(node_.roster(), node_.kernel(), request.job, ExplainJob::patience,
                [causes, one_less](std::string reason) {
                  causes->delay = std::move(reason);
                  one_less();
                });
  stalls_.list(ExplainJob::patience, [causes, one_less, job = request.job](const Stalls::Table& stalls) {
    if (const auto stall = stalls.find(job); stall != stalls.end() && !stall->second.is_for_client())
      causes->stall = stall->second.describe() + ", and for ";
    one_less();
  });
}

void JobService::wait(Session&, WaitJob request, const ClientCall<WaitJob>& call) {
  await_last_attempt(request.job, call);
}

void JobService::await_last_attempt(JobId job, const ClientCall<WaitJob>& call) {
  const auto cancel_with_call = [this, call](Ledger::Token question) {
    call.on_abandoned([this, question] { ledger_.cancel(question); });
  };
  const auto go_on = [this, call](Result<JobRecord> ended) {
    if (!ended) return fail_to_find(call, ended.error());
    if (ended->successor) return await_last_attempt(*ended->successor, call);
    tell_of_end(*ended, call, node_.timers().now() + patience_with_gateway);
  };
  cancel_with_call(ledger_.await_end(job, [=, this](Result<JobRecord> ended) {
    if (!ended || ended->is_settled()) return go_on(std::move(ended));
    cancel_with_call(ledger_.await_rerun(ended->id, go_on));
  }));
}

void JobService::tell_of_end(const JobRecord& job, const ClientCall<WaitJob>& call, Instant until) {
  if (!job.awaits_word_of_output() || !node_.roster().is_alive(job.client.node) ||
      node_.timers().now() > until)
    return scratch_.await_removal(job, [call, job] { call.reply(job); });
  second_looks_.emplace_back([=, this] {
    ledger_.get(job.id, ledger_patience, [=, this](const Result<JobRecord>& later) {
      if (call.is_open()) tell_of_end(later.value_or(job), call, until);
    });
  });
  second_look_timer_.set_within(20ms);
}

void JobService::list(Session& session, ListJobs request, const ClientCall<ListJobs>& call) {
  listings_.add(session.caller().uid, call, std::bind_front(&JobService::list_now, this, request, call));
}

void JobService::list_now(ListJobs request, const ClientCall<ListJobs>& call,
                          const std::function<void()>& done) {
  const auto on_list = [=, this](Result<JobPage> page) {
    if (page) return explain(std::move(*page), call, done);
    done();
    fail_to_find(call, page.error());
  };
  if (!request.job) return void(ledger_.list(request.from, ledger_patience, on_list));
  ledger_.get(*request.job, ledger_patience, [on_list](Result<JobRecord> job) {
    on_list(job.map([](const JobRecord& found) { return JobPage{{found}}; }));
  });
}

void JobService::explain(JobPage page, const ClientCall<ListJobs>& call, const std::function<void()>& done) {
  std::vector<JobRecord>& jobs = page.records;
  const auto reply =
      std::make_shared<ListJobs::Reply>(ListJobs::Reply{std::vector<JobRow>(jobs.size()), page.next});
  const auto finish = [reply, call, done] {
    done();
    call.reply(*reply);
  };
  if (jobs.empty()) return finish();
  const auto reasons = std::make_shared<std::optional<QueueWaits::Reasons>>();
  const auto gathered = after_all(3, [reply, reasons, finish] {
    for (JobRow& row : reply->rows) add_queue_wait(row, *reasons);
    finish();
  });
  std::vector<JobId> with_needs;
  for (const JobRecord& job : jobs) {
    if (!job.ended && job.progress.or_blank().stage == Progress::Stage::open) with_needs.push_back(job.id);
  }
  queue_waits_.ask(std::move(with_needs), [reasons, gathered](const QueueWaits::Reasons* given) {
    if (given != nullptr) *reasons = *given;
    gathered();
  });
  const auto explained = after_all(jobs.size(), [this, reply, gathered] {
    stalls_.list(500ms, [reply, gathered](const Stalls::Table& stalls) {
      for (JobRow& row : reply->rows) add_stall(row, stalls);
      gathered();
    });
    std::vector<JobId> listed;
    std::set<JobId> ended;
    for (const JobRow& row : reply->rows) {
      listed.push_back(row.record.id);
      if (row.record.ended) ended.insert(row.record.id);
    }
    collector_.ask(std::move(listed), std::move(ended),
                   [reply, gathered](const progress::Collector::Summaries* summaries) {
                     for (JobRow& row : reply->rows) add_progress(row, summaries);
                     gathered();
                   });
  });
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    JobRow& row = reply->rows[i] = {std::move(jobs[i])};
    row.record.scratch = {};  // The folder may be yet to be made, and another user could take its name.
    diagnose(node_.roster(), node_.kernel(), row.record, [this, explained, &row](std::string reason) {
      const bool needs_store = !row.record.ended && ledger_.is_store_full();
      row.waiting_for = needs_store ? "the cluster's store (etcd), which is out of space" : std::move(reason);
      explained();
    });
  }
}

}  // namespace vproc
