#include "streams/home/gateway.h"

#include "streams/protocol.h"

namespace vproc::streams {

constexpr Duration client_patience = 250ms;

// Sent to ourselves, so that it is handled after all the requests that this turn has brought.
struct Gateway::SendFrame {
  static constexpr std::string_view name = "SendClientFrame";
  JobId job;
};

class Gateway::Client final : public Attachment {
 public:
  Client(Gateway& gateway, JobId job, std::function<void(std::string)> send, Attaching attaching)
      : gateway_(&gateway),
        job_(job),
        send_(std::move(send)),
        may_lack_words_(attaching == Attaching::again),
        silence_(gateway.timers_, [this] { report_silence(); }) {}
  ~Client() override { detach(); }

  void forward(Incarnation from, std::string_view request) {
    Owed& owed = owed_[from];
    ++owed.replies;
    owed.last = Reader(request).take<Ticket>();
    if (!silence_.is_set()) silence_.set(client_patience);
    if (is_paused()) {
      held_.emplace_back(from, request);
    } else {
      add_to_frame(from, request);
    }
  }

  // What a node sent during the pause is lost if it has died since, as the last words may tell of its death.
  void resume() {
    for (const auto& [from, request] : std::exchange(held_, {})) {
      if (gateway_ == nullptr) return;
      if (gateway_->roster_.is_alive(from)) {
        add_to_frame(from, request);
      } else {
        owed_.erase(from);
      }
    }
  }

  void send_frame() {
    if (frame_.empty()) return;
    if (owes_last_words_) send_last_words();
    send_(std::exchange(frame_, {}));
  }

  void note_last_words() { owes_last_words_ = true; }

  bool receive(std::string_view frame) override {
    was_heard_ = true;
    Reader in(frame);
    while (gateway_ != nullptr && !in.rest().empty()) {
      auto item = in.take<FrameFromClient>();
      if (!in.ok()) return false;
      if (item.to == Incarnation{}) continue;  // It answers last words.
      settle(item);
      gateway_->post_.send(item.to, FromClient{job_, std::move(item.reply)}, Urgency::prompt,
                           Bearing::of(job_));
    }
    return true;
  }

  // Tells only the nodes that are waiting for the client, so the end of a job tells nobody.
  void detach() {
    if (gateway_ == nullptr) return;
    for (const auto& [node, owed] : owed_) gateway_->post_.send(node, ClientNotHere{job_});
    std::exchange(gateway_, nullptr)->clients_.erase(job_);
  }

  void abandon() { gateway_ = nullptr; }

 private:
  struct Owed {
    std::size_t replies = 0;
    bool wake_up = false;
    Ticket last = 0;
  };

  // On a client's first connection, whatever a move has passed is already ahead of any word of a death.
  bool is_paused() const { return may_lack_words_ && gateway_->awaits_last_words_; }

  void add_to_frame(Incarnation from, std::string_view request) {
    if (frame_.empty()) gateway_->post_.send(gateway_->roster_.here(), SendFrame{job_});
    Writer out(frame_);
    out(FrameToClient{from, request});
    if (frame_.size() >= 4 * chunk_size) send_frame();
  }

  void send_last_words() {
    owes_last_words_ = false;
    const auto& all = gateway_->last_words_;
    for (auto words = all.lower_bound({job_}); words != all.end() && words->first.job == job_; ++words)
      send_(words->second);
  }

  void report_silence() {
    if (gateway_ == nullptr) return;
    const bool was_heard = std::exchange(was_heard_, false);
    for (const auto& [node, owed] : owed_) {
      if (owed.replies == 0) continue;
      if (was_heard) return silence_.set(client_patience);
      gateway_->post_.send(node, ClientSilent{job_, owed.last});
    }
  }

  void settle(const FrameFromClient& item) {
    const auto entry = owed_.find(item.to);
    if (entry == owed_.end()) return;
    Owed& owed = entry->second;
    if (item.reply && owed.replies > 0) --owed.replies;
    owed.wake_up = item.reply && (owed.wake_up || item.reply->answer.is_wait());
    if (owed.replies == 0 && !owed.wake_up) owed_.erase(entry);
  }

  Gateway* gateway_;  // Null once another client has taken its place.
  JobId job_;
  std::function<void(std::string)> send_;
  const bool may_lack_words_;
  std::string frame_;
  std::vector<std::pair<Incarnation, std::string>> held_;  // The requests that have come during a pause.
  bool owes_last_words_ = true;
  absl::btree_map<Incarnation, Owed> owed_;
  Timer silence_;
  bool was_heard_ = false;  // Since that last fired.
};

Gateway::Gateway(Roster& roster, Timers& timers, Post& post, Barrier& barrier)
    : roster_(roster), timers_(timers), post_(post) {
  roster.on_change([this](const ViewChange& change) {
    if (change.died.none()) return;
    for_each_client(&Client::send_frame);  // It may have lines of the dead, which no last words may pass.
    absl::erase_if(last_words_, [&](const auto& words) { return !roster_.is_alive(words.first.source); });
    awaits_last_words_ = true;
  });
  barrier.on_settled([this] { resume(); });
  post.on<KeepLastWords>([this](Incarnation from, KeepLastWords message) {
    const std::string request =
        encode(ClientRequest{.operation = Deliver{.calls = std::move(message.calls)}});
    last_words_[message.words] = encode(FrameToClient{{}, request});
    if (const auto client = clients_.find(message.words.job); client != clients_.end())
      client->second->note_last_words();
    post_.send(from, LastWordsKept{message.view});
  });
  post.on<ForgetLastWords>(
      [this](Incarnation, ForgetLastWords message) { last_words_.erase(message.words); });
  post.on<ToClient>([this](Incarnation from, ToClient message) {
    const auto client = clients_.find(message.job);
    if (client == clients_.end()) return post_.send(from, ClientNotHere{message.job});
    client->second->forward(from, message.request);
  });
  post.on<SendFrame>([this](Incarnation, SendFrame message) {
    if (const auto client = clients_.find(message.job); client != clients_.end())
      client->second->send_frame();
  });
}

Gateway::~Gateway() {
  for (const auto& [job, client] : clients_) client->abandon();
}

void Gateway::resume() {
  awaits_last_words_ = false;
  for_each_client(&Client::resume);
}

void Gateway::for_each_client(void (Client::*action)()) {
  std::vector<JobId> jobs;
  for (const auto& [job, client] : clients_) jobs.push_back(job);
  for (const JobId job : jobs) {
    if (const auto client = clients_.find(job); client != clients_.end()) (client->second->*action)();
  }
}

std::unique_ptr<Attachment> Gateway::attach(JobId job, std::function<void(std::string)> send,
                                            Attaching attaching) {
  if (const auto previous = clients_.find(job); previous != clients_.end()) previous->second->detach();
  auto client = std::make_unique<Client>(*this, job, std::move(send), attaching);
  clients_[job] = client.get();
  return client;
}

}  // namespace vproc::streams
