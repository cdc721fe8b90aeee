// `vp resume --redo`. A need's receipt, checkpoint and mark of a skip are all named after how often it has
// been redone. So nothing has to be removed, and a redo outlasts any number of lost attempts of the job.
#pragma once

#include "vproc/types.h"

namespace vproc::frames {

// Adds a need of that name, which has so many frames.
void add_redo(std::vector<Redo>& redos, std::string_view name, std::uint64_t frames);
// The digest as it is, for a need that was never redone.
std::string as_redone(std::string digest, const Job& job, std::string_view name);

}  // namespace vproc::frames
