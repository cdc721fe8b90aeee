#include "native/process/pid_files.h"

#include "os/readiness.h"

namespace vproc::native {
namespace {

constexpr Duration shortest_pause = 1ms, longest_pause = 100ms;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

PidFiles::PidFiles(agent::Agent& agent, Daemon& daemon)
    : agent_(agent), daemon_(daemon), timer_(agent.loop()) {
  agent.channel().on<bridge::Probed>(std::bind_front(&PidFiles::on, this));
}

bool PidFiles::add(RealFd write_end, PidFile file, bridge::Key holder) {
  const auto inode = procfs::inode_behind(procfs::self, write_end.get());
  if (!inode || inode->type != S_IFIFO || entries_.contains(*inode) || !write_end.leaves_plenty())
    return false;
  fcntl(write_end.get(), F_SETFL, O_NONBLOCK);
  fcntl(write_end.get(), F_SETPIPE_SZ, page_size);  // A user's pipes share a quota.
  Entry& entry =
      entries_.emplace(*inode, Entry{{file.pid}, {agent_.loop(), write_end.release()}, holder}).first->second;
  const auto on_last_close = [this, inode] { entries_.erase(*inode); };
  os::when_ready(entry.our_end, entry.our_end.wait_error, lifetime_, on_last_close);
  if (file.has_ended) on_ended(file.pid);
  return true;
}

RealFd PidFiles::open(PidFile file, bridge::Key holder, int flags) {
  auto [reader, writer] = RealFd::pipe();
  if (!add(std::move(writer), file, holder)) return RealFd();
  fcntl(reader.get(), F_SETFL, flags);
  return std::move(reader);
}

const PidFile* PidFiles::find(const procfs::Inode& inode) const {
  const auto found = entries_.find(inode);
  return found == entries_.end() ? nullptr : &found->second.file;
}

const PidFile* PidFiles::behind(pid_t tid, int fd) const {
  const auto inode = procfs::inode_behind(tid, fd);
  return inode ? find(*inode) : nullptr;
}

void PidFiles::look_at_children(bridge::Key holder) {
  bridge::WhichEnded question{holder};
  for (const auto& [inode, entry] : entries_) {
    if (entry.parent == holder && !entry.file.has_ended) question.children.push_back(entry.file.pid);
  }
  if (question.children.empty()) return;
  const bridge::WhichEnded::Answer answer = daemon_.ask(question);
  for (const Pid pid : answer.ended) on_ended(pid);
  for (auto& [inode, entry] : entries_) {
    if (entry.parent != holder || std::ranges::count(answer.strangers, entry.file.pid) == 0) continue;
    entry.parent.reset();
    probe_after(entry, {});
  }
}

void PidFiles::on_ended(Pid pid) {
  for (auto& [inode, entry] : entries_) {
    if (entry.file.pid != pid || entry.file.has_ended) continue;
    entry.file.has_ended = true;
    std::ignore = write(entry.our_end.native_handle(), "", 1);
  }
}

void PidFiles::on_signalled(Pid pid) {
  for (auto& [inode, entry] : entries_) {
    if (entry.file.pid == pid && !entry.parent) probe_after(entry, shortest_pause);
  }
}

// Its children may have inherited its pidfds.
void PidFiles::forget_holder(bridge::Key holder) {
  for (auto& [inode, entry] : entries_) {
    if (entry.parent != holder) continue;
    entry.parent.reset();
    probe_after(entry, shortest_pause);
  }
}

void PidFiles::probe_after(Entry& entry, Duration pause) {
  entry.pause = pause;
  entry.next_probe = now() + pause;
  wake_at(entry.next_probe);
}

void PidFiles::wake_at(Instant time) {
  if (timer_at_ && *timer_at_ <= time) return;
  timer_at_ = time;
  timer_.expires_at(time);
  timer_.async_wait(lifetime_.guard([this](const boost::system::error_code& cancelled) {
    if (!cancelled) probe_due();
  }));
}

// Those that have waited longest go first, and leave half the room to pidfd_open.
void PidFiles::probe_due() {
  timer_at_.reset();
  std::multimap<Instant, procfs::Inode> watched;
  for (const auto& [inode, entry] : entries_) {
    if (!entry.parent && !entry.file.has_ended && !entry.reply) watched.emplace(entry.next_probe, inode);
  }
  for (const auto& [due, inode] : watched) {
    if (due > now() || probes_.size() >= bridge::Probe::most_outstanding / 2)
      return wake_at(std::max(due, now() + shortest_pause));
    Entry& entry = entries_.at(inode);
    entry.reply = probe(entry.file.pid, std::bind_front(&PidFiles::take_reply, this, inode));
  }
}

void PidFiles::take_reply(const procfs::Inode& inode) {
  Entry& entry = entries_.at(inode);
  const bridge::Probed::State state = std::exchange(entry.reply, nullptr)->value().state;
  if (state == bridge::Probed::State::zombie || state == bridge::Probed::State::gone)
    return on_ended(entry.file.pid);
  probe_after(entry, std::clamp(2 * entry.pause, shortest_pause, longest_pause));
}

PidFiles::Reply PidFiles::probe(Pid pid, std::function<void()> on_reply) {
  auto reply = std::make_shared<Reply::element_type>();
  ++last_probe_;
  probes_[last_probe_] = {reply, std::move(on_reply)};
  daemon_.tell(bridge::Probe{last_probe_, pid});
  return reply;
}

void PidFiles::on(const bridge::Probed& answer) {
  const auto asked = probes_.extract(answer.id);
  const Reply reply = asked ? asked.mapped().reply.lock() : nullptr;
  if (reply == nullptr) return;
  *reply = answer;
  asked.mapped().on_reply();
}

}  // namespace vproc::native
