// vp usage
#include <fmt/core.h>

#include <atomic>
#include <charconv>
#include <cmath>
#include <ctime>
#include <future>

#include "base/numbers.h"
#include "base/spans.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/inquiry.h"
#include "cli/table.h"
#include "client/job_list.h"

namespace vproc::cli {
namespace {

using annals::Frame;
using annals::Volume;

struct Options {
  std::string since, by = "user";
  bool json = false;
};

constexpr std::string_view times = "12h, 7d, 2027-01-31 or '2027-01-31 18:00'";

// It is local unless it ends in Z or an offset. A year has four digits, since 08-01-27 could be any of three
// days.
std::optional<WallTime> parse_date(const std::string& text) {
  if (text.find('-') != 4) return std::nullopt;
  for (const char* format : {"%FT%T", "%F %T", "%FT%R", "%F %R", "%F"}) {
    std::tm parts{.tm_isdst = -1};
    const char* rest = ::strptime(text.c_str(), format, &parts);
    if (rest == nullptr) continue;
    if (!(std::chrono::year(1900 + parts.tm_year) / (parts.tm_mon + 1) / parts.tm_mday).ok())
      return std::nullopt;
    double fraction = 0;
    if (*rest == '.' && std::string_view(format).ends_with("%T"))
      rest = std::from_chars(rest, text.data() + text.size(), fraction, std::chars_format::fixed).ptr;
    const auto and_a_bit = std::chrono::round<WallTime>(fraction * 1s);
    if (*rest == '\0') return std::mktime(&parts) * 1s + and_a_bit;
    rest = ::strptime(rest, "%z", &parts);
    if (rest == nullptr || *rest != '\0' || std::string_view(format) == "%F") return std::nullopt;
    const auto offset = parts.tm_gmtoff * 1s;
    return ::timegm(&parts) * 1s - offset + and_a_bit;
  }
  return std::nullopt;
}

// A time ago, such as "12h"; a date; or seconds since 1970. Without "@" those have ten digits, unlike 7 and
// 20270131.
std::optional<WallTime> parse_time(const std::string& text) {
  const bool is_marked = text.starts_with('@');
  const auto seconds = parse_number<std::uint32_t>(std::string_view(text).substr(is_marked ? 1 : 0));
  if (seconds && (is_marked || *seconds == 0 || text.size() == 10)) return *seconds * 1s;
  const auto now = std::chrono::floor<WallTime>(std::chrono::system_clock::now().time_since_epoch());
  if (const auto span = parse_span(text)) return std::max<WallTime>(now - *span, {});
  return parse_date(text);
}

struct Sum {
  std::int64_t attempts = 0, failed = 0;
  // Whole microseconds of a core. Fractions would add up differently in another order of the same frames.
  double held = 0, used = 0;

  void add(const Sum& more) {
    attempts += more.attempts;
    failed += more.failed;
    held += more.held;
    used += more.used;
  }
};

double microseconds_in(double seconds) { return std::round(seconds * 1e6); }

struct JobsUse {
  std::uint32_t job = 0;
  WallTime began{};
  Uid uid{};
  std::string name, account;
  Sum sum;
  bool is_in_period = false;
  std::vector<Gap> gaps;
  std::optional<history::Forerunner> forerunner;
};

class Survey {
 public:
  Survey(const Recent& recent, const std::vector<client::JobRow>& listed, WallTime since)
      : recent_(recent), since_(since), since_text_(annals::text_of(since)) {
    for (const client::JobRow& row : listed) records_[row.record.id.number] = &row.record;
  }

  // Threads share the jobs, both to parse and to wait for the file server.
  std::vector<JobsUse> run() const {
    constexpr int threads = 8;
    const std::vector<std::uint32_t> jobs = all_jobs();
    std::atomic<std::size_t> next = 0;
    std::vector<std::vector<JobsUse>> uses(jobs.size());
    const auto work = [&] {
      for (std::size_t i = next++; i < jobs.size(); i = next++) uses[i] = uses_of(jobs[i]);
    };
    std::array<std::future<void>, threads> workers;
    for (auto& worker : workers) worker = std::async(work);
    for (auto& worker : workers) worker.get();
    std::vector<JobsUse> all;
    for (std::vector<JobsUse>& some : uses) std::ranges::move(some, std::back_inserter(all));
    account_for_forerunners(all);
    std::ranges::stable_sort(all, {}, &JobsUse::began);
    return all;
  }

