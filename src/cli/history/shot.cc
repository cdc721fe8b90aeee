#include "cli/history/shot.h"

#include <fmt/core.h>

#include <future>

#include "cli/report.h"
#include "client/process_requests.h"
#include "frames/names.h"

namespace vproc::cli {
namespace {

using client::Answer;

enum class Depth : std::uint8_t { latest, in_detail, every_need };

struct AttemptsNeeds {
  std::vector<ShotNeed> needs;
  std::vector<Gap> gaps;
  std::string wait;
  bool has_leader = false;
};

// Empty if the job's record and its processes were not of one moment.
using Glance = std::optional<Shot>;

// All by which a need that has no process is judged.
auto fate_of(const JobRecord& job) { return std::tuple(job.state(), job.status, job.awaits_successor()); }

// An entry passes from the roll to the scribe's other pages, and from those to the files. So they are read in
// that order. The processes are listed beside the roll, since each takes a busy node a while.
Answer<NeedsOfAttempt> list_waiting(client::Client& cluster, const JobRecord& job) {
  NeedsOfAttempt needs(std::min<std::uint64_t>(job.progress.or_blank().counts().enrolled, most_frames));
  const history::JobFacts facts = history::JobFacts::of(job);
  const auto began = std::chrono::steady_clock::now();
  std::optional<Answer<client::ListProcesses::Reply>> listed;
  const auto take = [&](const std::vector<ProcessRow>& rows) {
    for (const ProcessRow& row : rows) needs.add_process(facts, row);
  };
  if (!job.ended)
    cluster.start(client::ListProcesses{Scope::of(job.id)}, take,
                  [&](auto reply) { listed = std::move(reply); });
  Answer<Recent> roll = Recent::ask_scribe(cluster, {.job = job.id.number, .is_of_roll = true});
  const Duration since_listing = std::chrono::steady_clock::now() - began;
  while (!job.ended && !listed) cluster.wait();
  if (listed && !*listed) return tl::unexpected(listed->error());
  if (!roll) return tl::unexpected(roll.error());
  for (auto& [key, page] : roll->pages) {
    if (page.job.id != job.id) continue;
    for (Attempt& entry : page.attempts) {
      if (needs.has(entry.need.origin)) continue;
      const bool is_newcomer = std::exchange(entry.lasted, {}) <= since_listing && !job.ended;
      annals::Frame frame = annals::Frame::of(facts, "", entry);
      is_newcomer ? needs.add_newcomer(std::move(frame), entry.need.origin) : needs.add(std::move(frame));
    }
  }
  return needs;
}

AttemptsNeeds read_files(const JobRecord& job, NeedsOfAttempt needs, const Recent& recent) {
  const bool has_roll = needs.size() != 0;
  annals::Volume volume = recent.volume_of(job.id.number, &job);
  const auto add = std::bind_front(&NeedsOfAttempt::add, &needs);
  std::vector<Gap> gaps = recent.read(volume, &job, add);
  std::uint64_t reused = 0;
  const auto add_need = [&](annals::Frame&& entry) {
    if (entry.state == annals::FrameState::reused) ++reused;
    needs.add(std::move(entry));
  };
  std::ranges::move(recent.read_needs(volume, add_need), std::back_inserter(gaps));
  gaps.insert(gaps.end(), recent.troubles.begin(), recent.troubles.end());
  const Tally counts = job.progress.or_blank().counts();
  const Gap::Kind late =
      may_be_on_the_way(job) && !job.has_notice(witnesses_lost) ? Gap::Kind::pending : Gap::Kind::sure;
  // Once we have every attempt and every receipt that the record counts, the rest were killed in the queue.
  const bool is_rest_unbegun = job.has_exact_counts() && gaps.empty() && reused >= counts.reused;
  if (needs.size() < counts.enrolled) {
    gaps.push_back({fmt::format("at least {} of its {} needs are missing from the history",
                                counts.enrolled - needs.size(), counts.enrolled),
                    late});
  } else if (job.ended && has_roll && !is_rest_unbegun) {
    gaps.push_back({"it is not yet known which of its needs were killed in the queue", late});
  } else if (job.ended && counts.enrolled == 0 && counts.begun != 0 && gaps.empty()) {
    gaps.push_back({"the release that ran it kept no record of needs that made no attempt"});
  }
  if (job.has_notice(frames_never_queued))
    gaps.push_back({"a 'need --each' was cut short, and the frames that it never queued are missing"});
  return {needs.take(job.ended.has_value()), std::move(gaps), needs.wait(), needs.has_leader()};
}

// The files are read by a thread of their own.
Answer<std::future<AttemptsNeeds>> start_reading(client::Client& cluster, const JobRecord& job) {
  Answer<NeedsOfAttempt> waiting = list_waiting(cluster, job);
  if (!waiting) return tl::unexpected(waiting.error());
  return Recent::ask(cluster, job.id.number).map([&](Recent recent) {
    return std::async(read_files, job, std::move(*waiting), std::move(recent));
  });
}

Answer<Glance> look_at_shot(client::Client& cluster, JobId job, Depth depth) try {
  const auto attempts = cluster.call(client::ListAttempts{job});
  if (!attempts) return tl::unexpected(attempts.error());
  auto listed = cluster.call(client::ListJobs{attempts->back().id});
  if (!listed) return tl::unexpected(listed.error());
  Shot shot{attempts->front().id, std::move(listed->rows.at(0))};
  const JobRecord& latest = shot.latest.record;
  if (latest.successor) return look_at_shot(cluster, job, depth);

  const bool is_over = latest.is_settled();
  const std::size_t counted = is_over && depth == Depth::latest ? 1 : attempts->size();
  std::vector<std::future<AttemptsNeeds>> readings(counted);  // The latest first, though it is begun last.
  for (std::size_t age = counted; age-- > 0;) {
    auto reading = start_reading(cluster, age == 0 ? latest : attempts->at(attempts->size() - 1 - age));
    if (!reading) return tl::unexpected(reading.error());
    readings[age] = std::move(*reading);
  }
  AttemptsNeeds own = readings.front().get();
  if (!latest.ended) {
    const auto afterwards = cluster.call(client::ListJobs{latest.id});
    if (!afterwards) return tl::unexpected(afterwards.error());
    if (fate_of(afterwards->rows.at(0).record) != fate_of(latest) || (!own.has_leader && !latest.status))
      return Glance();
  }
  shot.needs = std::move(own.needs);
  shot.gaps = std::move(own.gaps);
  if (shot.latest.waiting_for.empty()) shot.latest.waiting_for = std::move(own.wait);
  // All its needs are about to be an earlier attempt's.
  if (latest.is_owed_rerun() || (latest.ended && latest.awaits_successor())) {
    std::vector<ShotNeed> ended = std::exchange(shot.needs, {});
    add_earlier_needs(shot.needs, {std::move(ended), true, latest.is_lost()});
  }
  bool may_lack_earlier = false;
  for (std::size_t age = 1; age < counted; ++age) {
    AttemptsNeeds earlier = readings[age].get();
    add_earlier_needs(shot.needs, {std::move(earlier.needs), !is_over || depth == Depth::every_need,
                                   attempts->at(attempts->size() - 1 - age).is_lost()});
    may_lack_earlier |= std::ranges::count(earlier.gaps, Gap::Kind::sure, &Gap::kind) != 0;
  }
  // The latest attempt comes to every need that counts, so it makes up for these.
  if (may_lack_earlier && !is_over)
    shot.gaps.push_back(
        {"any needs that it has yet to queue may be missing, since an earlier attempt's history has gaps",
         Gap::Kind::possible});
  return shot;
} catch (const std::runtime_error& error) {
  return client::failure(Error::refused, error.what());
}

Answer<Shot> await_shot(client::Client& cluster, JobId any_attempt, Depth depth) {
  Answer<Glance> shot;
  await_pending([&] {
    shot = look_at_shot(cluster, any_attempt, depth);
    return !shot || (*shot && std::ranges::none_of((*shot)->gaps, &Gap::is_pending));
  });
  if (!shot) return tl::unexpected(shot.error());
  if (!*shot)
    return client::failure(Error::unavailable,
                           "its first process has gone, and its record has yet to say how");
  return std::move(**shot);
}

}  // namespace

Answer<std::vector<const ShotNeed*>> Shot::select(const std::vector<std::string>& names) const {
  std::vector<bool> is_meant(needs.size());
  for (const std::string& word : names) {
    const auto one =
        std::ranges::find_if(needs, [&](const ShotNeed& need) { return need.is_alone_meant_by(word); });
    if (one != needs.end()) {
      is_meant[one - needs.begin()] = true;
      continue;
    }
    const frames::NamePattern pattern(word);
    bool means_any = false;
    for (std::size_t i = 0; i < needs.size(); ++i) {
      if (pattern.matches(needs[i].name(), needs[i].last.frames)) is_meant[i] = means_any = true;
    }
    if (means_any) continue;
    const auto gap = std::ranges::find_if(gaps, &Gap::forbids_success);
    if (gap != gaps.end())
      return client::failure(Error::refused,
                             fmt::format("no need named '{:.100}' is known, but {}", word, gap->text));
    const std::string advice =
        pattern.mistake().empty() ? "'vp frames --latest' lists them" : pattern.mistake();
    return client::failure(Error::refused, fmt::format("it has no need named '{:.100}': {}", word, advice));
  }
  std::vector<const ShotNeed*> meant;
  for (std::size_t i = 0; i < needs.size(); ++i) {
    if (is_meant[i]) meant.push_back(&needs[i]);
  }
  return meant;
}

int Shot::report_gaps() const {
  for (const Gap& gap : gaps) warn(fmt::format("job {}: {}", latest.record.id.number, gap.text));
  return std::ranges::none_of(gaps, &Gap::forbids_success) ? success : final_no;
}

Answer<Shot> read_shot(client::Client& cluster, JobId any_attempt) {
  return await_shot(cluster, any_attempt, Depth::latest);
}

Answer<Shot> read_shot_in_detail(client::Client& cluster, JobId any_attempt) {
  return await_shot(cluster, any_attempt, Depth::in_detail);
}

Answer<Shot> read_every_need(client::Client& cluster, JobId any_attempt) {
  return await_shot(cluster, any_attempt, Depth::every_need);
}

}  // namespace vproc::cli
