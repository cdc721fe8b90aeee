// Listens for nodes and clients, and lets through only those that have proved who they are.
#pragma once

#include <functional>
#include <map>

#include "net/connection.h"
#include "net/greeting.h"

namespace vproc::net {

struct Listeners {
  static Outcome<Listeners> open(const Address& address);
  Fd local, tcp;
  Fd for_jobs;  // See own_farm.h. It may be missing.
};

struct ProvenClient {
  Identity identity;
  std::optional<TicketClaims> ticket;  // Empty for a caller on a Unix socket, or with a job's ticket.
  bool wants_passport = false;
  bool could_read_passport = true;  // Also false if the process that connected has gone.
  std::optional<JobClaims> job_ticket;

  bool is_local() const { return !ticket && !job_ticket; }
};

// The first two must call Connection::serve on a connection that they keep.
struct GateHooks {
  std::function<void(std::shared_ptr<Connection>, NodeId from)> node;
  std::function<void(std::shared_ptr<Connection>, ProvenClient)> client;
  std::function<void(std::string_view why)> turned_away;
};

class Gate final : private Connection::Owner, private Poller::Watcher {
 public:
  Gate(Poller& poller, Listeners listeners, NodeId self, const Credentials& credentials, GateHooks hooks);
  ~Gate();

 private:
  struct Stranger {
    std::shared_ptr<Connection> connection;
    Instant came;
    std::string origin;    // The user, or for TCP the machine.
    std::size_t cost = 0;  // In bytes.
    Fd process;            // That connected, if the kernel will not be able to say so later.
  };

  void on_ready(std::uint32_t events) override;
  void on_frame(Connection& connection, std::string_view frame) override;
  void on_close(Connection& connection) override;
  void on_read(Connection& connection) override;
  void set_cost(Stranger& stranger, std::size_t cost);
  void forget(const Connection& connection);
  void shed_strangers();
  void listen(std::uint32_t events);
  bool accept(const Fd& listener);
  void drop_strangers_from_before(Instant limit);
  Outcome<> admit(const std::shared_ptr<Connection>& connection, std::string_view hello, const Fd& process);
  Outcome<> admit(const std::shared_ptr<Connection>& connection, const NodeHello& hello);
  Outcome<> admit(const std::shared_ptr<Connection>& connection, const JobClaims& claims);
  Outcome<> admit(const std::shared_ptr<Connection>& connection, const ClientHello& hello,
                  std::uint32_t version, const Fd& process);

  Poller& poller_;
  Listeners listeners_;
  NodeId self_;
  const Credentials& credentials_;
  std::uint64_t cluster_;
  GateHooks hooks_;
  std::map<const Connection*, Stranger> strangers_;  // Those whose Hello has yet to come.
  std::map<std::string, std::size_t> cost_by_origin_;
  std::size_t cost_ = 0;
  Timer sweep_timer_, reopen_timer_;
};

}  // namespace vproc::net
