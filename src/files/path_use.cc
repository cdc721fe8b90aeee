#include "files/path_use.h"

#include <algorithm>
#include <climits>

#include "likeness/sighting.h"

namespace vproc::files {

using Kind = likeness::FileUse::Kind;

// Only the daemon knows whether the machine's own /tmp is a difference.
bool may_differ(std::string_view path, const ties::Places& places) {
  return likeness::is_compared(path, places) || (!places.has_farms_tmp && ties::is_replaced(path));
}

bool is_noted_change(const Reached& reached, Kind kind, const ties::Places& places) {
  return kind == Kind::change && reached.ends_on_own_disk && likeness::is_compared(reached.path, places) &&
         !likeness::is_kept_by_each_machine(reached.path);
}

std::optional<likeness::Way> way_of(const Route& route, const Reached& reached, Kind kind,
                                    const ties::Places& places) {
  const auto is_plain = [](const std::string& step) {
    return step.size() <= PATH_MAX && step.starts_with('/');
  };
  if (!reached.is_prompt || reached.lacks_interpreter || !places.has_farms_tmp ||
      !std::ranges::all_of(reached.own_steps, is_plain))
    return std::nullopt;
  return likeness::Way{reached.own_steps, kind,         route.aim == Route::Aim::open,
                       reached.type,      reached.size, reached.has_more_names};
}

// On the way to a file server, the last link here comes first, and then the file, of which the model may have
// a copy.
likeness::FileUse use_of(const Route& route, const Reached& reached, Kind kind, const ties::Places& places,
                         const KnownAlike& known) {
  const bool runs = route.aim == Route::Aim::run;
  likeness::FileUse use{reached.own_way};
  if (reached.ends_on_own_disk) use = {reached.own_way, runs ? Kind::run : kind, route.follows_last};
  const bool is_servers_in_doubt = !runs && !reached.ends_on_own_disk &&
                                   !known.is_in_served_folder(reached.path) &&
                                   likeness::is_compared(reached.path, places);
  if (is_servers_in_doubt && (!may_differ(use.path, places) || known.has(use)))
    use = {reached.path, kind, route.follows_last};
  use.is_opened = route.aim == Route::Aim::open && reached.size > likeness::largest_digested;
  if (reached.lacks_interpreter) use = {reached.path, Kind::run};
  use.path.resize(std::min<std::size_t>(use.path.size(), PATH_MAX));
  return use;
}

}  // namespace vproc::files
