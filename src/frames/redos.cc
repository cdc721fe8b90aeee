#include "frames/redos.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "frames/deed.h"

namespace vproc::frames {
namespace {

bool has_frame_between(const Redo& redo, std::int64_t first, std::int64_t last) {
  const std::int64_t from = std::max(first, redo.first), to = std::min(last, redo.last);
  if (from > to) return false;
  const std::uint64_t step = redo.step;
  const std::uint64_t past =
      (static_cast<std::uint64_t>(from) - static_cast<std::uint64_t>(redo.first)) % step;
  return past == 0 || std::cmp_less_equal(step - past, to - from);
}

}  // namespace

Redo redo_of_need(std::string_view name, std::string output) {
  const auto [layer, first] = NameParts::of(name);
  if (!first) return {.name = std::string(name), .output = std::move(output)};
  return {.name = std::string(layer) + '.', .first = *first, .last = *first, .output = std::move(output)};
}

Redo redo_of_layer(std::string_view layer) {
  using Limits = std::numeric_limits<FrameNumber>;
  return {.name = std::string(layer) + '.', .first = Limits::min(), .last = Limits::max()};
}

std::vector<Redo> redos_for(const NamePattern& word) {
  if (word.frames().empty()) return {{.name = word.word()}, redo_of_layer(word.word())};
  std::vector<Redo> runs;
  for (const FrameNumber frame : word.frames()) {
    if (!runs.empty() && runs.back().first == runs.back().last) runs.back().step = frame - runs.back().last;
    if (runs.empty() || runs.back().last + runs.back().step != frame)
      runs.push_back({.name = word.layer() + '.', .first = frame});
    runs.back().last = frame;
  }
  return runs;
}

std::string_view layer_of(const Redo& redo) {
  return std::string_view(redo.name).substr(0, redo.name.size() - (redo.name.ends_with('.') ? 1 : 0));
}

std::set<std::string> layers_of(const std::vector<Redo>& redos) {
  std::set<std::string> layers;
  for (const Redo& redo : redos) layers.emplace(layer_of(redo));
  return layers;
}

std::string redos_of(const RedoneNeed& need, const std::vector<Redo>& all) {
  const Redo own = redo_of_need(need.name, "");
  const std::int64_t last =
      own.first + static_cast<std::int64_t>(std::max<std::uint64_t>(need.frames, 1)) - 1;
  std::size_t times = 0;
  std::string views;  // The redos of earlier releases have none.
  for (const Redo& redo : all) {
    if (need.name.empty() || redo.name != own.name || !has_frame_between(redo, own.first, last)) continue;
    if (!redo.output.empty() && redo.output != need.output) continue;
    ++times;
    if (redo.asked_in != 0) views += fmt::format(" {}", redo.asked_in);
  }
  const std::string own_redos = times == 0 ? "" : std::to_string(times) + views;
  return need.outer.empty() ? own_redos : fmt::format("{}/{}", need.outer, own_redos);
}

std::string as_redone(std::string digest, std::string_view redos) {
  return redos.empty() || digest.empty() ? digest : digest_of(fmt::format("{} {}", digest, redos));
}

}  // namespace vproc::frames
