// Connections to other nodes: opened on demand, used both ways, and closed when idle. They carry packets and
// may lose them, so closing one is always safe: Links, above, recovers.
#pragma once

#include <bitset>
#include <functional>
#include <list>
#include <vector>

#include "net/blockages.h"
#include "net/connection.h"
#include "net/credentials.h"

namespace vproc::net {

struct PeerRoute {
  std::string address;
  bool local = false;    // By Unix socket, and not TLS.
  bool is_kept = false;  // However long it is idle, since it is the one between two machines.
};

struct PeerHooks {
  std::function<std::optional<PeerRoute>(NodeId)> route;
  std::function<void(std::string_view packet)> packet;
  std::function<void(NodeId)> lost;  // Packets to or from it may have been lost.
  std::function<void(NodeId, std::string_view why)> refused;
};

struct PeerOptions {
  // The grid and the children of a shot stay connected; a larger crowd does not.
  std::size_t regulars = 512;
  Duration crowd_idle = 15s;
  Duration regular_idle = 10min;
};

class Peers {
 public:
  Peers(Poller& poller, NodeId self, const Credentials& credentials, PeerHooks hooks,
        const PeerOptions& options = {});
  ~Peers();

  // Closes the connections that were opened with a secret which is no longer accepted.
  void rekey(const Credentials& credentials);

  // Packets wait for `flush`, so that all that a turn sends and relays to a node is one write.
  void send(NodeId to, std::string_view packet);
  void flush();
  void adopt(std::shared_ptr<Connection> connection, NodeId from);
  void disconnect_if(const std::function<bool(NodeId)>& condition);
  // The nodes whose packets wait in long queues, which may include this one. Their connections get more time.
  void set_late(const std::bitset<max_node + 1>& late);
  bool is_connected(NodeId node) const;
  // Whether what we send arrives at its machine, as far as the kernel knows.
  bool reaches(NodeId node);
  // Whether the kernel knows that it does not. A shortage here, or a peer that hangs up, is no sign of that,
  // and nor is a full link.
  bool is_blocked(NodeId node);
  // So many bytes fill the largest packet that the connection sends. It dials, if there is none.
  std::size_t full_packet(NodeId node);
  std::size_t connection_count() const { return lines_.size(); }

 private:
  struct Line;
  Line* line_to(NodeId node);
  Line* dial(NodeId to);
  bool is_blocked(Line& line);
  void set_patience(Line& line) const;
  Line& add_line(NodeId node);
  void remove(Line& line);
  void close_idle();

  Poller& poller_;
  NodeId self_;
  std::string key_name_;
  Key key_;
  std::uint64_t cluster_;
  PeerHooks hooks_;
  PeerOptions options_;
  std::list<Line> lines_;      // The least recently used first.
  std::vector<Line*> chosen_;  // By node: the one we send on. Two nodes that dial at once have a spare.
  std::vector<std::uint16_t> line_counts_;  // By node.
  std::bitset<max_node + 1> failed_;        // The latest connection was refused, or timed out.
  std::vector<std::shared_ptr<Connection>> unflushed_;
  std::bitset<max_node + 1> late_;
  Blockages blockages_;
  Timer idle_timer_;
};

}  // namespace vproc::net
