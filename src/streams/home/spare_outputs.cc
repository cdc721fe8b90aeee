#include "streams/home/spare_outputs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/lifetime.h"

namespace vproc::streams {
namespace {

constexpr Duration sweep_interval = 250ms;
constexpr int most_idle_sweeps = 20;

// Others can foresee its name. A file server may give root's files to nobody.
bool is_own_file(const FileStatus& file, Uid user) {
  constexpr std::uint32_t nobody = 65534;
  return S_ISREG(file.mode) && (Uid{file.uid} == user || (user == root_uid && file.uid == nobody));
}

}  // namespace

class SpareOutputs::Output final : ClientDevices {
 public:
  Output(SpareOutputs& owner, JobId id, std::string path)
      : owner_(owner),
        id_(id),
        path_(std::move(path)),
        streams_(*this, std::bind_front(&Output::answer, this)) {}

  void take(Incarnation from, const ToSpareOutput& message) {
    if (!job_) job_ = message.job;
    idle_sweeps_ = 0;
    unanswered_[from] = std::max(unanswered_[from], Reader(message.request).take<Token>());
    streams_.treat_outputs_as_pipes();
    streams_.receive(encode(FrameToClient{from, message.request}));
  }

  void go_on() { streams_.on_ready(); }

  // False once it can be forgotten. A stalled file server must not keep a killed process from ending.
  bool sweep() {
    if (!std::exchange(has_answered_, false) && idle_sweeps_ > 0) {
      for (const auto& [node, token] : unanswered_) owner_.post_.send(node, ClientSilent{id_, token});
    }
    if (!job_) go_on();
    return ++idle_sweeps_ < most_idle_sweeps || !streams_.is_flushed();
  }

 private:
  struct Idle {};
  struct Writing {};

  OrErrno<std::string> read(Channel /*channel*/, std::size_t /*limit*/, Until /*until*/) override {
    return "";
  }
  OrErrno<bool> probe(Channel /*channel*/) override { return false; }
  bool is_file(Channel /*channel*/) const override { return true; }

  OrErrno<std::size_t> write(Channel /*channel*/, std::string_view data) override {
    if (std::holds_alternative<OrErrno<std::size_t>>(state_))
      return std::get<OrErrno<std::size_t>>(std::exchange(state_, Idle{}));
    // An ended process's last lines may come first. Its parent's node sends them too, and knows the job.
    if (!job_) return tl::unexpected(idle_sweeps_ < most_idle_sweeps ? EAGAIN : EIO);
    if (std::holds_alternative<Idle>(std::exchange(state_, Writing{}))) {
      append(std::string(data), lifetime_.guard([this](OrErrno<std::size_t> count) {
        state_ = count.map_error(
            [](int error) { return error == EAGAIN ? EEXIST : error; });  // A FIFO gives that.
        if (count && !std::exchange(has_told_user_, true))
          owner_.notify_(id_, {"what the job wrote after its client had gone was sent to " + path_, false});
        owner_.ready_timer_.set_within(0s);
      }));
    }
    return tl::unexpected(EAGAIN);
  }

  // The file is opened for each write, so that it keeps no node from being drained.
  void append(const std::string& data, const FileCallback<std::size_t>& done) {
    const auto write = [=, user = job_->uid](const OrErrno<std::shared_ptr<File>>& file) {
      if (!file) return done(tl::unexpected(file.error()));
      (*file)->call({FileCall::Kind::describe}, [=](const OrErrno<std::string>& described) {
        const auto status = decode<OpenFileStatus>(described.value_or(""));
        if (!status || !is_own_file(status->file, user)) return done(tl::unexpected(EEXIST));
        (*file)->write(data, done);
      });
    };
    owner_.files_.open(*job_, path_, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, S_IRUSR | S_IWUSR, write);
  }

  void answer(const std::string& frame) {
    has_answered_ = true;
    for (Reader in(frame); !in.rest().empty();) {
      auto item = in.take<FrameFromClient>();
      const auto last = unanswered_.find(item.to);
      if (item.reply && last != unanswered_.end() && last->second == item.reply->token)
        unanswered_.erase(last);
      owner_.post_.send(item.to, FromClient{id_, std::move(item.reply)}, Urgency::prompt, Bearing::of(id_));
    }
  }

  SpareOutputs& owner_;
  JobId id_;
  std::string path_;
  std::optional<Job> job_;
  ClientStreams streams_;
  std::variant<Idle, Writing, OrErrno<std::size_t>> state_;
  absl::btree_map<Incarnation, Token> unanswered_;  // The last request of each node that has one.
  int idle_sweeps_ = 0;
  bool has_answered_ = false;  // Since the last sweep.
  bool has_told_user_ = false;
  Lifetime lifetime_;
};

NodeId stand_in_for_client(const Roster& roster, JobId job) {
  if (roster.is_up(job.origin()) && roster.find(job.origin())->takes_work) return job.origin();
  const std::vector<Member>& members = roster.view().members;
  const auto worker = std::ranges::find_if(members, &Member::takes_work);
  return worker != members.end() ? worker->node : roster.here();
}

SpareOutputs::SpareOutputs(Timers& timers, Post& post, FileSystem& files, Notify notify)
    : post_(post),
      files_(files),
      notify_(std::move(notify)),
      ready_timer_(timers,
                   [this] {
                     for (const auto& [job, output] : outputs_) output->go_on();
                   }),
      sweep_timer_(timers, [this] { sweep(); }) {
  post.on<ToSpareOutput>([this](Incarnation from, const ToSpareOutput& message) {
    std::unique_ptr<Output>& output = outputs_[message.id];
    if (output == nullptr) output = std::make_unique<Output>(*this, message.id, message.path);
    output->take(from, message);
    sweep_timer_.set_within(sweep_interval);
  });
}

SpareOutputs::~SpareOutputs() = default;

void SpareOutputs::sweep() {
  absl::erase_if(outputs_, [](const auto& entry) { return !entry.second->sweep(); });
  if (!outputs_.empty()) sweep_timer_.set(sweep_interval);
}

}  // namespace vproc::streams