 private:
  std::vector<std::uint32_t> all_jobs() const {
    std::vector<std::uint32_t> jobs = Volume::jobs_in(recent_.book);
    for (const auto& [key, page] : recent_.pages) jobs.push_back(key.first);
    for (const auto& [job, record] : records_) {
      if (has_attempts_in_period(*record)) jobs.push_back(job);
    }
    std::ranges::sort(jobs);
    jobs.erase(std::unique(jobs.begin(), jobs.end()), jobs.end());
    return jobs;
  }

  // A job whose files have been removed, or made to look old, is still named by the next. With no period,
  // that may be where the history was cut short on purpose. A job that was open when the scribe answered may
  // name one that began since.
  void account_for_forerunners(std::vector<JobsUse>& all) const {
    std::multimap<std::uint32_t, std::size_t> places;
    for (std::size_t i = 0; i < all.size(); ++i) places.emplace(all[i].job, i);
    for (std::size_t i = 0; i < all.size(); ++i) {
      const std::optional<history::Forerunner> earlier = all[i].forerunner;
      if (!earlier || earlier->ended < since_) continue;
      const auto [first, last] = places.equal_range(earlier->job);
      const auto place = std::find_if(first, last, [&](const auto& entry) {
        return is_same_start(all[entry.second].began, earlier->started);
      });
      if (place != last) {
        all[place->second].is_in_period = true;
      } else if (!recent_.pages.contains({all[i].job, all[i].began})) {
        const Gap gap{fmt::format("it ended at {}, and is not in the history", local_time(earlier->ended)),
                      since_ == WallTime() ? Gap::Kind::possible : Gap::Kind::sure};
        places.emplace(earlier->job, all.size());
        all.push_back({.job = earlier->job, .began = earlier->started, .is_in_period = true, .gaps = {gap}});
      }
    }
  }

  bool has_attempts_in_period(const JobRecord& record) const {
    return (history::Reckoning::of(record).attempts != 0 || record.lacks_last_reports()) &&
           record.ended.value_or(since_) >= since_;
  }

  std::vector<JobsUse> uses_of(std::uint32_t job) const {
    const JobRecord* record = records_.contains(job) ? records_.at(job) : nullptr;
    std::map<WallTime, Volume> volumes = recent_.volumes_of(job);
    if (volumes.empty() && record != nullptr) volumes[record->started] = {recent_.book, job, record->started};
    std::vector<JobsUse> uses;
    for (auto& [began, volume] : volumes) {
      const JobRecord* own = record != nullptr && is_volume_of(volume, *record) ? record : nullptr;
      if (volume.terms.empty() || recent_.pages.contains({job, began}) ||
          (own != nullptr && has_attempts_in_period(*own)) || volume.was_written_since(since_))
        uses.push_back(use_in(volume, own));
    }
    return uses;
  }

  JobsUse use_in(Volume& volume, const JobRecord* record) const {
    JobsUse use{volume.job, volume.began};
    const history::Reckoning written = volume.reckoning().value_or(history::Reckoning());
    use.name = record != nullptr ? record->name : written.name;
    use.forerunner = written.forerunner;
    use.gaps = recent_.read(volume, record, [&](const Frame& frame) {
      if (frame.status && frame.ended < since_text_) return;
      use.uid = static_cast<Uid>(frame.uid);
      use.account = frame.account;
      const double part = part_in_period(frame);
      use.sum.add({1, frame.state == annals::FrameState::failed ? 1 : 0,
                   microseconds_in(part * frame.seconds) * static_cast<double>(frame.cores),
                   microseconds_in(part * frame.cpu_seconds)});
    });
    use.is_in_period =
        use.sum.attempts != 0 || volume.began >= since_ ||
        (record != nullptr ? has_attempts_in_period(*record) : written.ended.value_or(since_) >= since_);
    return use;
  }

  double part_in_period(const Frame& frame) const {
    if (frame.started >= since_text_ || frame.seconds <= 0) return 1;
    const std::chrono::duration<double> before =
        since_ - annals::time_in(frame.started).value_or(since_) - frame.parked_before(since_);
    return std::clamp(1 - before.count() / frame.seconds, 0.0, 1.0);
  }

