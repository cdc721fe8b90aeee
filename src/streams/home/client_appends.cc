#include "streams/home/client_appends.h"

#include <fcntl.h>

#include <algorithm>

#include "streams/home/reopening.h"

namespace vproc::streams {
namespace {

constexpr Duration job_patience = 250ms;
constexpr int most_job_questions = 40;

}  // namespace

// A gateway may have none of the job's processes, and cannot start its agent without this.
struct ClientAppends::AskJob {
  static constexpr std::string_view name = "AskJobForLog";
  Token place = 0;
  JobId job;
};
struct ClientAppends::KnownJob {
  static constexpr std::string_view name = "JobForLog";
  Token place = 0;
  Job job;
};

class ClientAppends::Place {
 public:
  Place(ClientAppends& owner, Client client, std::uint8_t index)
      : owner_(owner), client_(std::move(client)), index_(index), number_(++owner.last_place_) {
    owner.places_[number_] = this;
  }
  Place(const Place&) = delete;
  ~Place() {
    end_watch();
    owner_.places_.erase(number_);
  }

  void on(const appends::AskPermit& question) {
    if (call_ != nullptr) return;
    if (!owner_.logs_.are_machines_apart())
      return tell(appends::Permit{.is_endless = true, .question = question.number});
    const bool is_watched = ticket_ != 0 && !question_ && !recall_timer_.is_set();
    question_ = question;
    if (question.is_renewal && is_watched) return permit({});
    inode_ = question.inode;
    begin_watch();
  }

  void on(appends::AskKeeper append) {
    if (call_ != nullptr) return;
    if (append.log >= logs_.size()) return tell(appends::Appended{ask_again});
    chosen_ = logs_[append.log];
    call_ = std::make_shared<Call>();
    call_->task.what = Operation(Write{std::move(append.data), {.size_limit = append.size_limit}});
    call_->job = client_.job;
    call_->wake = lifetime_.guard([this] { timer_.set_within(0s); });
    job_questions_ = 0;
    advance();
  }

  void on(const Job& job) {
    if (job_) return;
    job_ = job;
    job_->clients_files = {};  // Or the keeper would send these appends back to the client.
    advance();
  }

 private:
  void tell(decltype(appends::News::what) news) const { client_.tell({index_, std::move(news)}); }

  // A client that is asking makes no append, so its last permit is over.
  void begin_watch() {
    end_watch();
    const auto recalled = [this] {
      if (question_) return begin_watch();
      recall_timer_.set(std::max(permitted_until_ - owner_.timers_.now(), Duration()));
    };
    ticket_ = owner_.logs_.watch(inode_, {std::bind_front(&Place::permit, this), recalled});
  }

  void end_watch() {
    recall_timer_.cancel();
    owner_.logs_.end_watch(std::exchange(ticket_, 0));
  }

  void permit(std::vector<OpenFileStatus> logs) {
    const appends::AskPermit question = *std::exchange(question_, std::nullopt);
    permitted_until_ = owner_.timers_.now() + std::clamp(question.life, Duration(), appends::longest_permit);
    logs_ = std::move(logs);
    if (call_ == nullptr) opening_ = nullptr;
    appends::Permit answer{.question = question.number};
    for (const OpenFileStatus& log : logs_) answer.logs.push_back(log.file);
    tell(std::move(answer));
  }

  void advance() {
    if (call_ == nullptr || is_opening_) return;
    if (!job_) return ask_for_job();
    if (opening_ == nullptr) return open();
    Call::Stage& stage = call_->task.stage;
    if (stage == Call::Stage::done) return finish(call_->result.count == 0 ? call_->result.error : 0);
    if (stage == Call::Stage::in_flight || call_->is_linked()) return;
    stage = Call::Stage::in_flight;
    call_->stream = opening_;
    owner_.holdings_.ask(call_, static_cast<Holding&>(*opening_).waiters);
  }

  void ask_for_job() {
    if (client_.job == JobId{} || ++job_questions_ > most_job_questions) return finish(EIO);
    for (const Incarnation node : client_.askers()) owner_.post_.send(node, AskJob{number_, client_.job});
    timer_.set(job_patience);
  }

  void open() {
    const FilePlace place = place_of_twin(chosen_);
    is_opening_ = true;
    reopen(owner_.files_, *job_, place,
           lifetime_.guard([this, place](const OrErrno<std::shared_ptr<File>>& file) {
             is_opening_ = false;
             if (!file) return finish(file.error());
             opening_ = owner_.descriptions_.adopt({*file, *job_, place.path}, place.flags);
             owner_.descriptions_.gather_log(opening_, [] {});
             advance();
           }));
  }

  void finish(int error) {
    const std::uint64_t count = std::exchange(call_, nullptr)->result.count;
    tell(appends::Appended{error < 0 || error == EAGAIN ? EIO : error, count});
  }

  ClientAppends& owner_;
  const Client client_;
  const std::uint8_t index_;
  const Token number_;

  std::optional<appends::AskPermit> question_;  // Until it is answered.
  std::uint64_t inode_ = 0;
  Token ticket_ = 0;
  Instant permitted_until_;
  std::vector<OpenFileStatus> logs_;
  Timer recall_timer_{owner_.timers_, [this] { end_watch(); }};

  std::shared_ptr<Call> call_;  // The append under way.
  OpenFileStatus chosen_;
  std::optional<Job> job_;
  int job_questions_ = 0;
  Stream opening_;
  bool is_opening_ = false;
  Timer timer_{owner_.timers_, [this] { advance(); }};
  Lifetime lifetime_;
};

ClientAppends::ClientAppends(Timers& timers, Post& post, FileSystem& files, Logs& logs, Holdings& holdings,
                             Descriptions& descriptions, FindJob find_job)
    : timers_(timers),
      post_(post),
      files_(files),
      logs_(logs),
      holdings_(holdings),
      descriptions_(descriptions) {
  post.on<AskJob>([this, find_job = std::move(find_job)](Incarnation from, const AskJob& question) {
    if (const std::optional<Job> job = find_job(question.job))
      post_.send(from, KnownJob{question.place, *job});
  });
  post.on<KnownJob>([this](Incarnation, const KnownJob& answer) {
    if (const auto place = places_.find(answer.place); place != places_.end()) place->second->on(answer.job);
  });
}

void ClientAppends::serve(std::shared_ptr<Place>& place, const Client& client, appends::Question question) {
  if (place == nullptr) place = std::make_shared<Place>(*this, client, question.place);
  std::visit([&](auto& asked) { place->on(std::move(asked)); }, question.what);
}

}  // namespace vproc::streams
