// Events as people and scripts read them.
#pragma once

#include <nlohmann/json.hpp>

#include "observe/types.h"

namespace vproc::cli {

std::string sentence_for(const observe::Event& event);
// `time` is now, on this machine.
nlohmann::ordered_json json_of(const observe::Event& event);

}  // namespace vproc::cli
