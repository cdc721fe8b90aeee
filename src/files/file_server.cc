#include "files/file_server.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <boost/asio/post.hpp>

#include "base/callbacks.h"
#include "files/anchor.h"
#include "files/checkpoints.h"
#include "files/folder_name.h"
#include "files/folders.h"
#include "files/log_files.h"
#include "files/own_mounts.h"
#include "files/run_marks.h"
#include "ties/places.h"

namespace vproc::files {
namespace {

constexpr Duration close_patience = 250ms;

agent::Workers::Lane lane_of(std::string_view path) {
  return std::hash<std::string_view>()(path.substr(0, path.rfind('/')));
}

local::TestLock* lock_test_in(PathRequest& request) {
  auto* tend = std::get_if<Tend>(&request.operation);
  return tend != nullptr ? std::get_if<local::TestLock>(&tend->request) : nullptr;
}

OrErrno<std::shared_ptr<Descriptor>> perform(const Open& open) { return open.perform(); }

// For an operation that has no one route. Those of receipts.h and checkpoints.h walk their paths themselves.
OrErrno<std::shared_ptr<Descriptor>> perform_unwalked(SharedPaths*, const Open& open) {
  return perform(open);
}
OrErrno<std::string> perform_unwalked(SharedPaths* shared, const PathOperation& operation) {
  const auto* tend = std::get_if<Tend>(&operation);
  const local::Request* request = tend != nullptr ? &tend->request : nullptr;
  const auto encoded = [](const local::Reply& reply) { return encode(reply); };
  if (const auto* stamp = std::get_if<local::Stamp>(request)) return take_stamps(*stamp, shared).map(encoded);
  if (const auto* run = std::get_if<local::MarkRun>(request)) return mark_run(*run, shared).map(encoded);
  if (const auto* file = std::get_if<local::Unlink>(request)) return unlink_file(*file, shared).map(encoded);
  if (const auto* log = std::get_if<local::ReadLog>(request)) return read_log(*log, shared).map(encoded);
  if (const auto* folder = std::get_if<local::Checkpoint>(request))
    return tend_checkpoint(*folder, shared).map(encoded);
  if (const auto* folder = std::get_if<local::ProvideFolder>(request))
    return provide_folder(*folder, shared).map(encoded);
  return perform(operation);
}

OrErrno<std::shared_ptr<Descriptor>> perform_walked(const Reached& file, Open open) {
  open.flags = flags_to_open(file, open.flags);
  return perform(open);
}
OrErrno<std::string> perform_walked(const Reached&, const PathOperation& operation) {
  return perform(operation);
}

bool is_listing(const Open& /*open*/) { return false; }
bool is_listing(const PathOperation& operation) { return std::holds_alternative<List>(operation); }

bool asks_to_run(const Open& /*open*/) { return false; }
bool asks_to_run(const PathOperation& operation) {
  const auto* access = std::get_if<Access>(&operation);
  return access != nullptr && access->mode == X_OK;
}

bool gives_path(const Open& /*open*/) { return false; }
bool gives_path(const PathOperation& operation) {
  return std::holds_alternative<Resolve>(operation) || std::holds_alternative<Identify>(operation);
}

// On a thread. `shared` and `anchor` may be null. A working directory's old path may lead anywhere by now, so
// only the walk from the folder itself can fail the call.
template <class Operation>
auto walk_and_perform(SharedPaths* shared, Anchor* anchor, const std::string& top,
                      const Operation& operation) {
  if (shared != nullptr && anchor != nullptr) {
    for (std::string& path : anchor->paths_to_try()) std::ignore = walk(*shared, {.path = std::move(path)});
  }
  const auto work = [&]() -> decltype(perform(operation)) {
    std::optional<Route> route = shared != nullptr ? route_of(operation) : std::nullopt;
    if (!route) return perform_unwalked(shared, operation);
    // Its interpreter or loader may be in a local place, and only a shell can still go there.
    if (!shared->covered.empty() && asks_to_run(operation)) route->aim = Route::Aim::run;
    if (route->folder != AT_FDCWD && gives_path(operation)) {
      if (const auto renewed = renew_name(*shared, route->folder); !renewed)
        return tl::unexpected(renewed.error());
    }
    return walk(*shared, *route).and_then([&](const Reached& file) {
      return perform_walked(file, operation);
    });
  };
  return perform_from(anchor, work, top);
}

// Whether it only looks at something on the machine's own disk, as most of the search for a command does. To
// hand that to a thread would take longer than to wait for it.
bool is_brief(SharedPaths& shared, const PathOperation& operation) {
  constexpr std::uint64_t longest_brief_load = 4 << 10;
  const auto* load = std::get_if<Load>(&operation);
  const bool only_looks = std::holds_alternative<Stat>(operation) ||
                          std::holds_alternative<Access>(operation) ||
                          (load != nullptr && load->limit <= longest_brief_load);
  const std::optional<Route> route =
      only_looks && shared.covered.empty() ? route_of(operation) : std::nullopt;
  if (!route) return false;
  const OrErrno<Reached> reached = walk_at_once(shared, *route);
  return reached && reached->is_prompt && !reached->has_passed_proc && !mounts::is_kernels(reached->path);
}

// Our own writes are flushed as they are made.
OrErrno<std::string> refresh_and_perform(SharedPaths* shared, const FileOperation& operation,
                                         Descriptor& file) {
  if (shared == nullptr || std::holds_alternative<Write>(operation)) return perform(operation, file);
  return shared->refresh_open_file(file.fd()).and_then([&] { return perform(operation, file); });
}

}  // namespace

// A named pipe may be on a file server, which is not to be asked.
agent::PromptCalls::Lock pipe_lock(int fd) {
  struct statx found {};
  statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &found);
  return found.stx_ino;
}

