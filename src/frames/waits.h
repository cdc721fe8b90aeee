// What `vp ps` says of a queued need that has yet to ask for room. `vp status` passes it on.
#pragma once

#include <string_view>

namespace vproc::frames {

inline constexpr std::string_view
    waiting_for = "waiting for ",
    waiting_for_caches = "waiting for its mounts' caches to expire",
    waiting_for_survivor = "waiting for a frame that an earlier attempt of the job has begun",
    waiting_for_late_writes = "waiting for a killed need's writes to its files to reach their file server";

}  // namespace vproc::frames
