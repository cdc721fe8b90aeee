// What must be compared with the job's model before a call on a path goes on: docs/unlike-machines.md. Agents
// and kept frames' watches both go by this.
#pragma once

#include <absl/functional/function_ref.h>

#include "files/walk.h"
#include "likeness/marks.h"
#include "ties/places.h"

namespace vproc::files {

// What the daemon has said so far.
struct KnownAlike {
  absl::FunctionRef<bool(std::string_view path)> is_in_served_folder;
  absl::FunctionRef<bool(const likeness::FileUse&)> has;
};

bool may_differ(std::string_view path, const ties::Places& places);
// Whether the daemon must hear that the job changes it.
bool is_noted_change(const Reached& reached, likeness::FileUse::Kind kind, const ties::Places& places);
// Empty if marks cannot speak for it. It refers to `reached`.
std::optional<likeness::Way> way_of(const Route& route, const Reached& reached, likeness::FileUse::Kind kind,
                                    const ties::Places& places);
// The next thing to compare. Once that is known to be alike, there may be another.
likeness::FileUse use_of(const Route& route, const Reached& reached, likeness::FileUse::Kind kind,
                         const ties::Places& places, const KnownAlike& known);

}  // namespace vproc::files
