#include "likeness/inventory.h"

#include <algorithm>
#include <bit>

#include "ties/places.h"

namespace vproc::likeness {
namespace {

constexpr std::uint32_t neighbours_for_a_question = 32;  // They cost about the same.
constexpr std::size_t cost_of_a_line = 192;

}  // namespace

Stocktaking Inventory::plan(const Item& item, std::uint32_t reach, Instant since) {
  Stocktaking order;
  if (!places_.contains(item.key())) {
    entry_for(item);
    const std::uint32_t count = ++newcomers_[Item{std::string(ties::folder_of(item.path)), item.facet}.key()];
    order.newcomer = item;
    if (count > 1 && std::has_single_bit(count))
      order.neighbours = std::min(count * neighbours_for_a_question, Stocktaking::most_neighbours);
  }
  for (const Entry& entry : near(item, reach)) {
    if (entry.looked_at < since) order.lines.push_back(entry.line);
  }
  return order;
}

void Inventory::note(std::vector<Line> lines, Instant looked_at) {
  for (Line& line : lines) {
    Entry& entry = entry_for(line.item);
    if (entry.looked_at <= looked_at) entry = {std::move(line), looked_at};
  }
}

std::vector<const Line*> Inventory::lines_near(const Item& item, std::uint32_t reach, Instant since) const {
  std::vector<const Line*> lines;
  for (const Entry& entry : near(item, reach)) {
    if (entry.looked_at >= since) lines.push_back(&entry.line);
  }
  return lines;
}

Inventory::Entry& Inventory::entry_for(const Item& item) {
  const auto [place, is_new] = places_.try_emplace(item.key(), entries_.size());
  if (is_new) {
    entries_.push_back({{item}});
    bytes_ += cost_of_a_line + item.path.size();
  }
  return entries_[place->second];
}

// It begins at a multiple, so that a program which goes backwards also asks seldom.
std::span<const Inventory::Entry> Inventory::near(const Item& item, std::uint32_t reach) const {
  const auto place = places_.find(item.key());
  if (place == places_.end()) return {};
  const std::size_t step = std::clamp(reach, least_reach, most_reach);
  const std::span rest = std::span(entries_).subspan(place->second / step * step);
  return rest.first(std::min(2 * step, rest.size()));
}

}  // namespace vproc::likeness
