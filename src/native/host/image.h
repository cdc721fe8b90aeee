// A real process as a daemon holds it, before it has been started or while it moves.
#pragma once

#include "native/bridge/messages.h"
#include "streams/streams.h"

namespace vproc::stand_in {

// The frozen original of a process that is moving, or its copy.
struct Peer {
  NodeId node = no_node;
  bridge::Key key = 0;
  std::uint64_t transfer = 0;  // It tells one attempt at a move from the next.
};

// The file with a parked process's memory.
struct Tape {
  std::string path;  // Empty unless it is parked.
  SignalMask fatal_signals = 0;
};

struct Image {
  std::string command;
  bridge::Origin origin;
  std::vector<Stream> streams;
  std::uint64_t cpu_us = 0;  // What its job has been charged for it so far.
  bool is_outline = false;
  Tape tape;
  // Only at the destination.
  std::vector<Io> unanswered;  // Of each thread.
  Peer source;

  // `calls` are the unanswered ones of the original's threads.
  void save(Writer& out, const Streams& layer, const Peer& original,
            const std::vector<const Io*>& calls) const;
  static std::optional<Image> restore(Reader& in, Streams& layer, NodeId from);
};

}  // namespace vproc::stand_in
