// vp kill
#include <fmt/core.h>

#include <boost/asio/steady_timer.hpp>
#include <charconv>

#include "cli/arguments.h"
#include "cli/command.h"
#include "client/job_list.h"
#include "client/job_requests.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "client/signals.h"
#include "jobs/request_ids.h"
#include "vproc/process/marks.h"

namespace vproc::cli {
namespace {

// The IDs that vp makes up leave no trace, so that a kill which is surely new is never refused. They carry
// their time instead, and are good for less long than any mark.
constexpr std::string_view made_up = "vp-kill@";
constexpr Duration made_up_lifetime = (Marks::lifetime - 2) * Marks::tick;

std::optional<std::time_t> time_of(std::string_view id) {
  if (!id.starts_with(made_up)) return std::nullopt;
  std::time_t made = 0;
  std::from_chars(id.data() + made_up.size(), id.data() + id.size(), made);
  return made;
}

// For a repeat, such an ID goes on with ",NUMBER.BIRTH" for each target that it has been sent to.
using Births = std::map<std::uint32_t, std::uint32_t>;

Births take_births(std::string& id) {
  Births births;
  for (std::size_t comma = 0; (comma = id.rfind(',')) != std::string::npos; id.resize(comma)) {
    const char* const end = id.data() + id.size();
    std::uint32_t number = 0;
    const char* const dot = std::from_chars(id.data() + comma + 1, end, number).ptr;
    if (dot != end) std::from_chars(dot + 1, end, births[number]);
  }
  return births;
}

struct Options {
  std::string signal = "TERM";
  std::optional<Pid> job, session;
  std::vector<std::string> words;  // Targets, perhaps after -SIGNAL.
  std::string job_name, request_id;
  Duration timeout = 30s;
  bool has_own_timeout = false;
  bool list = false;
};

struct Target {
  Scope scope;
  std::string name;
};

tl::expected<std::vector<Target>, std::string> targets_of(const Options& options) {
  std::vector<Target> targets;
  if (options.job)
    targets.push_back({Scope::of(job_led_by(*options.job)), fmt::format("job {}", options.job->number)});
  if (const auto& session = options.session) {
    targets.push_back({Scope::of(session_led_by(*session)), fmt::format("session {}", session->number)});
  }
  for (const std::string& word : options.words) {
    const bool is_group = word.starts_with('-');
    const auto id = parse_id(std::string_view(word).substr(is_group ? 1 : 0));
    if (!id) return tl::unexpected(fmt::format("'{}' is neither a PID nor -PGID", word));
    targets.push_back({is_group ? Scope::of(group_led_by(*id)) : Scope::of(*id), word});
  }
  if (targets.empty())
    return tl::unexpected<std::string>("name a PID, -PGID, --job or --session. See 'vp kill --help'.");
  return targets;
}

RequestId id_of_call(const std::string& request_id, Scope target, int signal, int mention) {
  RequestId id = request_named(request_id, target, signal, mention);
  if (!time_of(request_id)) id.sequence = Marks::named_call;
  return id;
}

// A name may have passed to a new job since this call was first made. A repeat is then for the job that had
// it, which is known by the ID's births or by its own record.
client::Answer<Pid> job_of_first_call(client::Client& cluster, const Options& options, const Births& births,
                                      int signal) {
  auto rows = client::list_jobs(cluster, std::nullopt);
  if (!rows) return tl::unexpected(rows.error());
  std::erase_if(*rows, [&](const client::JobRow& row) { return row.record.name != options.job_name; });
  std::set<std::uint64_t> noted;
  for (const client::JobRow& row : *rows) {
    const auto& calls = row.record.told_to_end_by.or_blank();
    noted.insert(calls.begin(), calls.end());
  }
  for (const client::JobRow& row : *rows) {
    const Pid job{row.record.id.number};
    const RequestId id = id_of_call(options.request_id, Scope::of(job_led_by(job)), signal, 0);
    const auto was_sent_by = [&](Uid user) { return noted.contains(name_on_record(owned_by(user, id))); };
    if (births.contains(job.number) || was_sent_by(Uid{::geteuid()}) || was_sent_by(row.record.uid))
      return job;
  }
  return *options.job;
}

// False if `answer` is still empty after `timeout`.
template <class T>
bool await(client::Client& cluster, const std::optional<T>& answer, Duration timeout) {
  const auto is_late = std::make_shared<bool>();
  boost::asio::steady_timer deadline(cluster.loop(), timeout);
  deadline.async_wait([is_late](boost::system::error_code) { *is_late = true; });
  while (!answer && !*is_late) cluster.wait();
  return answer.has_value();
}

// If so, a call that takes long is only behind others, and load must not fail it.
bool do_all_answer(client::Client& cluster, Duration timeout) {
  const auto nodes = std::make_shared<std::optional<client::Answer<std::vector<NodeRow>>>>();
  cluster.start(client::ListNodes{}, [nodes](auto given) { *nodes = std::move(given); });
  const auto is_awaited = [](const NodeRow& row) {
    return row.state == NodeState::suspect && client::is_in_view(row);
  };
  return await(cluster, *nodes, timeout) && **nodes && std::ranges::none_of(***nodes, is_awaited);
}

client::Answer<client::Done> deliver(client::Client& cluster, const client::SendSignal& request,
                                     const Options& options, const std::shared_ptr<Births>& births) {
  // Shared, since after a timeout the call is still pending.
  const auto answer = std::make_shared<std::optional<client::Answer<client::Done>>>();
  bool repeated = false;
  cluster.on_reconnect([&] { repeated = true; });
  client::send_signal(
      cluster, request, [answer](auto given) { *answer = std::move(given); },
      [births](Pid owner) {
        if (owner.birth != never_born) births->emplace(owner.number, owner.birth);
      });
  while (!await(cluster, *answer, options.timeout)) {
    const bool gives_up = options.has_own_timeout || !do_all_answer(cluster, options.timeout);
    if (gives_up && !*answer) *answer = client::failure(Error::outcome_unknown, "a node is not answering");
  }
  cluster.on_reconnect({});

  const auto& outcome = **answer;
  if (repeated && request.signal != 0 && !outcome && outcome.error().error == Error::no_such_process) {
    return client::failure(Error::outcome_unknown, "it has ended, perhaps from this very signal");
  }
  if (request.id.sequence == Marks::named_call && !outcome && outcome.error().error == Error::queue_full) {
    return client::failure(
        Error::queue_full,
        "its signal queue is full, or it has had too many kills to tell whether this ID was one");
  }
  return outcome;
}

client::Answer<client::Done> confirm(client::Client& cluster, const client::ConfirmJobControl& request,
                                     Duration timeout) {
  const auto answer = std::make_shared<std::optional<client::Answer<client::Done>>>();
  cluster.start(request, [answer](auto given) { *answer = std::move(given); });
  if (await(cluster, *answer, timeout)) return **answer;
  return client::failure(Error::outcome_unknown, "it has had the signal, but that is not known to be stored");
}

int send_signals(Options options) {
  if (options.list) {
    for (int signal = 1; signal <= max_signal; ++signal) fmt::print("{:2} {}\n", signal, signal_name(signal));
    return success;
  }
  const auto signal = parse_signal(options.signal);
  if (!signal)
    return complain(usage_error, fmt::format("'{}' is not a signal. See 'vp kill -l'.", options.signal));
  auto targets = targets_of(options);
  if (!targets) return complain(usage_error, targets.error());
  const auto cluster = client::Client::connect();
  if (!cluster) return report(cluster.error());

  const std::time_t now = std::time(nullptr);
  const bool may_be_repeat = !options.request_id.empty();
  if (!may_be_repeat) options.request_id = fmt::format("{}{}-{:016x}", made_up, now, client::random_name());
  const std::optional<std::time_t> made = time_of(options.request_id);
  if (made && std::abs(std::difftime(now, *made)) > made_up_lifetime / 1.0s)
    return complain(try_again, "this request ID is too old to tell whether its signal was delivered");
  const auto births = std::make_shared<Births>(made ? take_births(options.request_id) : Births());
  if (may_be_repeat && !options.job_name.empty()) {
    const auto first = job_of_first_call(**cluster, options, *births, *signal);
    if (!first) return report(first.error());
    options.job = *first;
    targets = targets_of(options);
  }
  int status = success;
  std::optional<Target> job;
  std::map<Scope, int> mentions;  // As in Unix, a target that is named twice is signalled twice.
  for (const auto& [scope, name] : *targets) {
    const RequestId id = id_of_call(options.request_id, scope, *signal, mentions[scope]++);
    Scope meant = scope;
    if (births->contains(scope.id.number)) meant.id.birth = births->at(scope.id.number);
    const auto sent = deliver(**cluster, {id, meant, static_cast<std::uint8_t>(*signal)}, options, births);
    // A job's name is no use to a repeat, though no node has said which birth the job has.
    if (scope.kind == Scope::Kind::job && !options.job_name.empty()) births->try_emplace(scope.id.number, 0);
    if (!sent) status = std::max(status, report(sent.error(), name));
    if (sent && scope.kind == Scope::Kind::job) job = {scope, name};
  }
  if (job && (*signal == SIGSTOP || *signal == SIGCONT)) {
    const auto stored = confirm(**cluster, {job_led_by(job->scope.id), *signal == SIGSTOP}, options.timeout);
    if (!stored) status = std::max(status, report(stored.error(), job->name));
  }
  if (made) {
    for (const auto& [number, birth] : *births) options.request_id += fmt::format(",{}.{}", number, birth);
  }
  if (status == try_again) warn(fmt::format("to retry safely, add --request-id {}", options.request_id));
  return status;
}

// `kill -KILL 7` and `kill -9 7`, as in Unix: only the first word can name the signal in this way.
void accept_dash_signal(std::vector<std::string>& words) {
  if (words.size() < 2 || !words[0].starts_with('-') || !parse_signal(words[0].substr(1))) return;
  words[0].erase(0, 1);
  words.insert(words.begin(), "-s");
}

Action set_up(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("-s,--signal", options->signal, "A name or number; 0 only probes (default TERM)")
      ->type_name("SIG");
  // A signal follows the job's attempts, and a repeat of the command must have the same target.
  add_job(app, "--job", options->job, "Every process of this job", NamedAttempt::first)
      ->each([options](const std::string& word) { options->job_name = parse_id(word) ? "" : word; });
  add_id(app, "--session", options->session, "Every process of this session");
  // With an ID of the caller's own, a script can repeat a kill without a second delivery. By default `vp`
  // makes one up, since a kill with the caller's own costs a write to etcd, and fails while that has no
  // majority. Give one if the caller may have to repeat the call (journal/bugs/limits-4.md).
  app.add_option("--request-id", options->request_id,
                 "Any text. A repeat of the same call delivers nothing twice");
  add_seconds(app, "--timeout", options->timeout,
              "How long to wait at most (default: 30 s, or for as long as every node answers)");
  app.add_flag("-l,--list", options->list, "List the signals");
  app.add_option("TARGET", options->words, "PID, or -PGID for a process group");
  app.footer(
      "Success means that each process had the signal exactly once. After status 75 some may have had it:\n"
      "repeat the command with the same --request-id.\n\n"
      "Examples:\n  $ vp kill 4194308\n  $ vp kill -s INT -- -4194307\n  $ vp kill -KILL --job 4194305");
  return [options, &app] {
    options->has_own_timeout = app.count("--timeout") != 0;
    return send_signals(*options);
  };
}

const Command kill("kill", "Send a signal to processes, groups, a session or a job", set_up,
                   accept_dash_signal);

}  // namespace
}  // namespace vproc::cli
