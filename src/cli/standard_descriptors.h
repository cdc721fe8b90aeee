// Descriptors 0, 1 and 2, any of which vp's caller may have closed.
#pragma once

namespace vproc::cli {

// A closed one would otherwise be taken by the connection to the node.
void fill_standard_descriptors();
// A bit for each of stdout and stderr that had to be filled.
unsigned closed_outputs();

}  // namespace vproc::cli
