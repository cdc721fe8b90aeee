// The images of managed processes: a version, what kind of process it is, its fields, and a checksum.
#pragma once

#include <variant>

#include "shell/services.h"
#include "shell/state/state.h"

namespace vproc::shell {

struct SleepState {
  Duration remaining{};
  Text command;
  Descriptors descriptors;  // Held only so that their other ends see no end of file.
};

void save_image(Writer& image, const State& state, Services& services);
void save_image(Writer& image, const SleepState& state, Services& services);
// Empty, and `image` rejected, if it is damaged or of another version.
std::optional<std::variant<State, SleepState>> load_image(Reader& image, Services& services);

}  // namespace vproc::shell
