// The part of Homes that finds out, after a death, whether a pipe still has a reader.
//
// Whoever has waited for the last reader, and then writes, must get SIGPIPE. But a dead node may have passed
// its end on, and a living one may hold it only for a process that was lost as it moved away. So writes wait
// until some node has shown that it has a reader, or the last hold has gone.
#include <algorithm>

#include "streams/home/homes.h"

namespace vproc::streams {

bool Homes::may_be_broken(const Home& home) const {
  const auto has_reader = [&](Incarnation node) {
    if (node == roster_.self()) return !is_own_hold_in_doubt({home.id, Direction::in});
    const auto seen = home.readers_seen.find(node);
    return roster_.is_alive(node) &&
           (seen != home.readers_seen.end() ? seen->second : 0) >= roster_.last_loss();
  };
  return !home.open && !home.is_closed(Direction::in) && std::ranges::none_of(home.holders.in, has_reader);
}

// The job's agent hears of the doubt ahead of whatever could tell its programs of the reader's end.
void Homes::review_readers(Home& pipe) {
  if (!may_be_broken(pipe)) return;
  if (pipe.in_kernel && pipe.in_kernel->has_real_writer && hooks != nullptr)
    hooks->doubt_pipe(pipe.in_kernel->job, pipe.in_kernel->descriptor(Direction::in));
  const ViewNumber view = roster_.view().number;
  for (const Incarnation node : pipe.holders.in) {
    if (roster_.is_alive(node) && std::exchange(pipe.readers_asked[node], view) != view)
      post_.send(node, AskIfReading{pipe.id});
  }
}

void Homes::note_reader(Home& pipe, Incarnation node, ViewNumber view) {
  if (pipe.open || !pipe.holders.in.contains(node)) return;
  const bool was_in_doubt = node == roster_.self() || may_be_broken(pipe);
  pipe.readers_seen[node] = view;
  if (was_in_doubt) wake_all(pipe, Direction::out);
}

}  // namespace vproc::streams
