#include "cli/watch/frame_pages.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

namespace vproc::cli {
namespace {

using annals::Frame;
using Json = nlohmann::ordered_json;

constexpr std::size_t most_shown = 200;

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

Json page_of_frames(const JobsFrames& all, const FrameView& view) {
  const std::string evicted = Status::evicted().reason();
  std::map<std::string, std::size_t> counts;
  std::vector<const Frame*> chosen;
  for (const Frame& frame : all.frames) {
    const std::string state(frame.reason == evicted ? std::string_view(evicted) : name_of(frame.state));
    ++counts[state];
    if ((view.state.empty() || view.state == state) && is_found(frame, view.find)) chosen.push_back(&frame);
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
