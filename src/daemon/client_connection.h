// A client's connection as its session sees it: authenticated frames that come and go only within the
// node's turns, so that a node without a lease neither acts for a client nor answers one.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/connection.h"
#include "net/socket.h"

namespace vproc {

class Clients;

// Dropping the last reference closes it.
class ClientConnection final : public std::enable_shared_from_this<ClientConnection>,
                               private net::Connection::Owner {
 public:
  struct Handlers {
    std::function<void(std::string_view frame)> on_frame;
    std::function<void()> on_close;    // The client has gone. Not called after `close`.
    std::function<void()> on_drained;  // Optional. Everything sent so far has been written.
  };

  ClientConnection(Clients& clients, std::shared_ptr<net::Connection> connection, net::Identity identity);
  ~ClientConnection();

  const net::Identity& identity() const { return identity_; }
  // A handler may drop or close the connection.
  void start(Handlers handlers) { handlers_ = std::move(handlers); }

  // The frame leaves at the end of this turn, even if the connection is closed or dropped meanwhile.
  void send(std::string_view frame);
  std::size_t unsent() const;
  // Frames that have already been read are still handled.
  void pause_reading(bool paused);
  void close();

 private:
  friend class Clients;
  void on_frame(net::Connection& connection, std::string_view frame) override;
  void on_close(net::Connection& connection) override;
  void on_drained(net::Connection& connection) override;
  void schedule();
  void handle_events();
  void flush();

  Clients& clients_;
  std::shared_ptr<net::Connection> connection_;
  net::Identity identity_;
  Handlers handlers_;
  std::vector<std::string> inbox_;
  std::size_t inbox_bytes_ = 0;
  bool scheduled_ = false, flush_due_ = false;
  bool paused_ = false, drained_ = false, hung_up_ = false, closed_ = false;
};

}  // namespace vproc
