// vp requeue, vp skip
#include "cli/requeue.h"

#include <fmt/format.h>

#include <set>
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
  bool follows_attempt = false;  // Of the job, which may have left checkpoints.
  std::string unqueued;          // Frames that were named, and that the job may yet come to.

  std::string names_of(std::initializer_list<ShotNeed::State> states) const {
    std::vector<ShotNeed> some;
    for (const ShotNeed& need : needs) {
      if (std::ranges::count(states, need.state) != 0) some.emplace_back(need).state = *states.begin();
    }
    return describe_names(some, *states.begin());
  }
};

std::string name_unqueued(const Shot& shot, const std::vector<std::string>& names) {
  std::vector<std::string> words;
  for (const std::string& word : names) {
    const frames::NamePattern pattern(word);
    std::set<std::int64_t> left(pattern.frames().begin(), pattern.frames().end());
    for (const ShotNeed& need : shot.needs) {
      const auto [layer, first] = frames::NameParts::of(need.last.name);
      if (layer == word) left.clear();
      if (!first || layer != pattern.layer()) continue;
      const auto count =
          static_cast<std::int64_t>(std::clamp<std::uint64_t>(need.last.frames, 1, most_frames));
      left.erase(left.lower_bound(*first), left.lower_bound(*first + count));
    }
    const std::vector<FrameNumber> numbers(left.begin(), left.end());
    if (!numbers.empty()) words.push_back(pattern.layer() + '.' + describe_frames(numbers));
  }
  return fmt::to_string(fmt::join(words, " "));
}

bool is_garbled(std::string_view text) { return text.find("\uFFFD") != text.npos; }

bool has_begun(const ShotNeed& need) { return need.last.attempt > 1 || !need.last.started.empty(); }

Answer<Chosen> choose_needs(client::Client& cluster, JobId job, const std::vector<std::string>& names) {
  return read_shot(cluster, job).and_then([&](const Shot& shot) {
    return shot.select(names).map([&](const std::vector<const ShotNeed*>& meant) {
      const JobRecord& latest = shot.latest.record;
      Chosen chosen{.follows_attempt = latest.attempt > 1};
      if (!latest.is_settled()) chosen.unqueued = name_unqueued(shot, names);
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
    const bool is_lost = need.is_earlier && need.state == queued && need.process == Pid();
    const bool may_have_work = has_begun(need) || (chosen.follows_attempt && !is_lost);
    if (need.is_over() || (need.state == queued && !is_skip && !may_have_work)) continue;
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
    if (is_lost) {
      ++unanswered;
      answered(
          client::failure(Error::unavailable, "the job's new attempt has yet to queue it: try again then"));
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

// A need does not know which of its name it is, so it is told by its output. The first of a name that cannot
// be told so is redone with the others, since no other word would mean it.
Answer<std::vector<Redo>> redo_of_one(const Shot& shot, const ShotNeed& meant) {
  bool has_namesake = false, has_own_output = !meant.last.output.empty() && !is_garbled(meant.last.output);
  for (const ShotNeed& other : shot.needs) {
    if (&other == &meant || other.last.name != meant.last.name) continue;
    has_namesake = true;
    has_own_output &= other.last.output != meant.last.output;
  }
  if (has_own_output || meant.repeat == 1)
    return std::vector{
        frames::redo_of_need(meant.last.name, has_namesake && has_own_output ? meant.last.output : "")};
  return client::failure(
      Error::refused,
      fmt::format("{} has no -o that tells it from the others of its name: '--redo {}' redoes them all",
                  meant.name(), meant.last.name));
}

// The history only catches a word that means nothing, since it may lack needs that have receipts.
Answer<std::vector<Redo>> redos_for_word(const Shot& shot, const std::string& word) {
  const auto meant = shot.select({word});
  if (!meant) return tl::unexpected(meant.error());
  if (is_garbled(word)) return client::failure(Error::refused, "a name that is not UTF-8 cannot be redone");
  const frames::NamePattern pattern(word);
  std::vector<Redo> redos = frames::redos_for(pattern);
  const auto is_of_its_frames = [&](const ShotNeed* need) {
    return frames::NameParts::of(need->last.name).layer == pattern.layer();
  };
  for (const ShotNeed* need : *meant) {
    if (need->is_alone_meant_by(word)) return redo_of_one(shot, *need);
    if (pattern.frames().empty() || frames::NameParts::of(need->last.name).layer != word) continue;
    if (std::ranges::none_of(*meant, is_of_its_frames)) redos.clear();
    redos.push_back(frames::redo_of_layer(word));  // Such as "v1.2".
    break;
  }
  return redos;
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
  Answer<Chosen> chosen = choose_needs(cluster, job, names);
  if (!chosen) return tl::unexpected(chosen.error());
  // A namesake that is queued while we wait, such as the other eye's frame, was not meant.
  std::set<std::string> meant;
  for (const ShotNeed& need : chosen->needs) meant.insert(need.name());
  const std::string unqueued = chosen->unqueued;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 1s)) {
    std::erase_if(chosen->needs, [&](const ShotNeed& need) { return !meant.contains(need.name()); });
    const std::string left = chosen->names_of({queued, running, held}), missed = chosen->names_of({failed});
    if (left.empty() && missed.empty() && unqueued.empty()) return {};
    if (left.empty() && missed.empty())
      return client::failure(Error::refused,
                             fmt::format("it has not queued {}, so only the others were skipped", unqueued));
    if (left.empty())
      return client::failure(Error::refused, missed + " had failed already, and cannot be skipped");
    if (pause == 800ms) warn("waiting for the end of " + printable(left));
    if (auto given = give_orders(cluster, *chosen, NeedOrder::Kind::skip); !given) return given;
    std::this_thread::sleep_for(pause);
    chosen = choose_needs(cluster, job, names);
    if (!chosen) return tl::unexpected(chosen.error());
  }
}

Answer<std::vector<Redo>> find_redos(JobId job, const std::vector<std::string>& names) {
  if (names.empty()) return std::vector<Redo>();
  const auto cluster = client::Client::connect({.outwait_stalls = true});
  if (!cluster) return tl::unexpected(cluster.error());
  const Answer<Shot> shot = read_every_need(**cluster, job);
  if (!shot) return tl::unexpected(shot.error());
  std::vector<Redo> redos;
  for (const std::string& word : names) {
    const Answer<std::vector<Redo>> own = redos_for_word(*shot, word);
    if (!own) return own;
    redos.insert(redos.end(), own->begin(), own->end());
  }
  return redos;
}

}  // namespace vproc::cli
