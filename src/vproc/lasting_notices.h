// Notices that allow success, but by which programs and scripts decide. So no crowd of others displaces them.
// They are stored.
#pragma once

#include <string_view>

namespace vproc {

inline constexpr std::string_view witnesses_lost =
    "node failure may have killed some of the job's processes, and its counts of needs may be short, since "
    "every coordinator failed together with the node that began it";

inline constexpr std::string_view run_again_as = "the job was run again as job ";  // The number follows.

// `vp status` then knows that the job has frames of which the history has never heard.
inline constexpr std::string_view frames_never_queued =
    "a 'need --each' could not queue all its frames, and 'vp status' counts only those that it did";

}  // namespace vproc