FileServer::FileServer(agent::Agent& agent, os::SharedWords dropped) : agent_(agent), dropped_(dropped) {
  if (agent.is_fenced()) keep_own_mounts();
  agent::Channel& channel = agent.channel();
  channel.on_urgent<ShareMounts>(std::bind_front(&FileServer::share_mounts, this));
  channel.on_urgent<ShareFolders>(
      [this](ShareFolders news) { shared_->mounts().share(std::move(news.points)); });
  channel.on<PathRequest>([this](PathRequest request) {
    const local::TestLock* test = lock_test_in(request);
    if (test != nullptr && test->asks_only_agent)
      return answer(request.id, encode(local::Reply{.exist = {static_cast<std::uint8_t>(may_hold(*test))}}));
    const std::string path(path_of(request.operation));
    if (request.start && path.empty() && std::holds_alternative<Resolve>(request.operation)) {  // Io::locate
      const OrErrno<std::string> found = anchor_for(*request.start)->present_path();
      return answer(request.id, found.map([](const std::string& present) { return encode(present); }));
    }
    if (shared_ != nullptr && !request.start && recent_closes_.empty() &&
        is_brief(*shared_, request.operation))
      return answer(request.id, perform(request.operation));
    run_on_path(request.id, path, request.start, std::move(request.operation),
                [this, id = request.id](const OrErrno<std::string>& result, bool is_wanted) {
                  if (is_wanted) answer(id, result);
                });
  });
  channel.on<OpenRequest>(std::bind_front(&FileServer::open, this));
  channel.on<Release>([this](Release message) { anchors_.erase(message.number); });
  channel.on<Abandon>([this](Abandon message) { abandon(message.id); });
  channel.on<WatchRequest>(std::bind_front(&FileServer::watch, this));
  channel.on<FileRequest>([this](FileRequest request) { enqueue(std::move(request)); });
  channel.on<CloseRequest>([this](CloseRequest request) { enqueue(request); });
}

// Any message may be an effect of what another machine has done, so each begins an epoch.
void FileServer::share_mounts(ShareMounts message) {
  const auto tell_daemon = [&agent = agent_](std::string objection) {
    boost::asio::post(agent.loop(), [&agent, refusal = MountRefused{std::move(objection)}] {
      agent.channel().send(refusal);
    });
  };
  know_markers(message.declared.markers);
  shared_ =
      std::make_shared<SharedPaths>(std::move(message.declared), agent_.job().tmpdir, dropped_, tell_daemon);
  shared_->covered = std::move(message.covered);
  has_neighbours_ = message.has_neighbours;
  agent_.channel().set_herald([shared = shared_] { shared->begin_epoch(); });
}

// In the node's own process, RealFiles takes the descriptor over itself.
AdoptedFile FileServer::adopt(int fd, std::uint32_t type) {
  if (agent_.is_fenced()) {
    files_[fd] = {.descriptor = std::make_shared<Descriptor>(fd, type),
                  .lane = static_cast<agent::Workers::Lane>(fd)};
  }
  return {fd, type};
}

void FileServer::close_later(int fd) {
  close_on_thread(std::make_shared<Descriptor>(fd, 0U), fd, [] {});
}

int FileServer::lend(int fd) {
  const auto file = files_.find(fd);
  return file == files_.end() ? fd : file->second.descriptor->lend();
}

