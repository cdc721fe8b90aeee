#include "cli/watch/shot_grid.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "annals/json_text.h"
#include "frames/names.h"

namespace vproc::cli {
namespace {

using GridJson = nlohmann::ordered_json;

// Not SVG, which could run its author's script with the page's token.
constexpr auto picture_types =
    std::to_array<std::pair<std::string_view, std::string_view>>({{".png", "image/png"},
                                                                  {".jpg", "image/jpeg"},
                                                                  {".jpeg", "image/jpeg"},
                                                                  {".bmp", "image/bmp"},
                                                                  {".gif", "image/gif"},
                                                                  {".webp", "image/webp"},
                                                                  {".avif", "image/avif"}});

std::string grid_key_of(const ShotNeed& need) {
  if (!need.last.name.empty()) return annals::as_utf8(need.name());
  return need.last.need.empty() ? std::to_string(need.last.pid) : need.last.need;
}

struct GridCell {
  std::optional<FrameNumber> frame;
  const ShotNeed* need = nullptr;
};

// A state is one digit, since a page asks for 20,000 every second.
GridJson json_of_layer(std::string_view name, std::vector<GridCell> cells) {
  std::ranges::stable_sort(cells, {}, &GridCell::frame);
  GridJson keys = GridJson::array(), labels = GridJson::array();
  std::string states;
  for (const auto& [frame, need] : cells) {
    keys.push_back(grid_key_of(*need));
    labels.push_back(frame ? std::to_string(*frame) : need->name_or_command());
    states += static_cast<char>('0' + static_cast<int>(need->state));
  }
  return {{"name", name},
          {"keys", std::move(keys)},
          {"labels", std::move(labels)},
          {"states", std::move(states)}};
}

}  // namespace

GridJson grid_of(const Shot& shot) {
  constexpr std::size_t most_layers = 100;  // Later ones join that with no name.
  std::vector<std::pair<std::string_view, std::vector<GridCell>>> layers;
  for (const ShotNeed& need : shot.needs) {
    frames::NameParts parts = frames::NameParts::of(need.last.name);
    const auto find = [&] {
      return std::ranges::find(layers, parts.layer, &decltype(layers)::value_type::first);
    };
    if (!parts.first || (layers.size() >= most_layers && find() == layers.end())) parts = {};
    if (find() == layers.end()) layers.emplace_back(parts.layer, std::vector<GridCell>());
    find()->second.push_back({parts.first, &need});
  }
  const JobRecord& job = shot.latest.record;
  const std::optional<double> left = job.is_settled() ? std::nullopt : estimate_seconds_left(shot.needs);
  GridJson grid{{"latest", job.id.number},
                {"ended", job.is_settled()},
                {"eta_seconds", left ? GridJson(*left) : GridJson()},
                {"waiting_for", shot.latest.waiting_for},
                {"states", std::vector(ShotNeed::state_names.begin(), ShotNeed::state_names.end())},
                {"layers", GridJson::array()},
                {"gaps", GridJson::array()}};
  for (auto& [name, cells] : layers) grid["layers"].push_back(json_of_layer(name, std::move(cells)));
  for (const Gap& gap : shot.gaps) grid["gaps"].push_back(gap.text);
  return grid;
}

const ShotNeed* find_in_grid(const Shot& shot, std::string_view key) {
  const auto found = std::ranges::find(shot.needs, key, grid_key_of);
  return found == shot.needs.end() ? nullptr : &*found;
}

GridJson describe_for_grid(const ShotNeed& need) {
  return {{"name", need.name()},
          {"state", need.state_name()},
          {"is_picture", !picture_type_of(need.last.output).empty()},
          {"last", GridJson::parse(need.last.line())}};
}

std::string_view picture_type_of(std::string_view path) {
  const auto known = std::ranges::find_if(
      picture_types, [&](const auto& type) { return boost::iends_with(path, type.first); });
  return known == picture_types.end() ? "" : known->second;
}

}  // namespace vproc::cli
