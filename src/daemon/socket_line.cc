#include "daemon/socket_line.h"

#include "net/dialer.h"
#include "net/socket.h"

namespace vproc {
namespace {

class SocketLine final : public ClientLine, private net::Connection::Owner {
 public:
  explicit SocketLine(std::shared_ptr<net::Connection> connection) : connection_(std::move(connection)) {
    connection_->serve(*this);
    connection_->channel().limit_frames(client::longest_request);
    if (is_remote()) net::make_patient(connection_->channel().fd());
  }
  ~SocketLine() override { connection_->close(); }

  void bind(std::weak_ptr<Session> session) { session_ = std::move(session); }

  void send(std::vector<std::string> frames) override {
    for (const std::string& frame : frames) connection_->channel().queue(frame);
    connection_->flush();
  }
  std::size_t unsent() const override { return connection_->channel().unsent(); }
  std::size_t unfinished() const override { return connection_->channel().unfinished(); }
  void set_reading(bool reading) override { connection_->pause_reading(!reading); }
  bool is_remote() const override { return connection_->channel().tls() != nullptr; }
  Duration silence() const override { return silence_.read(connection_->channel().fd()); }

 private:
  void on_frame(net::Connection&, std::string_view frame) override {
    if (const auto session = session_.lock()) session->receive(frame);
  }
  void on_read(net::Connection&) override {
    if (const auto session = session_.lock()) session->buffers_changed();
  }
  void on_close(net::Connection&) override {
    const auto session = session_.lock();
    if (!session) return;
    session->was_aborted = is_remote() && connection_->channel().was_aborted();
    session->disconnected();
  }
  void on_drained(net::Connection&) override {
    const auto session = session_.lock();
    if (!session) return;
    session->drained();
    session->buffers_changed();
  }

  std::shared_ptr<net::Connection> connection_;
  std::weak_ptr<Session> session_;
  mutable net::SilenceGauge silence_;
};

}  // namespace

Session& open_session(Sessions& sessions, std::shared_ptr<net::Connection> connection, net::Identity identity,
                      Restrictions restrictions) {
  const Duration round_trip = net::round_trip_of(connection->channel().fd());
  const pid_t peer = net::pid_of_peer(connection->channel().fd());
  auto owner = std::make_unique<SocketLine>(std::move(connection));
  SocketLine& line = *owner;
  const auto session =
      sessions.open({identity.uid, identity.gid, std::move(identity.groups)}, std::move(owner));
  session.lock()->restrictions = std::move(restrictions);
  session.lock()->time_to_call = net::round_trips_to_call * round_trip;
  session.lock()->real_pid = peer;
  line.bind(session);
  return *session.lock();
}

}  // namespace vproc
