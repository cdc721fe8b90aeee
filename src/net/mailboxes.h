// Packets between the nodes of one machine, through shared memory. There is no connection to make, and a
// node that is awake is reached with no system call, so a node that 1,000 others write to at once keeps up.
//
// Nobody ever waits for anybody: a writer that is killed or paused halfway only keeps a few cells from use.
// A packet that does not fit is refused, and goes by socket. Links restores the order.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <memory>

#include "net/credentials.h"
#include "net/turnstile.h"

namespace vproc::net {

class Mailboxes {
 public:
  static Outcome<std::unique_ptr<Mailboxes>> open(boost::asio::io_context& loop, NodeId self,
                                                  const Credentials& credentials);
  // For when no node of the cluster is left on this machine.
  static void remove(const Credentials& credentials);
  ~Mailboxes();

  // Only this incarnation's packets are left in our mailbox from now on.
  void serve(ViewNumber since);
  bool reaches(Incarnation node) const;
  // Whether more than a few dozen packets wait for it.
  bool is_behind(NodeId node) const;
  // False if the node has no mailbox here, or no room in it.
  bool send(Incarnation to, std::string_view packet);
  // Wakes those that `send` found asleep.
  void flush();
  void receive(const std::function<void(std::string_view packet)>& on_packet);

  // Asks writers to wake the event loop. False if there is mail already, and the caller must not block.
  bool doze();
  void wake();

  void ring(NodeId node);  // Wakes its event loop, whether or not it has mail.

  Turnstile& turnstile();

 private:
  struct Header;
  struct Arena;
  using Blocks = std::array<std::uint32_t, max_node / 32 + 1>;  // A set of nodes, 32 to a word.
  using Bell = boost::asio::local::datagram_protocol;

  Mailboxes(boost::asio::io_context& loop, NodeId self, std::string name, Arena* arena);
  Bell::endpoint bell_of(NodeId node) const;
  void listen();
  void unmap_far_shelves();
  void share_out(const Blocks& sleepers);
  void entrust(Blocks sleepers);
  void rouse(std::size_t block, std::uint32_t nodes);

  NodeId self_;
  std::string name_;
  Arena* arena_;
  Bell::socket bell_;
  Fd ringer_;
  Blocks sleepers_{}, entrusted_{};
  boost::container::flat_set<std::uintptr_t>
      far_spans_;  // Those beyond the first shelves that it has mapped.
  boost::asio::steady_timer recheck_;
  bool rechecking_ = false;
};

}  // namespace vproc::net
