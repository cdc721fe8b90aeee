// A job begins without those of stdout and stderr that its client began without.
#pragma once

#include <string_view>

namespace vproc::client {

// A launch's variable, with a bit for each such descriptor. It comes before `ignored_signals_variable`.
inline constexpr std::string_view closed_outputs_variable = "VP_CLOSED_OUTPUTS=";

}  // namespace vproc::client
