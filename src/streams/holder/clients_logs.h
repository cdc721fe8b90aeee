// A job may open by its name the very file that its client has as stdout or stderr. One kernel must make all
// of a log's appends, and the client is no keeper. So the client makes those appends too, and each takes a
// *detour*:
//
//   1. The opening's home finds its inode among Job::clients_files, and answers with the file's status.
//   2. The client makes the append, if that is its file.
//   3. The home is told so, and catches up with the file's size.
//
// If it is another file, or that client has gone, the home makes this append and all later ones. No home ever
// waits for a client.
#pragma once

#include "streams/protocol.h"

namespace vproc::streams {

struct Call;

struct Detour {
  enum class Step : std::uint8_t { to_home, to_client, back_to_home, refused };
  Step step = Step::to_home;
  Channel channel = Channel::output;
  NamedLog log;
};

// In place of an errno. The pieces that a real program sends ahead of a write are too long for a client.
inline constexpr int too_long_for_client = -8;

bool is_on_detour(const Call& call, Detour::Step step);
std::optional<Operation> request_on_detour(const Call& call);  // Unless it is the call's own.
ClientsLog word_on_clients_log(const Call& call);
// True if the answer has only taken the call to its next step.
bool follow_detour(Call& call, const Answer& answer);

}  // namespace vproc::streams
