#include "obituary/watcher_link.h"

#include <fcntl.h>

#include "base/wire.h"
#include "os/readiness.h"
#include "os/self.h"

namespace vproc::obituary {

WatcherLink::WatcherLink(boost::asio::io_context& loop, net::Credentials credentials, os::Lifeline lifeline)
    : loop_(loop),
      credentials_(std::move(credentials)),
      lifeline_(std::move(lifeline)),
      connection_(loop),
      retry_(loop) {}

void WatcherLink::leave(Will will) {
  will_ = std::move(will);
  deliver();
}

void WatcherLink::deliver() {
  if (!connection_.is_open() && !connect()) return retry_later();
  os::Parcel parcel{encode(Request(will_))};
  parcel.descriptors.emplace_back(::fcntl(lifeline_.watched.get(), F_DUPFD_CLOEXEC, 0));
  if (!os::send_parcel(connection_.native_handle(), parcel)) retry_later();
}

// Of several daemons that find no watcher, only one gets the name.
bool WatcherLink::connect() {
  const os::Fd listener = listen_as_watcher(credentials_);
  os::Fd connection = connect_to_watcher(credentials_);
  if (!connection) return false;
  if (listener && !os::execute_self(loop_, watcher_name, {listener.get()})) return false;
  connection_.assign(connection.release());
  // The watcher says nothing, so it has gone.
  os::when_ready(connection_, connection_.wait_read, lifetime_, [this] { retry_later(); });
  return true;
}

void WatcherLink::retry_later() {
  connection_.close();
  retry_.expires_after(1s);
  retry_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) deliver();
  });
}

}  // namespace vproc::obituary
