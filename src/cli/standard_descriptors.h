// Descriptors 0, 1 and 2, any of which vp's caller may have closed.
#pragma once

namespace vproc::cli {

// A closed one would otherwise be taken by the connection to the node.
void fill_standard_descriptors();
// Whether that one had to be filled. The job begins without it.
bool was_closed(int fd);

}  // namespace vproc::cli