std::vector<int> FileServer::descriptors() const {
  std::vector<int> all;
  all.reserve(files_.size());
  for (const auto& [fd, file] : files_) all.push_back(fd);
  return all;
}

// Beyond so many, a folder is found afresh for each call, so that a job's files still get descriptors.
std::shared_ptr<Anchor> FileServer::anchor_for(const Start& start) {
  constexpr std::size_t most_anchors = 256;
  if (const auto known = anchors_.find(start.number); known != anchors_.end()) return known->second;
  auto anchor = std::make_shared<Anchor>(start.folder);
  if (anchors_.size() < most_anchors) anchors_[start.number] = anchor;
  return anchor;
}

// `done` is given the result, and whether it is still wanted.
template <class Operation, class Done>
void FileServer::run_on_path(CallId id, std::string_view path, const std::optional<Start>& start,
                             Operation operation, Done done) {
  if (is_about_processes(path)) {
    const OrErrno<void> mounted = agent_.mount_proc();
    if (!mounted) return answer(id, tl::unexpected(mounted.error()));
    const bool lists_all = is_listing(operation) && agent_.is_fenced() && ties::normal_path(path) == "/proc";
    if (agent_.proc_root() < 0 && (lists_all || names_cluster_pid(path))) {
      // The error may end only a subshell, which its script takes for a "no".
      if (agent_.is_fenced()) agent_.channel().send(MountRefused{std::string(describe_errno(no_jobs_proc))});
      return answer(id, tl::unexpected(no_jobs_proc));
    }
    use_jobs_proc(agent_.proc_root());
  }
  const auto is_wanted = std::make_shared<std::atomic<bool>>(true);
  is_wanted_[id] = is_wanted;
  const std::shared_ptr<Anchor> anchor = start ? anchor_for(*start) : nullptr;
  after_closes([=, this, lane = lane_of(path), top = start ? start->folder.path : ""] {
    agent_.workers().run(
        lane,
        [=, shared = shared_] {
          return *is_wanted ? walk_and_perform(shared.get(), anchor.get(), top, operation)
                            : tl::unexpected(ECANCELED);
        },
        [=, this](auto result) {
          is_wanted_.erase(id);
          done(std::move(result), *is_wanted);
        });
  });
}

void FileServer::open(OpenRequest request) {
  run_on_path(request.id, request.open.path, request.start, request.open,
              [this, id = request.id, lane = lane_of(request.open.path)](
                  OrErrno<std::shared_ptr<Descriptor>> opened, bool is_wanted) {
                if (!opened) return answer(id, tl::unexpected(opened.error()));
                const AdoptedFile file{(*opened)->fd(), (*opened)->type()};
                files_[file.fd] = {.descriptor = std::move(*opened), .opened_by = id, .lane = lane};
                if (!is_wanted) return close(id, file.fd);
                answer(id, encode(file));
              });
}

void FileServer::abandon(CallId id) {
  if (const auto call = is_wanted_.find(id); call != is_wanted_.end()) {
    *call->second = false;
    return;
  }
  const auto opened = std::ranges::find(files_, id, [](const auto& entry) { return entry.second.opened_by; });
  if (opened != files_.end()) close(id, opened->first);
}

void FileServer::watch(WatchRequest request) {
  const auto file = files_.find(request.fd);
  if (file == files_.end()) return answer(request.id, tl::unexpected(EBADF));
  file->second.watches.at(static_cast<int>(request.direction)) =
      files::watch(agent_.loop(), *file->second.descriptor, request.direction,
                   [this, id = request.id] { answer(id, ""); });
}

template <class Request>
void FileServer::enqueue(Request request) {
  const auto file = files_.find(request.fd);
  if (file == files_.end()) return answer(request.id, tl::unexpected(EBADF));
  file->second.waiting.emplace_back(std::move(request));
  if (!file->second.is_busy) serve_waiting(file->first);
}

