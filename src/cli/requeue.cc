// vp requeue, vp skip
#include "cli/requeue.h"

#include <fmt/format.h>

#include <thread>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/shot.h"
#include "cli/table.h"
#include "client/process_requests.h"
#include "frames/redos.h"

namespace vproc::cli {
namespace {

using client::Answer;

struct Orders {
  std::string job;  // As it was typed.
  Pid id;
  std::vector<std::string> names;
};

struct Chosen {
  std::vector<ShotNeed> needs;

  std::string names_of(std::initializer_list<ShotNeed::State> states) const {
    std::vector<ShotNeed> some;
    for (const ShotNeed& need : needs) {
      if (std::ranges::count(states, need.state) != 0) some.emplace_back(need).state = *states.begin();
    }
    return describe_names(some, *states.begin());
  }
};

Answer<Chosen> choose_needs(client::Client& cluster, JobId job, const std::vector<std::string>& names) {
  return read_shot(cluster, job).and_then([&](const Shot& shot) {
    return shot.select(names).map([&](const std::vector<const ShotNeed*>& meant) {
      Chosen chosen;
      for (const ShotNeed* need : meant) chosen.needs.push_back(*need);
      return chosen;
    });
  });
}

// Gives the last failure. One that has ended meanwhile cannot be skipped, nor need it be.
Answer<void> give_orders(client::Client& cluster, const Chosen& chosen, NeedOrder::Kind kind) {
  using enum ShotNeed::State;
  constexpr std::size_t most_at_once = 256;
  const bool is_skip = kind == NeedOrder::Kind::skip;
  std::string names = is_skip ? chosen.names_of({queued, running, held}) : "";
  if (names.size() > NeedOrder::longest_names) names = names.substr(0, NeedOrder::longest_names - 3) + "...";
  Answer<void> outcome;
  std::size_t unanswered = 0, failures = 0;
  for (const ShotNeed& need : chosen.needs) {
    if (need.is_over() || (need.state == queued && !is_skip)) continue;
    const auto answered = [&, name = need.name()](const Answer<client::Done>& answer) {
      --unanswered;
      const bool has_ended = !answer && answer.error().error == Error::no_such_process;
      if (answer || (has_ended && is_skip)) return;
      const auto [error, message] =
          has_ended ? client::Failure{Error::refused, "it has just ended"} : answer.error();
      const std::string others = failures == 0 ? "" : fmt::format(" (and {} more)", failures);
      outcome = client::failure(
          error, fmt::format("{}{}: {}", name, others, message.empty() ? describe(error) : message));
      ++failures;
    };
    const auto order = [&](Pid process) {
      ++unanswered;
      cluster.start(client::OrderNeed{process, kind, names}, answered,
                    is_skip ? client::IfLost::repeat : client::IfLost::fail);
    };
    const Pid running_as{static_cast<std::uint32_t>(need.last.pid)};
    if (is_skip && need.is_earlier && need.process == Pid()) {
      ++unanswered;
      answered(client::failure(Error::refused, "the job's new attempt has yet to queue it: try again then"));
    } else if (need.is_earlier && need.state == running) {
      if (need.process != Pid() && need.process.number != running_as.number) order(need.process);
      order(running_as);
    } else {
      order(need.process != Pid() ? need.process : running_as);
    }
    while (unanswered >= most_at_once) cluster.wait();
  }
  while (unanswered != 0) cluster.wait();
  return outcome;
}

int requeue_attempt(client::Client& cluster, Pid pid) {
  std::optional<Answer<client::Done>> answer;
  cluster.start(
      client::Requeue{pid}, [&](auto given) { answer = std::move(given); }, client::IfLost::fail);
  while (!answer) cluster.wait();
  return *answer ? success : report(answer->error(), std::to_string(pid.number));
}

int carry_out(const Orders& orders, decltype(&requeue_named) order) {
  const auto cluster = client::Client::connect({.outwait_stalls = true});
  if (!cluster) return report(cluster.error());
  if (orders.names.empty()) return requeue_attempt(**cluster, orders.id);
  const Answer<void> outcome = order(**cluster, job_led_by(orders.id), orders.names);
  return outcome ? success : report(outcome.error(), printable(orders.job));
}

const Command requeue("requeue", "Start held or running frames afresh", [](CLI::App& app) -> Action {
  const auto orders = std::make_shared<Orders>();
  app.add_option("JOB|PID", orders->job,
                 "The job's ID or name. Alone, any process of an attempt, or its 'need'")
      ->required();
  app.add_option("NAMES", orders->names, "Its frames, such as beauty.40-60,99");
  app.footer(
      "A running attempt gets the signal and the time of its --evict, or else SIGTERM and 2 s. The need\n"
      "keeps its place in the queue. One that is named has all its retries again, and loses its checkpoint.\n"
      "By a PID, only that attempt is repeated, and uses up no retry. One that could not be run again is\n"
      "left to run.");
  app.callback([orders] {
    if (orders->names.empty() && !parse_id(orders->job))
      throw CLI::ValidationError("give a PID, or a job and the names of its frames");
    orders->id = job_meant_by("JOB", orders->job);
  });
  return [orders] { return carry_out(*orders, requeue_named); };
});

const Command skip(
    "skip", "End held, queued or running frames, as if they had given 0", [](CLI::App& app) -> Action {
      const auto orders = std::make_shared<Orders>();
      app.add_option("JOB", orders->job, "The job's ID or name")->required();
      app.add_option("NAMES", orders->names, "Its frames, such as beauty.40-60,99")->required();
      app.footer(
          "What they have written stays. Later attempts of the job skip them too, until their command or a\n"
          "file of their -i changes, or 'vp resume --redo' names them.");
      app.callback([orders] { orders->id = job_meant_by("JOB", orders->job); });
      return [orders] { return carry_out(*orders, skip_named); };
    });

}  // namespace

Answer<void> requeue_named(client::Client& cluster, JobId job, const std::vector<std::string>& names) {
  using enum ShotNeed::State;
  return choose_needs(cluster, job, names).and_then([&](const Chosen& chosen) -> Answer<void> {
    const std::string over = chosen.names_of({done, skipped, failed});
    if (over.empty()) return give_orders(cluster, chosen, NeedOrder::Kind::requeue);
    return client::failure(
        Error::refused,
        fmt::format("nothing was requeued, since {} ended already: after the job, use 'vp resume --redo'",
                    over));
  });
}

// The history has a frame as skipped only after its mark is on disk. A need that was lost before that is
// ordered again in the job's next attempt.
Answer<void> skip_named(client::Client& cluster, JobId job, const std::vector<std::string>& names) {
  using enum ShotNeed::State;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 1s)) {
    const Answer<Chosen> chosen = choose_needs(cluster, job, names);
    if (!chosen) return tl::unexpected(chosen.error());
    const std::string left = chosen->names_of({queued, running, held}), missed = chosen->names_of({failed});
    if (left.empty() && missed.empty()) return {};
    if (left.empty())
      return client::failure(Error::refused, missed + " had failed already, and cannot be skipped");
    if (pause == 800ms) warn("waiting for the end of " + printable(left));
    if (auto given = give_orders(cluster, *chosen, NeedOrder::Kind::skip); !given) return given;
    std::this_thread::sleep_for(pause);
  }
}

Answer<std::vector<Redo>> find_redos(JobId job, const std::vector<std::string>& names) {
  if (names.empty()) return std::vector<Redo>();
  const auto cluster = client::Client::connect({.outwait_stalls = true});
  if (!cluster) return tl::unexpected(cluster.error());
  return choose_needs(**cluster, job, names).map([](const Chosen& chosen) {
    std::vector<Redo> redos;
    for (const ShotNeed& need : chosen.needs) frames::add_redo(redos, need.last.name, need.last.frames);
    return redos;
  });
}

}  // namespace vproc::cli
