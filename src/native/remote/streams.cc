#include "native/remote/streams.h"

#include <sys/stat.h>

#include "native/remote/remote_vproc.h"

namespace vproc::native {

struct RemoteStreams::Granted final : Description {
  Granted(RemoteStreams& streams, const bridge::Grant& grant)
      : Description(grant.kind, grant.readable, grant.writable, grant.terminal),
        streams(streams),
        key(grant.key),
        type(grant.type),
        device(grant.device),
        may_be_list(grant.may_be_list) {}
  Granted(const Granted&) = delete;
  ~Granted() {
    streams.granted_.erase(key);
    if (key < bridge::first_null_key) streams.daemon_.tell(bridge::GiveBack{key, grants});
  }

  RemoteStreams& streams;
  const bridge::StreamKey key;
  const std::uint32_t type;
  const std::string device;
  const bool may_be_list;
  std::uint64_t grants = 0;
  bridge::Loan loan;
};

Stream RemoteStreams::accept(const std::optional<bridge::Grant>& grant) {
  if (!grant) return nullptr;
  std::weak_ptr<Granted>& known = granted_[grant->key];
  std::shared_ptr<Granted> stream = known.lock();
  if (stream == nullptr) known = stream = std::make_shared<Granted>(*this, *grant);
  ++stream->grants;
  return stream;
}

Stream RemoteStreams::accept(const bridge::Grant& grant, const bridge::Loan& loan) {
  Stream stream = accept(grant);
  static_cast<Granted&>(*stream).loan = loan;
  return stream;
}

bridge::StreamKey RemoteStreams::key_of(const Stream& stream) {
  return stream == nullptr ? 0 : static_cast<const Granted&>(*stream).key;
}

std::uint32_t RemoteStreams::type_of(const Stream& stream) {
  return stream == nullptr ? 0 : static_cast<const Granted&>(*stream).type;
}

bool RemoteStreams::may_be_list(const Stream& stream) {
  return static_cast<const Granted&>(*stream).may_be_list;
}

std::optional<IoResult> RemoteStreams::poll(Io& io, RemoteVproc& self) {
  if (!io) return IoResult{.error = EINVAL};
  return io.poll(self.ios(), self.blocked());
}

bool RemoteStreams::may_be_lent(const Stream& stream) {
  const bridge::Loan& loan = static_cast<const Granted&>(*stream).loan;
  return loan.needs_pipe || loan.descriptor >= 0;
}

int RemoteStreams::lend(const Stream& stream) {
  auto& granted = static_cast<Granted&>(*stream);
  if (granted.loan.needs_pipe) {
    const int made = offer_pipe(granted.key);
    granted.loan = {made};
  }
  return granted.loan.descriptor < 0 ? -1 : files_.lend(granted.loan.descriptor);
}

// The daemon has the pipe's first bytes written by an ordinary call, which is served before a program can
// start.
int RemoteStreams::offer_pipe(bridge::StreamKey stream) {
  auto [reader, writer] = RealFd::pipe();
  if (!writer || !writer.leaves_plenty(2)) return -1;  // Each end may yet need one to be watched.
  for (const RealFd* end : {&reader, &writer})
    fcntl(end->get(), F_SETFL, 0);  // Programs get these very ones.
  const bridge::OfferPipe offer{stream, files_.adopt(reader.release(), S_IFIFO),
                                files_.adopt(writer.release(), S_IFIFO)};
  return daemon_.ask(offer).descriptor;
}

const bridge::Loan& RemoteStreams::loan_of(const Stream& stream) {
  return static_cast<const Granted&>(*stream).loan;
}

Stream RemoteStreams::null(int flags) {
  return accept(bridge::Grant{.key = bridge::first_null_key + (flags & O_ACCMODE)});
}

Stream RemoteStreams::terminal() { return accept(daemon_.ask(bridge::OpenTerminal{})); }

std::vector<int> RemoteStreams::homes() { return daemon_.ask(bridge::ListHomes{}); }

Stream RemoteStreams::find_file(int home, int flags) {
  return accept(daemon_.ask(bridge::FindFile{home, flags}));
}

Stream RemoteStreams::adopt(RealFd file, std::uint32_t type, int flags, const Provenance& provenance) {
  return accept(daemon_.ask(bridge::AdoptFile{files_.adopt(file.release(), type), flags, provenance}));
}

const std::string& RemoteStreams::device_of(const Stream& stream) {
  return static_cast<const Granted&>(*stream).device;
}

void RemoteStreams::seek_keeper(const LogName& log, std::function<void(bool)> done) {
  keepers_sought_[++last_question_] = std::move(done);
  daemon_.tell(bridge::SeekKeeper{last_question_, log});
}

void RemoteStreams::on(const bridge::KeeperFound& found) {
  if (const auto question = keepers_sought_.extract(found.id)) question.mapped()(found.is_here);
}

Stream RemoteStreams::adopt_pipe(RealFd end, Direction side, const std::vector<int>& same_pipe) {
  return accept(daemon_.ask(bridge::AdoptPipe{files_.adopt(end.release(), S_IFIFO), side, same_pipe}));
}

}  // namespace vproc::native
