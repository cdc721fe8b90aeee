#include "cli/watch/frame_pages.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/io_context.hpp>

#include "files/start_apart.h"
#include "net/system.h"

namespace vproc::cli {
namespace {

using annals::Frame;
using Json = nlohmann::ordered_json;

constexpr std::size_t most_shown = 200;
constexpr Duration poll_period = 20ms, longest_rest = 10s;
constexpr int rest_to_work = 4;  // So an open page keeps a fifth of a core busy at most, for each job.

bool is_found(const Frame& frame, const std::string& text) {
  const auto has_it = [&](std::string_view field) { return boost::icontains(field, text); };
  return text.empty() || has_it(frame.name) || has_it(frame.command) || has_it(frame.machine) ||
         has_it(frame.reason);
}

double weight_of(const Frame& frame, std::string_view column) {
  if (column == "seconds") return frame.seconds;
  return column == "cpu_seconds" ? frame.cpu_seconds : static_cast<double>(frame.peak_memory);
}

}  // namespace

void FramePages::with_frames_of(JobId job, OnFrames then) {
  std::erase_if(kept_, [](const auto& entry) {
    return entry.second.waiting.empty() && entry.second.fresh_until <= net::now();
  });
  const auto [entry, is_new] = kept_.try_emplace(job);
  if (!is_new && entry->second.waiting.empty()) return then(entry->second.frames);
  entry->second.waiting.push_back(std::move(then));
  if (!is_new) return;
  const client::ClientOptions options{.heeds_vp_node = false, .passport = client_.passport()};
  entry->second.asked = net::now();
  entry->second.coming = files::start_apart([job, options] {
    return client::Client::connect(options).and_then(
        [&](const auto& cluster) { return frames_of(*cluster, job, /*with_queued=*/true); });
  });
  collect();
}

// The loop is for one thread, so no other can wake it.
void FramePages::collect() {
  for (auto& [job, kept] : kept_) {
    if (!kept.coming.valid()) continue;
    if (kept.coming.wait_for(0s) == std::future_status::timeout) {
      timer_.expires_after(poll_period);
      timer_.async_wait([this](boost::system::error_code cancelled) {
        if (!cancelled) collect();
      });
      continue;
    }
    kept.frames = kept.coming.get();
    kept.fresh_until = net::now() + std::min(rest_to_work * (net::now() - kept.asked), longest_rest);
    for (const OnFrames& then : std::exchange(kept.waiting, {})) then(kept.frames);
  }
}

Json FramePages::render(const JobsFrames& all, const View& view) {
  std::map<std::string, std::size_t> counts;
  std::vector<const Frame*> chosen;
  for (const Frame& frame : all.frames) {
    ++counts[frame.state];
    if ((view.state.empty() || view.state == frame.state) && is_found(frame, view.find))
      chosen.push_back(&frame);
  }
  if (!view.sort.empty())
    std::ranges::stable_sort(chosen, std::greater(),
                             [&](const Frame* frame) { return weight_of(*frame, view.sort); });
  Json page{
      {"counts", counts}, {"chosen", chosen.size()}, {"frames", Json::array()}, {"gaps", Json::array()}};
  for (std::size_t i = view.from; i < std::min(chosen.size(), view.from + std::min(view.count, most_shown));
       ++i)
    page["frames"].push_back(Json::parse(chosen[i]->line()));
  for (const Gap& gap : all.gaps) page["gaps"].push_back(gap.text);
  return page;
}

}  // namespace vproc::cli