  const Recent& recent_;
  WallTime since_;
  std::string since_text_;
  std::map<std::uint32_t, const JobRecord*> records_;
};

Cell hours_in(double microseconds) { return Fine{microseconds / 3600e6}; }

void print_jobs(const std::vector<JobsUse>& uses, bool json) {
  Table table({"job", "name", "user", "account", "attempts", "failed", "core_hours_held", "core_hours_used"},
              json);
  for (const JobsUse& use : uses) {
    if (use.sum.attempts == 0) continue;
    table.add({use.job, unless_empty(use.name), user_name(use.uid), unless_empty(use.account),
               use.sum.attempts, use.sum.failed, hours_in(use.sum.held), hours_in(use.sum.used)});
  }
  table.fit_terminal();
  table.print();
}

void print_sums(const std::vector<JobsUse>& uses, const Options& options) {
  std::map<std::string_view, Sum> sums;
  for (const JobsUse& use : uses) {
    if (use.sum.attempts != 0)
      sums[options.by == "user" ? user_name(use.uid) : std::string_view(use.account)].add(use.sum);
  }
  Table table({options.by, "attempts", "failed", "core_hours_held", "core_hours_used"}, options.json);
  for (const auto& [name, sum] : sums)
    table.add({unless_empty(name), sum.attempts, sum.failed, hours_in(sum.held), hours_in(sum.used)});
  table.fit_terminal();
  table.print();
}

struct Findings {
  std::vector<JobsUse> uses;
  std::vector<Gap> troubles;

  bool is_settled() const {
    return std::ranges::none_of(
        uses, [](const JobsUse& use) { return std::ranges::any_of(use.gaps, &Gap::is_pending); });
  }
};

client::Answer<Findings> survey(client::Client& cluster, WallTime since) {
  const auto listed = client::list_jobs(cluster, std::nullopt);
  if (!listed) return tl::unexpected(listed.error());
  const client::Answer<Recent> recent = Recent::ask(cluster, 0, since);
  if (!recent) return tl::unexpected(recent.error());
  Findings found{Survey(*recent, *listed, since).run(), recent->troubles};
  const auto is_among = [](const std::vector<client::JobRow>& rows, const JobsUse& use) {
    return std::ranges::any_of(rows, [&](const auto& row) {
      return row.record.id.number == use.job && is_same_start(use.began, row.record.started);
    });
  };
  // A job that has begun since the listing has files, and no record or page to say that it is still running.
  const auto may_be_new = [&](const JobsUse& use) { return !use.gaps.empty() && !is_among(*listed, use); };
  if (std::ranges::none_of(found.uses, may_be_new)) return found;
  return client::list_jobs(cluster, std::nullopt).map([&](const std::vector<client::JobRow>& later) {
    std::erase_if(found.uses, [&](const JobsUse& use) { return may_be_new(use) && is_among(later, use); });
    return std::move(found);
  });
}

int show_usage(const Options& options) try {
  const auto cluster = client::Client::connect();
  if (!cluster) return report(cluster.error());
  const WallTime since = std::max(parse_time(options.since).value_or(WallTime()), WallTime());
  client::Answer<Findings> found;
  await_pending([&] {
    found = survey(**cluster, since);
    return !found || found->is_settled();
  });
  if (!found) return report(found.error());
  const std::vector<JobsUse>& uses = found->uses;
  if (options.by == "job") {
    print_jobs(uses, options.json);
  } else {
    print_sums(uses, options);
  }
  bool is_short = false;
  for (const JobsUse& use : uses) {
    if (!use.is_in_period) continue;
    for (const Gap& gap : use.gaps) {
      is_short |= gap.forbids_success();
      if (gap.kind != Gap::Kind::slight) warn(fmt::format("job {}: {}", use.job, gap.text));
    }
  }
  for (const Gap& trouble : found->troubles) warn(trouble.text);
  return is_short ? final_no : success;
} catch (const std::runtime_error& error) {
  return complain(final_no, error.what());
}

const Command usage(
    "usage", "Show the core-hours that needs have held and used", [](CLI::App& app) -> Action {
      const auto options = std::make_shared<Options>();
      app.add_option("--since", options->since, fmt::format("Count only from then: such as {}", times))
          ->type_name("TIME")
          ->check([](const std::string& text) {
            return parse_time(text) ? "" : fmt::format("'{:.40}' is not a time, such as {}", text, times);
          });
      app.add_option("--by", options->by, "What each row is. The default is user")
          ->check(CLI::IsMember({"user", "account", "job"}));
      add_json(app, options->json);
      app.footer(
          "It reads the farm's history. HELD is each attempt's cores times its running time, and USED is the "
          "processor\n"
          "time of its real programs. Running attempts count so far. Work that asks for no room is not "
          "counted.");
      return [options] { return show_usage(*options); };
    });

}  // namespace
}  // namespace vproc::cli
