#include "cli/history/inquiry.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cli/history/needs.h"
#include "client/history_requests.h"
#include "client/job_requests.h"
#include "client/node_requests.h"
#include "client/process_requests.h"
#include "files/start_apart.h"

namespace vproc::cli {
namespace {

using annals::Frame;
using annals::Volume;
using client::Answer;

// A job's record may count an attempt a moment before the scribe has it, or seconds before a new scribe does.
constexpr Duration first_pause = 20ms, longest_pause = 2s;
constexpr Duration settled_after = 30s;

WallTime wall_now() {
  return std::chrono::floor<WallTime>(std::chrono::system_clock::now().time_since_epoch());
}

std::vector<Gap> gaps_for_damage(std::size_t damaged, const Volume& volume) {
  if (damaged == 0) return {};
  return {{fmt::format("{} of the lines in {} are damaged, or lack the farm's seal", damaged,
                       volume.folder().native())}};
}

Answer<std::vector<Attempt>> list_queued(client::Client& cluster, JobId job) {
  std::map<Pid, Attempt> queued;  // The rows may come twice, if our node is lost.
  const auto take = [&](const std::vector<ProcessRow>& rows) {
    for (const ProcessRow& row : rows) {
      if (row.need) queued[row.pid] = attempt_awaited_by(row);
    }
  };
  return cluster.call(client::ListProcesses{Scope::of(job)}, take).map([&](const auto&) {
    std::vector<Attempt> attempts;
    attempts.reserve(queued.size());
    for (auto& [pid, attempt] : queued) attempts.push_back(std::move(attempt));
    return attempts;
  });
}

// Some have begun since they were listed.
void add_queued(JobsFrames& found, const JobRecord& job, const std::vector<Attempt>& queued) {
  if (queued.empty()) return;
  found.frames.reserve(found.frames.size() + queued.size());
  absl::flat_hash_set<Frame::Key> begun;
  for (const Frame& frame : found.frames) begun.insert(frame.key());
  for (const Attempt& attempt : queued) {
    Frame frame = Frame::of({.id = job.id, .uid = job.uid}, "", attempt);
    if (!begun.contains(frame.key())) found.frames.push_back(std::move(frame));
  }
}

void add_failures_on_record(client::Client& cluster, JobsFrames& found, const JobRecord& job) {
  const Progress& progress = job.progress.or_blank();
  const auto nodes = progress.failures.by_pid.empty()
                         ? std::vector<NodeRow>()
                         : cluster.call(client::ListNodes{}).value_or(std::vector<NodeRow>());
  for (const auto& [pid, need] : progress.failures.by_pid) {
    const auto node = std::ranges::find(nodes, need.node, &NodeRow::node);
    found.frames.push_back({.job = job.id.number,
                            .pid = pid.number,
                            .state = annals::FrameState::failed,
                            .node = number_of(need.node),
                            .machine = node != nodes.end() ? node->machine : "",
                            .status = need.status.shell_code(),
                            .reason = need.status.reason(),
                            .exact = need.status != Status::node_failure(),
                            .command = need.command});
  }
  found.has_every_failure =
      job.ended && job.has_exact_counts() &&
      std::cmp_equal(std::ranges::count(found.frames, annals::FrameState::failed, &Frame::state),
                     progress.counts().failed);
}

Answer<JobsFrames> list_begun(client::Client& cluster, std::uint32_t job, const JobRecord* record) try {
  const Answer<Recent> recent = Recent::ask(cluster, job);
  if (!recent) return tl::unexpected(recent.error());
  if (record == nullptr && recent->volumes_of(job).empty())
    return client::failure(Error::no_such_process, "no such job");
  Volume volume = recent->volume_of(job, record);
  JobsFrames found;
  if (record != nullptr)
    found.frames.reserve(std::min<std::uint64_t>(history::Reckoning::of(*record).attempts, most_frames));
  found.gaps = recent->read(volume, record, [&](Frame&& frame) { found.frames.push_back(std::move(frame)); });
  found.gaps.insert(found.gaps.end(), recent->troubles.begin(), recent->troubles.end());
  return found;
} catch (const std::runtime_error& error) {
  return client::failure(Error::refused, error.what());
}

Answer<JobsFrames> list_all(client::Client& cluster, JobId job, bool with_queued) {
  const auto listed = cluster.call(client::ListJobs{job});
  if (!listed && listed.error().error != Error::no_such_process) return tl::unexpected(listed.error());
  const JobRecord* record = listed ? &listed->rows.at(0).record : nullptr;
  Answer<std::vector<Attempt>> queued;
  if (with_queued && record != nullptr && !record->ended) queued = list_queued(cluster, record->id);
  if (!queued) return tl::unexpected(queued.error());

  Answer<JobsFrames> found = list_begun(cluster, job.number, record);
  const std::uint64_t expected =
      record != nullptr && may_be_on_the_way(*record) ? history::Reckoning::of(*record).attempts : 0;
  for (Duration pause = first_pause; found && found->frames.size() < expected && pause < longest_pause;
       pause *= 3) {
    std::this_thread::sleep_for(pause);
    found = list_begun(cluster, job.number, record);
  }
  if (!found) return found;
  if (record != nullptr) {
    add_queued(*found, *record, *queued);
    add_failures_on_record(cluster, *found, *record);
    if (const std::optional<JobId> next = record->successor)
      found->gaps.push_back(
          {fmt::format("it was run again as job {}, which has its own frames", next->number),
           Gap::Kind::sequel});
  }
  std::ranges::sort(found->frames, {},
                    [](const Frame& frame) { return std::tie(frame.queued, frame.pid, frame.started); });
  return found;
}

}  // namespace

bool may_be_on_the_way(const JobRecord& job) { return !job.ended || wall_now() - *job.ended < settled_after; }

Answer<Recent> Recent::ask_scribe(client::Client& cluster, history::Inquiry inquiry) {
  Recent recent;
  for (std::optional<history::Inquiry::Place> from = history::Inquiry::Place(); from;) {
    inquiry.from = *from;
    Answer<history::Unwritten> part = cluster.call(client::ListUnwritten{inquiry});
    if (!part) return tl::unexpected(part.error());
    for (history::Page& page : part->pages) {
      history::Page& whole = recent.pages[{page.job.id.number, page.job.began}];
      whole.job = page.job;
      std::ranges::move(page.attempts, std::back_inserter(whole.attempts));
    }
    if (!part->trouble.empty())
      recent.troubles = {{"the history is not being written: " + part->trouble, Gap::Kind::slight}};
    recent.book = part->book;
    from = part->next;
  }
  return recent;
}

Answer<Recent> Recent::ask(client::Client& cluster, std::uint32_t job, WallTime since) {
  Answer<Recent> answer = ask_scribe(cluster, {job});
  if (!answer) return answer;
  Recent& recent = *answer;
  if (recent.book.folder.empty())
    return client::failure(Error::refused,
                           "this farm keeps no history: its operator must set `scratch` or `history`");
  // A folder with no job in it may be only this machine's mount point.
  if (annals::is_there_and_trusted(recent.book.folder, recent.book.writer) &&
      !Volume::jobs_in(recent.book).empty())
    return answer;
  recent.copy = std::make_unique<LocalCopy>();
  Answer<void> fetched = recent.copy->fetch(cluster, job, since);
  for (const auto& [key, page] : recent.pages) {  // An open job is read whole, however old its files are.
    if (fetched && since != WallTime() && Volume::list(recent.copy->book(), key.first).empty())
      fetched = recent.copy->fetch(cluster, key.first, {});
  }
  recent.book = recent.copy->book(recent.book.public_key);
  return fetched.map([&] { return std::move(recent); });
}

std::map<WallTime, Volume> Recent::volumes_of(std::uint32_t job) const {
  std::map<WallTime, Volume> volumes = Volume::list(book, job);
  for (auto page = pages.lower_bound({job, {}}); page != pages.end() && page->first.first == job; ++page)
    volumes.try_emplace(page->first.second, Volume{book, job, page->first.second});
  return volumes;
}

Volume Recent::volume_of(std::uint32_t job, const JobRecord* record) const {
  const std::map<WallTime, Volume> volumes = volumes_of(job);
  const bool is_found =
      !volumes.empty() && (record == nullptr || is_volume_of(volumes.rbegin()->second, *record));
  return is_found ? volumes.rbegin()->second : Volume{book, job};
}

std::vector<Frame> Recent::unwritten_in(const Volume& volume) const {
  std::vector<Frame> unwritten;
  const auto page = pages.find({volume.job, volume.began});
  if (page == pages.end()) return unwritten;
  for (const Attempt& attempt : page->second.attempts) {
    if (Volume::part_for(attempt) == volume.part)
      unwritten.push_back(Frame::of(page->second.job, "", attempt));
  }
  return unwritten;
}

std::vector<Gap> Recent::read_needs(const Volume& volume, const std::function<void(Frame&&)>& visit) const {
  Volume needs = volume.of_needs();
  return gaps_for_damage(needs.read(unwritten_in(needs), visit), needs);
}

std::vector<Gap> Recent::read(Volume& volume, const JobRecord* record,
                              const std::function<void(Frame&&)>& visit) const {
  const auto page = pages.find({volume.job, volume.began});
  std::uint64_t count = 0, unended = 0;
  const std::size_t damaged = volume.read(unwritten_in(volume), [&](Frame&& frame) {
    ++count;
    if (!frame.status) ++unended;
    visit(std::move(frame));
  });

  std::vector<Gap> gaps = gaps_for_damage(damaged, volume);
  const std::optional<history::Reckoning> written = volume.reckoning();
  const history::Reckoning reckoning =
      record != nullptr ? history::Reckoning::of(*record) : written.value_or(history::Reckoning());
  const bool is_open = page != pages.end() || (record != nullptr && !record->ended);
  const bool has_ended = record != nullptr && record->ended;
  const Gap::Kind late = has_ended && may_be_on_the_way(*record) ? Gap::Kind::pending : Gap::Kind::sure;
  if (has_ended && unended != 0)
    gaps.push_back(
        {fmt::format("the ends of {} of its attempts have not reached the history", unended), late});
  if (has_ended && record->lacks_last_reports() && !reckoning.lost_witnesses &&
      !record->progress->was_stopped_in_order())
    gaps.push_back({"the list may be short, since a node's last report has not been recorded", late});
  const bool is_counted = has_ended && record->has_exact_counts();
  if (count < reckoning.attempts) {
    // The scribe writes a job's end only when it has heard all.
    const bool may_come = record != nullptr && may_be_on_the_way(*record) && (!written || is_open) &&
                          damaged == 0 && !reckoning.lost_witnesses;
    gaps.push_back({fmt::format("at least {} of its {} attempts are missing from the history",
                                reckoning.attempts - count, reckoning.attempts),
                    may_come ? Gap::Kind::pending : Gap::Kind::sure});
  } else if (reckoning.lost_witnesses) {
    gaps.push_back({"the list may be short, since every node that kept it has failed"});
  } else if (!written && !is_open && !is_counted && !volume.terms.empty()) {
    gaps.push_back({"its last attempts may be missing, since its end was never written"});
  } else if (reckoning.is_in_doubt) {
    gaps.push_back(
        {"a need that began or ended just as its node and its parent were lost may be missing, or be listed "
         "as lost",
         Gap::Kind::slight});
  }
  return gaps;
}

// One node gave both times, in one turn. An earlier owner of the number was listed for much longer.
bool is_same_start(WallTime began, WallTime on_record) { return std::chrono::abs(began - on_record) < 1min; }

bool is_volume_of(const Volume& volume, const JobRecord& record) {
  return volume.job == record.id.number && is_same_start(volume.began, record.started);
}

void await_pending(const std::function<bool()>& look) {
  const auto deadline = std::chrono::steady_clock::now() + 12s;
  for (Duration pause = first_pause; !look() && std::chrono::steady_clock::now() < deadline;) {
    std::this_thread::sleep_for(pause);
    pause = std::min<Duration>(2 * pause, 500ms);
  }
}

Answer<JobsFrames> frames_of(client::Client& cluster, JobId job, bool with_queued) {
  Answer<JobsFrames> found;
  await_pending([&] {
    found = list_all(cluster, job, with_queued);
    return !found || std::ranges::none_of(found->gaps, &Gap::is_pending);
  });
  return found;
}

void await_writing_of_history(const std::filesystem::path& doomed) {
  // A job with nothing running may have ended, and lack its reckoning.
  const auto is_owed = [](const history::Page& page) {
    return page.attempts.empty() ||
           std::ranges::any_of(page.attempts, [](const Attempt& each) { return each.status.has_value(); });
  };
  const auto is_behind = [=] {
    const auto recent = client::ask(client::ListUnwritten{}, {.heeds_vp_node = false});
    std::error_code ignored;
    return recent && !equivalent(doomed, recent->book.folder, ignored) &&
           std::ranges::any_of(recent->pages, is_owed);
  };
  const auto deadline = std::chrono::steady_clock::now() + 1500ms;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(50ms)) {
    auto answer = files::start_apart(is_behind);
    if (answer.wait_for(400ms) != std::future_status::ready || !answer.get()) return;
  }
}

}  // namespace vproc::cli
