// Takes the place of these two files in vpd-incompatible, with the messages that CMakeLists.txt has changed.
// NOLINTBEGIN(bugprone-suspicious-include)
#include "room/kept_holds.cc"
#include "room/vigils.cc"
// NOLINTEND(bugprone-suspicious-include)

static_assert(vproc::room::AwaitFrame::name.starts_with("Next") && vproc::room::AwaitFrame{}.added == 1);
