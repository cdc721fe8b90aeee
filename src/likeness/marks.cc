#include "likeness/marks.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "likeness/sighting.h"
#include "mounts/mount.h"

namespace vproc::likeness {
namespace {

using Compare = std::function<Match(Item)>;
using IsRecent = std::function<bool(const std::string&)>;

Facet facet_of_end(const Way& way) {
  if (way.type == S_IFREG && way.kind == FileUse::Kind::read)
    return way.is_opened ? Facet::bytes : Facet::time;
  const bool lists = way.type == S_IFDIR && way.kind == FileUse::Kind::list;
  return lists && is_listing_compared(way.steps.back()) ? Facet::names : Facet::status;
}

std::string folder_above(const std::string& path) {
  const std::string_view folder = ties::folder_of(path);
  return std::string(folder.empty() ? "/" : folder);
}

// The first that shows the step to be alike, or else the first that may yet.
Match either(Match first, Match second) {
  return first.is_alike || (first.wanted && !second.is_alike) ? std::move(first) : std::move(second);
}

// What a machine keeps for itself differs only if the model has a file server there.
Match match_found(const Item& item, const Compare& compare, const IsRecent& is_recent) {
  Match same = compare(item);
  if (same.is_alike) return same;
  if (std::string folder = folder_above(item.path); is_machines_own(folder))
    return either(compare({std::move(folder), Facet::disk}), compare({item.path, Facet::disk}));
  const bool may_differ = is_kept_by_each_machine(item.path) || is_recent(item.path);
  return may_differ ? either(compare({item.path, Facet::disk}), std::move(same)) : same;
}

// A name that both lack may be in a folder that only this machine has left bare.
Match match_missing(const std::string& path, bool has_more_names, const Compare& compare,
                    const IsRecent& is_recent) {
  const std::string folder = folder_above(path);
  Match same = compare({path, Facet::status});
  if (same.is_alike) same = compare({folder, Facet::filled});
  if (same.is_alike) return same;
  const bool may_differ = is_machines_own(folder) || (!has_more_names && is_recent(folder));
  return may_differ ? either(compare({folder, Facet::disk}), std::move(same)) : same;
}

}  // namespace

ItemKey Item::key() const {
  return ItemKey{XXH3_64bits_withSeed(path.data(), path.size(), static_cast<std::uint64_t>(facet))};
}

bool Item::depends_on(std::string_view mount) const {
  return mounts::is_at_or_below(path, mount) || (facet == Facet::disk && mounts::is_at_or_below(mount, path));
}

Match match(const Way& way, const Compare& compare, const IsRecent& is_recent) {
  for (const std::string& link : way.steps.first(way.steps.size() - 1)) {
    if (Match found = match_found({link, Facet::status}, compare, is_recent); !found.is_alike) return found;
  }
  if (way.type == 0) return match_missing(way.steps.back(), way.has_more_names, compare, is_recent);
  const Item end{way.steps.back(), facet_of_end(way)};
  Match found = match_found(end, compare, is_recent);
  if (found.is_alike || found.wanted || end.facet != Facet::time || way.size > largest_digested) return found;
  // A file that is only tested needs the same time or bytes. A program that was moved between its test and
  // its open would take the file for replaced.
  found = compare({end.path, Facet::status});
  return found.is_alike ? compare({end.path, Facet::bytes}) : found;
}

}  // namespace vproc::likeness
