#include "frames/redos.h"

#include <fmt/core.h>

#include <algorithm>

#include "frames/deed.h"
#include "frames/names.h"

namespace vproc::frames {
namespace {

Redo redo_of(std::string_view name) {
  const auto [layer, first] = NameParts::of(name);
  return first ? Redo{std::string(layer) + '.', *first, *first} : Redo{std::string(name)};
}

}  // namespace

void add_redo(std::vector<Redo>& redos, std::string_view name, std::uint64_t frames) {
  Redo redo = redo_of(name);
  redo.last += static_cast<std::int64_t>(std::max<std::uint64_t>(frames, 1)) - 1;
  const auto before = std::ranges::find_if(
      redos, [&](const Redo& other) { return other.last + 1 == redo.first && other.name == redo.name; });
  if (before == redos.end()) return redos.push_back(std::move(redo));
  before->last = redo.last;
}

std::string as_redone(std::string digest, const Job& job, std::string_view name) {
  if (job.redos.empty() || name.empty()) return digest;
  const Redo own = redo_of(name);
  std::size_t times = 0;
  std::string views;  // The redos of earlier releases have none.
  for (const Redo& redo : job.redos) {
    if (own.first < redo.first || redo.last < own.first || redo.name != own.name) continue;
    ++times;
    if (redo.asked_in != 0) views += fmt::format(" {}", redo.asked_in);
  }
  return times == 0 ? digest : digest_of(fmt::format("{} {}{}", digest, times, views));
}

}  // namespace vproc::frames