void FileServer::serve_waiting(int fd) {
  Served& file = files_.at(fd);
  while (!file.waiting.empty() && !file.is_busy) {
    auto next = std::move(file.waiting.front());
    file.waiting.pop_front();
    if (const auto* last = std::get_if<CloseRequest>(&next)) return close(last->id, fd);
    auto& request = std::get<FileRequest>(next);
    if (S_ISFIFO(file.descriptor->type())) {
      serve_pipe(file.descriptor, std::move(request));
      continue;
    }
    if (const auto* apply = std::get_if<Apply>(&request.operation);
        apply != nullptr && apply->call.kind == FileCall::Kind::may_close_unseen) {
      find_watcher(fd, [this, id = request.id](bool is_watched) {
        answer(id, is_watched ? tl::unexpected(close_is_watched) : OrErrno<std::string>());
      });
      continue;
    }
    file.is_busy = true;
    std::optional<Lock> lock;
    if (const auto* asked = std::get_if<Lock>(&request.operation)) lock = *asked;
    auto start = [this, fd, &file, lock, request = std::move(request)]() mutable {
      agent_.workers().run(
          file.lane,
          [operation = std::move(request.operation), held = file.descriptor, shared = shared_] {
            return refresh_and_perform(shared.get(), operation, *held);
          },
          [this, fd, &file, lock, id = request.id](const OrErrno<std::string>& result) {
            int error = 0;
            if (lock && result) on_lock(fd, lock->how, error);
            answer(id, error == 0 ? result : tl::unexpected(error));
            file.is_busy = false;
            serve_waiting(fd);
          });
    };
    if (lock) {
      after_closes(std::move(start));
    } else {
      start();
    }
  }
}

// The calls on all pipes take effect in the order in which they came, unless a pipe is stuck or waits for a
// sweep.
void FileServer::serve_pipe(const std::shared_ptr<Descriptor>& pipe, FileRequest request) {
  const auto result = std::make_shared<OrErrno<std::string>>();
  const bool writes = std::holds_alternative<Write>(request.operation);
  const bool is_about_mode = std::holds_alternative<Apply>(request.operation);
  const auto done = [=, this, id = request.id] {
    const bool has_news = result->has_value() ? !writes && !is_about_mode : result->error() == EPIPE;
    if (!has_news) return answer(id, *result);
    after_sweep(Sweep::flush, pipe->fd(), [=, this] { answer(id, *result); });
  };
  auto start = [=, this, operation = std::move(request.operation)]() mutable {
    agent_.prompt_calls().run(
        pipe_lock(pipe->fd()), [=, operation = std::move(operation)] { *result = perform(operation, *pipe); },
        done);
  };
  if (!writes) return start();
  after_sweep(Sweep::refresh, pipe->fd(), std::move(start));
}

void FileServer::close(CallId id, int fd) {
  Served file = std::move(files_.extract(fd).mapped());
  file.watches = {};
  const auto done = [this, id] { answer(id, ""); };
  if (!S_ISFIFO(file.descriptor->type())) return close_on_thread(std::move(file.descriptor), file.lane, done);
  after_sweep(Sweep::refresh, fd, [this, fd, done, pipe = file.descriptor] {
    agent_.prompt_calls().run(
        pipe_lock(fd), [pipe] { pipe->close(); }, done);
  });
}

void FileServer::close_on_thread(std::shared_ptr<Descriptor> descriptor, agent::Workers::Lane lane,
                                 std::function<void()> done) {
  const auto forget = [this, number = closes_](const auto&...) {
    recent_closes_.erase(number);
    release_held();
  };
  auto patience = std::make_unique<boost::asio::steady_timer>(agent_.loop(), close_patience);
  patience->async_wait([forget](const boost::system::error_code& cancelled) {
    if (!cancelled) forget();
  });
  recent_closes_[closes_] = std::move(patience);
  ++closes_;
  agent_.workers().run(
      lane,
      [descriptor = std::move(descriptor)]() -> OrErrno<void> {
        if (const int error = descriptor->close(); error != 0) return tl::unexpected(error);
        return {};
      },
      [this, done = std::move(done), forget](OrErrno<void> closed) {
        if (!closed) agent_.channel().send(BytesRefused{closed.error()});
        done();
        forget();
      });
}

void FileServer::after_closes(std::function<void()> start) {
  held_.emplace_back(closes_, std::move(start));
  release_held();
}

void FileServer::release_held() {
  while (!held_.empty() && (recent_closes_.empty() || recent_closes_.begin()->first >= held_.front().first)) {
    const auto start = std::move(held_.front().second);
    held_.pop_front();
    start();
  }
}

void FileServer::answer(CallId id, const OrErrno<std::string>& result) {
  if (!result) return agent_.channel().send(Answer{id, result.error()});
  if (result->size() > largest_result) return agent_.channel().send(Answer{id, ENOMEM});
  std::size_t sent = 0;
  do {
    const bool is_last = result->size() - sent <= largest_piece;
    agent_.channel().send(Answer{id, 0, result->substr(sent, largest_piece), is_last});
    sent += largest_piece;
  } while (sent < result->size());
}

}  // namespace vproc::files
